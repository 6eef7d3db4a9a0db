package gate

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a vouch, or when most keepers' disks are rolled back, the log may go on from before the gate's last entry, in the
// same history. So every proof, snapshot and entry is checked against the chapters that the gate has been through (lease.Past).
//
// A proof gives a lease only once the gate has reached the proof's chapter, which a gate of a lost past never does. It finds
// that out from the first proof if the keepers' log is no longer than its own. Otherwise the keeper that it follows
// sends a snapshot, and it finds out from that. The mirror is then disowned, and Run replaces the whole gate.

var (
	errPastLost  = errors.New("the keepers have lost changes that this gate had applied")
	errOtherPast = errors.New("has changes that the other keepers have lost; stop that keeper, and empty its data folder")
)

// maxEarly bounds the proofs that wait for their chapter. Three keepers give more than a lease's worth.
const maxEarly = 64

// A lineage is what a mirror knows of how it came to its index. Like that index, it outlives a policy that is dropped.
type lineage struct {
	disowned chan struct{} // closed once the keepers are known to have another past; the mirror then never has a lease

	// The mirror's lock guards the rest.
	pastOf uint64 // the history that past belongs to; zero until there has been a policy
	past   lease.Past
	early  []*nodev1.Proof // of chapters that the feed has yet to bring
}

func (l *lineage) isDisowned() bool {
	select {
	case <-l.disowned:
		return true
	default:
		return false
	}
}

// disown ends the lease for good. The caller holds mu.
func (r *mirror) disown() error {
	if !r.isDisowned() {
		close(r.disowned)
	}
	r.publish()
	return errPastLost
}

// ask begins a request for a proof, with what the mirror holds.
func (r *mirror) ask(c *clock.Clock) *nodev1.Ask {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &nodev1.Ask{Asked: int64(c.Now().Mono), Version: r.applied, Chapter: new(r.past.Chapter()), History: r.pastOf, FeedIndex: r.index}
}

// admits reports whether a proof is of the mirror's past. It keeps one that may yet prove to be. The caller holds mu.
func (r *mirror) admits(p *nodev1.Proof) bool {
	switch {
	case p.History != r.pastOf:
	case r.past.Has(p.Chapter, p.FeedIndex):
		r.early = slices.DeleteFunc(r.early, func(e *nodev1.Proof) bool { return e.Asked <= p.Asked })
		return r.history != 0
	case r.past.Knows(p.Chapter): // it is the keeper that has entries which were lost
	case p.FeedIndex <= r.index:
		r.disown()
	case r.history != 0:
		r.early = append(r.early[max(len(r.early)+1-maxEarly, 0):], proto.CloneOf(p)) // the caller reads its next proof into p
	}
	return false
}

// checkSnapshot fails if a snapshot at an index is of the mirror's history, and not of its past.
func (r *mirror) checkSnapshot(s *nodev1.SnapshotStart, index uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	theirs := lease.Past(s.Chapters)
	switch {
	case s.History != r.pastOf || theirs.Has(r.past.Chapter(), r.index) || r.past.Has(theirs.Chapter(), index):
		return nil
	case r.past.Knows(theirs.Chapter()):
		return errOtherPast
	}
	return r.disown()
}

// checkEntry fails unless a feed that has come to a chapter, and now brings the entry at an index, agrees with the mirror.
// Its keeper has checked where the feed began, but another feed may since have taken the mirror a different way.
func (r *mirror) checkEntry(chapter, index uint64, begun *nodev1.Chapter) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case begun == nil && r.past.Has(chapter, index):
	case begun == nil:
		return errOtherPast
	case r.past.Knows(begun.Id):
	case chapter != r.past.Chapter() || begun.After != r.index:
		return r.disown()
	}
	return nil
}

// enterChapter is called with each entry, and with the chapter that it begins, if any. The caller holds mu.
func (r *mirror) enterChapter(begun *nodev1.Chapter) {
	if begun != nil {
		r.enterPast(r.pastOf, r.past.With(begun))
	}
}

// enterPast counts the proofs that were waiting for one of a past's chapters. The caller holds mu, and then advances the mirror.
func (r *mirror) enterPast(history uint64, past lease.Past) {
	if history != r.pastOf || r.history == 0 {
		r.early = nil
	}
	r.pastOf, r.past = history, past
	r.early = slices.DeleteFunc(r.early, func(p *nodev1.Proof) bool {
		if past.Has(p.Chapter, p.FeedIndex) {
			r.count(p)
		}
		return past.Knows(p.Chapter)
	})
}

// place returns how far the mirror has come. The history is zero if it has never had a policy.
func (r *mirror) place() (history, chapter, index uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.pastOf, r.past.Chapter(), r.index
}
