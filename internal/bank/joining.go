package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A new seat begins after every lease (rule 4), and its gate is not ready until then. So the bank first asks the other gates to
// shorten their leases, and renews each as soon as it has the answer. One that does not answer only keeps the new gate waiting.

// shortLease outlasts a flush, or the dropping of a backup that has died.
const shortLease book.Time = 500

// A shortening says whether the bank is waiting to hear a guest's lease's new end. It renews nothing of that meanwhile.
type shortening struct {
	isShortening bool
	askedAt      time.Duration // when the others were asked for this guest's sake; zero until then
}

// makesRoom reports whether a gate that wants a seat should wait for the others to answer.
func (b *bank) makesRoom(joiner *guest) bool {
	if joiner.askedAt == 0 && !b.isStalled() && !b.isQuiet {
		joiner.askedAt = max(b.awake, 1)
		for _, g := range b.guests {
			if b.seatOf(g.ID) != nil && !g.isShortening && g.leased > b.time+2*shortLease {
				g.isShortening = true
				g.later.add(shortenKind)
			}
		}
	}
	return b.awake-joiner.askedAt < heartbeat/2 && b.awaitsShortening()
}

func (b *bank) awaitsShortening() bool {
	return slices.ContainsFunc(b.guests, func(g *guest) bool { return g.isShortening })
}

// shorten ends the gate's lease soon, but after any time as of which it may have opened a window.
func (t *teller) shorten() {
	t.leaseEnds = min(t.leaseEnds, max(t.latest+shortLease, t.book.LatestOpening()))
	t.spans = slices.DeleteFunc(t.spans, func(s span) bool { return s.from > t.leaseEnds })
	if last := len(t.spans) - 1; last >= 0 {
		t.spans[last].until = min(t.spans[last].until, t.leaseEnds)
	}
	t.forgetAll()
	number(t.out.add(shortenedKind), &t.leaseEnds)
}

func (b *bank) takeShortened(g *guest, until book.Time) {
	if !g.isShortening {
		return
	}
	g.isShortening, g.leased = false, min(g.leased, until)
	if s := b.seatOf(g.ID); s != nil {
		s.until = max(min(s.until, until), s.from, b.time)
	}
	b.leasesEnd = max(b.time, b.seatings[len(b.seatings)-1].from)
	for _, s := range b.seats {
		b.leasesEnd = max(b.leasesEnd, s.until)
	}
	if !b.awaitsShortening() {
		b.beatAt = 0
	}
}
