package replica

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAnOutboxIsCloggedOnlyWhileManyAbandonedProposalsAreStuck(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	submit := func(count int) (seqs []uint64) {
		for range count {
			seq, err := n.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("change")}})
			if err != nil {
				t.Fatal(err)
			}
			seqs = append(seqs, seq)
		}
		return seqs
	}
	for range 2 * clogAge / TickEvery {
		for _, seq := range submit(clogCount / 2) {
			n.Abandon(seq)
		}
		if w.run(TickEvery); n.Clogged() {
			t.Fatal("callers clogged a log that keeps up, just by hanging up")
		}
	}
	w.run(time.Second)

	w.lose(func(from string, _ Send) bool { return from == n.name })
	stuck := submit(clogCount)
	if w.run(2 * clogAge); n.Clogged() {
		t.Fatal("it is clogged by proposals whose callers still wait")
	}
	for _, seq := range stuck {
		n.Abandon(seq)
	}
	if !n.Clogged() {
		t.Fatal("all of its callers have gone, and it takes more")
	}

	w.lose(func(string, Send) bool { return false })
	if w.run(2 * time.Second); n.Clogged() {
		t.Error("it is still clogged after the cut has healed")
	}
}

// Revocations and sessions do not wait for room, so theirs can still fill the outbox.
func TestAbandonedProposalsCostALeaderLittle(t *testing.T) {
	if knownbug.Shows(t, "L14", "each abandoned proposal was sent") {
		return
	}
	const abandoned = 1000
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	w.lose(func(from string, s Send) bool { return from == n.name || s.To == n.name })
	w.run(2 * time.Second)
	for range abandoned {
		seq, err := n.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("revocation")}})
		if err != nil {
			t.Fatal(err)
		}
		n.Abandon(seq)
	}
	sent := 0
	w.lose(func(from string, s Send) bool {
		if from == n.name && s.Message.GetForward() != nil {
			sent++
		}
		return false
	})
	if w.saves("change", n.name); sent >= abandoned {
		t.Errorf("each abandoned proposal was sent by itself: %d messages", sent)
	}
}

// An edit has 4 s. If a tenant could clog a log that takes less, it could shut out edits that would have been saved.
func TestCallersWhoHangUpDoNotClogALogThatIsOnlySlow(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	w.delay = func(from string, s Send) time.Duration {
		if from == n.name && s.Message.GetForward() != nil {
			return 3 * time.Second
		}
		return 0
	}
	for range 5 * time.Second / TickEvery {
		for range clogCount / 8 {
			seq, err := n.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("revocation")}})
			if err != nil {
				t.Fatal(err)
			}
			n.Abandon(seq)
		}
		if w.run(TickEvery); n.Clogged() {
			t.Fatal("it is clogged, though the log takes each proposal in about 3 s")
		}
	}
}
