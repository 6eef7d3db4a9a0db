package replog

import (
	"errors"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// A keeper sends no new list of its gates while it waits for the last. If that wait never ended, dead gates would be dealt units.
func TestASnapshotEndsTheWaitForTheProposalsThatItCovers(t *testing.T) {
	const nonce = 7
	covered, later := &Pending{seq: 1, done: make(chan struct{})}, &Pending{seq: 2, done: make(chan struct{})}
	ps := proposals{queue: []*Pending{covered, later}}
	members := []*nodev1.Member{{Nonce: nonce, Seq: 1}, {Nonce: nonce + 1, Seq: 2}}
	ps.applied(&replica.Batch{Install: true, Position: &nodev1.Position{Members: members}}, nil, nonce)
	ps.confirm(func() uint64 { return 0 })

	select {
	case <-covered.done:
	default:
		t.Fatal("a proposal that the snapshot covers is still awaited")
	}
	if !errors.Is(covered.err, ErrUnknown) {
		t.Errorf("its error is %v, want %v", covered.err, ErrUnknown)
	}
	if ps.next() != later {
		t.Error("a proposal that the snapshot does not cover is no longer awaited")
	}
}

func TestAProposalThatIsOvertakenGetsItsOwnOutcome(t *testing.T) {
	var ps proposals
	add := func(seq uint64) *Pending {
		p := &Pending{seq: seq, done: make(chan struct{})}
		ps.insert(p)
		return p
	}
	sent, held, heldToo, urgent := add(1), add(2), add(4), add(2) // the third place was a mark's
	b := &replica.Batch{Position: new(nodev1.Position)}
	for seq := range uint64(5) {
		b.Entries = append(b.Entries, Entry{Index: 10 + seq, Seq: 1 + seq, Mine: true})
	}
	ps.applied(b, []any{"sent", "urgent", "held", nil, "held too"}, 7)
	for want, p := range map[string]*Pending{"sent": sent, "urgent": urgent, "held": held, "held too": heldToo} {
		if p.outcome.Value != want || p.err != nil {
			t.Errorf("%q came to %v, %v", want, p.outcome.Value, p.err)
		}
	}
}

func TestCallersLearnAtOnceThatAnEndedIncarnationsProposalsAreOfUnknownFate(t *testing.T) {
	ended, next := &Pending{seq: 7, done: make(chan struct{})}, &Pending{seq: 9, done: make(chan struct{})}
	ps := proposals{queue: []*Pending{ended, next}}
	ps.applied(&replica.Batch{Position: new(nodev1.Position), GivesUp: 7}, nil, 1)
	ps.confirm(func() uint64 { return 0 })
	if !errors.Is(ended.err, ErrUnknown) || len(ps.queue) != 1 || ps.queue[0] != next {
		t.Errorf("the old proposal got %v, and %d wait", ended.err, len(ps.queue))
	}
}
