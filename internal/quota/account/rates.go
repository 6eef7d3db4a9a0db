package account

// A gate may have to say what a subject's bucket gained long ago, by rates that it never heard of. So the log sums those up.

// EarlierRates bound from below what a bucket that each subject has had gained by its last edit. Edits from before format 10 recorded none.
type EarlierRates struct {
	// FullFrom is a time from which an empty bucket would have filled by then, or zero.
	FullFrom Time
	// Slowest is the lowest rate between the two.
	Slowest int64
}

// EarlierRates also returns when the last edit was, which is zero if there has been none.
func (a *Account) EarlierRates() (edited Time, r EarlierRates) {
	own, slot := a.edits, a.slotEdits
	switch {
	case own.lowered >= slot.lowered:
		return own.lowered, own.earlier
	case own.lowered <= slot.earlier.FullFrom:
		return slot.lowered, slot.earlier
	}
	return slot.lowered, EarlierRates{own.earlier.FullFrom, min(own.earlier.Slowest, slot.earlier.Slowest)}
}

// Least returns Slowest or, if none was recorded, the lowest rate that any limit can have.
func (r EarlierRates) Least() int64 { return max(r.Slowest, fineness) }

// after returns r once the terms of a, which have held since some time, end.
func (r EarlierRates) after(a *Account, since, end Time) EarlierRates {
	fillMillis := Time(a.Bucket.Burst/max(a.Limit/1000, 1)) + 1
	if since == 0 || end-since >= fillMillis {
		return EarlierRates{max(end-fillMillis, 0), a.Limit}
	}
	return EarlierRates{r.FullFrom, min(r.Least(), a.Limit)}
}

func (a *Account) keepsEarlierRates(l Log) bool {
	return a.PerSubject && a.Bucket.Burst != 0 && !l.BeforeFormat10()
}

// recordEarlierRates is called before any edit of the account, since even one that keeps its terms may give it another slot's past.
func (a *Account) recordEarlierRates(l Log) {
	if a.keepsEarlierRates(l) {
		since, r := a.EarlierRates()
		a.edits.lowered, a.edits.earlier = l.Now(), r.after(a, since, l.Now())
	}
}

// InferEarlierRates has a gate work out what the log has not recorded, from the terms that the account had before.
func (a *Account) InferEarlierRates(before *Account) {
	edited, r := a.EarlierRates()
	if !a.PerSubject || r.Slowest != 0 {
		return
	}
	since, r := before.EarlierRates()
	if edited > since {
		r = r.after(before, since, edited)
	}
	a.edits.earlier, a.slotEdits.earlier = r, r
}
