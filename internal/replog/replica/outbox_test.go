package replica

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func (n *node) submit(t *testing.T, count int) (seqs []uint64) {
	for range count {
		seq, err := n.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("retry")}})
		if err != nil {
			t.Fatal(err)
		}
		seqs = append(seqs, seq)
	}
	return seqs
}

func (n *node) abandon(seqs []uint64) {
	for _, seq := range seqs {
		n.Abandon(seq)
	}
}

// holdsBack reports whether a new proposal is kept in the outbox.
func (w *slowWorld) holdsBack(n *node) bool {
	n.submit(w.t, 1)
	w.drive(n)
	return len(n.outbox.sent) < len(n.outbox.queue)
}

func TestProposalsAreHeldBackOnlyWhileManyAbandonedOnesAreStuck(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	for range 2 * clogAge / TickEvery {
		for range clogCount / 2 {
			seqs := n.submit(t, 1)
			w.drive(n)
			n.abandon(seqs)
		}
		if w.run(TickEvery); w.holdsBack(n) {
			t.Fatal("callers clogged a log that keeps up, just by hanging up")
		}
	}
	w.run(time.Second)

	n.slow = true
	stuck := n.submit(t, clogCount)
	if w.run(2 * clogAge); w.holdsBack(n) {
		t.Fatal("it is clogged by proposals whose callers still wait")
	}
	n.abandon(stuck)
	if w.run(TickEvery); !w.holdsBack(n) {
		t.Fatal("all of its callers have gone, and it sends more")
	}

	n.slow = false
	if w.run(time.Second); w.holdsBack(n) {
		t.Error("it is still clogged after its state has caught up")
	}
}

func TestAbandonedProposalsCostALeaderLittle(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	w.lose(func(from string, s Send) bool { return from == n.name || s.To == n.name })
	w.run(2 * time.Second)
	w.do("propose", []string{n.name, "first"})
	for range 3 * maxQueued { // nor do they fill the outbox
		n.abandon(n.submit(t, 1))
	}
	sent := 0
	w.lose(func(from string, s Send) bool {
		if from == n.name && s.Message.GetForward() != nil {
			sent++
		}
		return false
	})
	if w.saves("second", n.name); sent > 20 {
		t.Errorf("two changes took %d messages", sent)
	}
	if got := w.node(voters[0]).disk.payloads; !slices.Equal(got, []string{"first", "second"}) {
		t.Errorf("the log has %q", got)
	}
}

// The leader has a first copy of some that were abandoned, and has lost one in their midst.
func TestAProposalFollowsAnyOfThoseThatItPasses(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	seqs := n.submit(t, 5)
	w.lose(func(_ string, s Send) bool {
		p := new(nodev1.Proposal)
		w.check(proto.Unmarshal(s.Message.GetForward().GetProposal(), p))
		return p.Member == n.name && p.Seq == seqs[2]
	})
	w.drive(n)
	n.abandon(seqs)
	w.saves("change", n.name)
	if got := n.disk.payloads; !slices.Equal(got, []string{"retry", "retry", "change"}) {
		t.Errorf("the log has %q", got)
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
			seqs := n.submit(t, 1)
			w.drive(n)
			n.abandon(seqs)
		}
		if w.run(TickEvery); w.holdsBack(n) {
			t.Fatal("it is clogged, though the log takes each proposal in about 3 s")
		}
	}
}

func TestACloggedOutboxRestsButNotForUrgentProposals(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	n.slow = true
	stuck := n.submit(t, clogCount)
	w.run(2 * clogAge)
	n.abandon(stuck)
	w.run(TickEvery)
	w.do("propose", []string{n.name, "ordinary"})
	_, err := n.SubmitWith(Urgent, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("urgent")}})
	w.check(err)
	n.slow = false
	for _, want := range [][]string{{"urgent"}, {"urgent", "ordinary"}} {
		if w.run(restFor); !slices.Equal(n.disk.payloads[clogCount:], want) {
			t.Fatalf("the log has %q, want %q", n.disk.payloads[clogCount:], want)
		}
	}
}

func TestUrgentProposalsOvertakeOnlyThoseThatWereNeverSent(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	n := w.node(voters[1])
	submit := func(haste Haste, payload string) uint64 {
		seq, err := n.SubmitWith(haste, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte(payload)}})
		w.check(err)
		w.drive(n)
		return seq
	}
	n.slow = true
	stuck := n.submit(t, clogCount)
	w.run(2 * clogAge)

	// The leader appends this one. But its keeper is not told, and will send it again under the same number.
	w.lose(func(_ string, s Send) bool { return s.To == n.name })
	submit(Ordinary, "sent")
	n.abandon(stuck)
	w.run(TickEvery)
	n.outbox.sent = nil

	first := submit(Ordinary, "held")
	gone := submit(Ordinary, "abandoned")
	submit(Bulk, "held too")
	if one, two := submit(Urgent, "urgent"), submit(Urgent, "urgent too"); one != first || two != first+1 {
		t.Fatalf("they took places %d and %d, and the first that was held had %d", one, two, first)
	}
	n.Abandon(gone + 2)
	w.lose(func(string, Send) bool { return false })
	w.run(clogAge)
	submit(Urgent, "too late")
	n.slow = false
	w.run(3 * time.Second)
	if got := n.disk.payloads[clogCount:]; !slices.Equal(got, []string{"sent", "urgent", "urgent too", "held", "held too", "too late"}) {
		t.Errorf("the log has %q", got)
	}
}
