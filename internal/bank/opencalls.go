package bank

import (
	"maps"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// A limit on open calls is not divided: every call hops, takes a place at the bank, and is answered once the backups have that.
// Its settlement frees the place, or else the end of its hold does. A limit for the whole tenant has one subject.
//
// Places have no names. Those of a subject that end together are counted together, and a ticket says when its own ends.

type openCalls struct {
	byEnd     map[book.Time]map[subjectKey]int64
	totals    map[subjectKey]int64
	counts    map[uint32]int // in byEnd, by account
	allCounts int
	expired   book.Time // no count ends at or before this

	changed []place // since the last flush; backups do not have it
}

// A place stands for all of a subject's that end together.
type place struct {
	subjectKey
	ends book.Time // a multiple of placeStep
}

const (
	placeStep book.Time = 100
	// Once there are mostPlaceCounts, which take about 200 MB, an account may have only ownPlaceCounts.
	mostPlaceCounts, ownPlaceCounts = 1 << 21, 512
)

func openPlace(account uint32, subject uint64, at book.Time, seconds uint16) place {
	ends := holdEnds(at, seconds) + placeStep
	return place{subjectKey{account, subject}, ends - ends%placeStep}
}

// add takes or frees places.
func (o *openCalls) add(p place, calls int64) {
	if calls += o.byEnd[p.ends][p.subjectKey]; calls >= 0 {
		o.set(p, calls)
		o.changed = append(o.changed, p)
	}
}

func (o *openCalls) set(p place, calls int64) {
	counts := o.byEnd[p.ends]
	had := counts[p.subjectKey]
	if calls == had || p.ends <= o.expired {
		return
	} else if o.byEnd == nil {
		o.byEnd, o.totals, o.counts = map[book.Time]map[subjectKey]int64{}, map[subjectKey]int64{}, map[uint32]int{}
	}
	if counts == nil {
		counts = map[subjectKey]int64{}
		o.byEnd[p.ends] = counts
	}
	addTo(o.totals, p.subjectKey, calls-had)
	if addTo(counts, p.subjectKey, calls-had); had == 0 || calls == 0 {
		more := int(min(calls, 1) - min(had, 1))
		o.allCounts += more
		addTo(o.counts, p.account, more)
	}
}

// addTo changes a count, and keeps none that is zero.
func addTo[K comparable, N int | int64](counts map[K]N, key K, more N) {
	if n := counts[key] + more; n != 0 {
		counts[key] = n
	} else {
		delete(counts, key)
	}
}

// expire frees the places that end by some time.
func (o *openCalls) expire(t book.Time) {
	if t -= t % placeStep; t <= o.expired {
		return
	}
	if int((t-o.expired)/placeStep) <= len(o.byEnd) {
		for ends := o.expired + placeStep; ends <= t; ends += placeStep {
			o.free(ends)
		}
	} else {
		for ends := range o.byEnd {
			if ends <= t {
				o.free(ends)
			}
		}
	}
	o.expired = t
}

func (o *openCalls) free(ends book.Time) {
	for who := range o.byEnd[ends] {
		o.set(place{who, ends}, 0)
	}
	delete(o.byEnd, ends)
}

func (p *place) code(c *coder, calls *int64) {
	number(c, &p.account)
	c.word(&p.subject)
	number(c, &p.ends)
	number(c, calls)
}

func (o *openCalls) write(m *draft, p place) {
	calls := o.byEnd[p.ends][p.subjectKey]
	p.code(m.add(placeKind), &calls)
}

func (o *openCalls) read(c *coder) {
	var p place
	var calls int64
	if p.code(c, &calls); o.allCounts > 2*mostPlaceCounts || p.ends%placeStep != 0 {
		c.fail()
	} else if !c.failed {
		o.set(p, calls)
	}
}

// flush writes what has changed.
func (o *openCalls) flush(m *draft) {
	for _, p := range slices.Compact(o.changed) {
		o.write(m, p)
	}
	o.changed = o.changed[:0]
}

// writeNext writes the places of a copy that end after some time, until the message has so many bytes. At the end that time is Never.
func (o *openCalls) writeNext(m *draft, after *book.Time, bytes int) {
	for _, ends := range slices.Sorted(maps.Keys(o.byEnd)) {
		if len(m.b) >= bytes {
			return
		} else if ends > *after {
			for who := range o.byEnd[ends] {
				o.write(m, place{who, ends})
			}
			*after = ends
		}
	}
	*after = book.Never
}

// A placing is what one item of a hop asks of a limit on open calls. Its ends is zero for any other item.
type placing struct {
	place
	free   int64
	isFull bool
}

// pricePlace fails if the bank cannot count an item now.
func (b *bank) pricePlace(h *hop, item *hopItem, a *book.Account) (p placing, ok bool) {
	r, ok := b.subjectTerms(item.account, b.time)
	if !ok || !b.counts(&r) {
		return p, false
	}
	o := &b.openCalls
	o.expire(b.time - 2*b.tolerance)
	p.place = openPlace(item.account, item.subject, h.at, item.hold)
	p.free = max(item.limit-o.totals[p.subjectKey], 0)
	isCrowded := o.allCounts >= mostPlaceCounts && o.counts[item.account] >= ownPlaceCounts
	// Nobody knows how many calls an earlier line has left open.
	if isCrowded || b.mayHaveBeenCounted(a) && b.mayHaveEarlierCalls(item, a) {
		p.free = 0
	}
	p.isFull = p.free == 0 && item.cost > 0
	return p, true
}

// mayHaveEarlierCalls reports whether a call from before the line began may still be open, by any hold that the book remembers.
func (b *bank) mayHaveEarlierCalls(item *hopItem, a *book.Account) bool {
	for t := max(b.time-1000*policy.MaxHoldSeconds, a.Born); t < b.countsFrom; {
		r, ok := b.book.RegimeAt(item.account, t)
		if !ok || b.time <= holdEnds(min(r.Until, b.countsFrom), uint16(r.Cost)) {
			return true
		}
		t = r.Until
	}
	return b.time <= holdEnds(b.countsFrom, item.hold)
}

// answerPlace takes the place if the call is paid for.
func (b *bank) answerPlace(p *placing, item *hopItem, isPaid, refused bool) receiptItem {
	if isPaid && item.cost > 0 {
		b.openCalls.add(p.place, 1)
		p.free--
	}
	return receiptItem{perSubject: true, refused: refused, left: p.free, at: b.time}
}
