package account

import (
	"math"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gate may have to say what a subject's bucket gained long ago, or how much it could hold, by terms that the gate never
// heard of. So the log keeps those. No edit rewrites them: it only adds an era, and joins two if there are too many.

// An Era is a time in the past of a bucket that each subject has. It lasts until the next one, or until the last edit.
type Era struct {
	From Time
	// The bucket gained at least Gain in all, at no lower rate than Slowest, and had no higher burst than Burst, unless that is Paid.
	Gain, Slowest, Burst int64
}

// A Past is what is kept of a bucket's terms until its last edit. Edits from before format 10 recorded none.
type Past struct {
	eras [3]Era // in order, and then zeros
	// Paid is a time such that any debt from before it had been refilled by the last edit. It never falls, whatever is joined.
	Paid Time
}

const (
	// LeastRate is the lowest that any bucket can have.
	LeastRate = fineness
	// mostGain is above any burst.
	mostGain = 1 << 50
)

// Eras returns those that are in use.
func (p *Past) Eras() []Era {
	n := 0
	for n < len(p.eras) && p.eras[n].Slowest != 0 {
		n++
	}
	return p.eras[:n]
}

func gainIn(millis Time, rate int64) int64 {
	each := max(rate/1000, 1)
	return min(int64(max(millis, 0)), mostGain/each) * each
}

func (e Era) joinedTo(next Era) Era {
	return Era{e.From, min(e.Gain+next.Gain, mostGain), min(e.Slowest, next.Slowest), max(e.Burst, next.Burst)}
}

// then returns the past with one more era, which lasted until some time.
func (p Past) then(last Era, end Time) Past {
	var room [len(p.eras) + 1]Era
	eras := append(append(room[:0], p.Eras()...), last)
	for i := len(eras) - 2; i >= 0; i-- { // or a join would bring back a burst that has long been refilled
		if eras[i+1].From.Add(HeardBy) <= p.Paid {
			eras[i].Burst = min(eras[i].Burst, eras[i+1].Burst)
		}
	}
	if len(eras) > len(p.eras) {
		i := cheapestJoin(eras, end)
		eras[i] = eras[i].joinedTo(eras[i+1])
		eras = slices.Delete(eras, i+1, i+2)
	}
	copy(p.eras[:], eras)
	return p
}

// cheapestJoin returns the first of the two eras that it costs least to join. A join changes only what is feared of a debt
// that dates from within them, and the gain of later eras pays that off.
func cheapestJoin(eras []Era, end Time) (first int) {
	least, later := int64(math.MaxInt64), int64(0)
	for i := len(eras) - 2; i >= 0; i-- {
		a, b := eras[i], eras[i+1]
		both := a.joinedTo(b)
		blurred := both.Gain - gainIn(end-both.From, both.Slowest) + both.Burst - min(a.Burst, b.Burst)
		if cost := max(min(blurred, both.Burst-later), 0); cost <= least {
			first, least = i, cost
		}
		end, later = b.From, later+b.Gain
	}
	return first
}

// after returns the past once the terms of a, which have held since some time, have given way to others with some burst.
func (p Past) after(a *Account, since, end Time, nextBurst int64) Past {
	last := Era{since, gainIn(end-since, a.Limit), max(a.Limit, LeastRate), a.Bucket.Burst}
	p.Paid = max(p.Paid, paidBy(append(slices.Clone(p.Eras()), last), end, nextBurst))
	return p.then(last, end)
}

// paidBy returns a time such that any debt from before it had been refilled when some eras ended.
func paidBy(eras []Era, end Time, nextBurst int64) Time {
	paid, until := end.Add(-Lead), end
	owe := func(burst int64) { // which gates may have gone by until they heard of the next
		if t := refilledFrom(eras, end, burst); t < until.Add(HeardBy) {
			paid = min(paid, t)
		}
	}
	for _, e := range slices.Backward(eras) {
		owe(e.Burst)
		until = e.From
	}
	if wentUnrecorded := until != 0; wentUnrecorded {
		owe(nextBurst)
	}
	return paid
}

// refilledFrom returns the latest time since which some eras have surely gained so much, or zero.
func refilledFrom(eras []Era, end Time, gain int64) Time {
	for _, e := range slices.Backward(eras) {
		if gain <= e.Gain {
			return max(e.From, end-Time(gain/max(e.Slowest/1000, 1))-1)
		}
		gain, end = gain-e.Gain, e.From
	}
	return 0
}

// Past also returns when the last edit was, which is zero if there has been none.
func (a *Account) Past() (edited Time, p Past) {
	own, slot := &a.edits, &a.slotEdits
	if own.lowered >= slot.lowered {
		return own.lowered, a.past
	} else if own.lowered == 0 || a.past == a.slotPast {
		return slot.lowered, a.slotPast
	}
	eras := a.slotPast.Eras()
	if len(eras) == 0 || eras[0].From > own.lowered { // some edit between the two went unrecorded
		return slot.lowered, a.slotPast
	}
	return slot.lowered, a.past.followedBy(&a.slotPast, own.lowered, slot.lowered, a.Bucket.Burst)
}

// followedBy returns an account's past once it has followed a slot from one time until another.
func (p Past) followedBy(slot *Past, since, until Time, burst int64) Past {
	var ownBurst, gain int64
	if wentUnrecorded := p.eras[0].Slowest == 0 || p.eras[0].From != 0; wentUnrecorded {
		ownBurst = burst
	}
	for _, e := range p.Eras() {
		ownBurst = max(ownBurst, e.Burst)
	}
	eras, heard := slot.Eras(), since.Add(HeardBy)
	for i, e := range eras {
		end := until
		if i+1 < len(eras) {
			end = eras[i+1].From
		}
		if gain += e.since(heard, end).Gain; end >= since {
			p = p.then(e.since(since, end), end)
		}
	}
	if gain >= ownBurst { // which the slot knows nothing of
		p.Paid = max(p.Paid, slot.Paid)
	}
	return p
}

// since returns the part of an era that is after some time.
func (e Era) since(t, end Time) Era {
	if e.From < t {
		e.From, e.Gain = t, gainIn(end-t, e.Slowest)
	}
	return e
}

func (a *Account) keepsPast(l Log) bool {
	return a.PerSubject && a.Bucket.Burst != 0 && !l.BeforeFormat10()
}

// recordPast is called before any edit of the account. To change slots counts as one, since another slot has another past.
func (a *Account) recordPast(l Log, t Terms) {
	if !a.keepsPast(l) {
		return
	}
	edited, p := a.Past()
	if a.editsBucket(t) || t.Slot != a.Slot {
		edited, p = l.Now(), p.after(a, edited, l.Now(), t.Bucket.Burst)
	}
	a.edits.lowered, a.past = edited, p
}

// slotPastAfter returns the past of the account's slot, once that has taken new terms.
func (a *Account) slotPastAfter(l Log, t Terms) Past {
	if !a.keepsPast(l) || !a.editsBucket(t) {
		return a.slotPast
	}
	return a.slotPast.after(a, a.slotEdits.lowered, l.Now(), t.Bucket.Burst)
}

// InferEarlierRates has a gate work out what the log has not recorded, from the terms that the account had before.
func (a *Account) InferEarlierRates(before *Account) {
	if !a.PerSubject {
		return
	}
	edited, p := a.Past()
	if p != (Past{}) {
		return
	}
	since, p := before.Past()
	missedAnEdit := a.edits.ceiling > before.edits.ceiling+1 || a.Slot == before.Slot && a.slotEdits.ceiling > before.slotEdits.ceiling+1
	if missedAnEdit {
		p = Past{}
	} else if edited > since {
		p = p.after(before, since, edited, a.Bucket.Burst)
	}
	a.past, a.slotPast = p, p
}

func pastOf(edits *nodev1.LimitEdits, epoch uint64) (p Past) {
	if edits == nil || edits.Epoch != epoch {
		return p
	}
	for i, row := range edits.Past[:min(len(edits.Past), len(p.eras))] {
		p.eras[i] = Era{Time(row.From), row.Gain, row.Slowest, row.Burst}
	}
	p.Paid = Time(edits.Paid)
	return p
}

func (p Past) rows() (rows []*nodev1.EraRow) {
	for _, e := range p.Eras() {
		rows = append(rows, &nodev1.EraRow{From: int64(e.From), Gain: e.Gain, Slowest: e.Slowest, Burst: e.Burst})
	}
	return rows
}
