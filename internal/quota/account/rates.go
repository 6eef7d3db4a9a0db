package account

// A gate may have to say what a subject's bucket gained long ago, by rates that it never heard of. So the log sums those up.

// EarlierRates bound from below what a bucket that each subject has had gained by its last edit. Edits from before format 10 recorded none.
type EarlierRates struct {
	// Between From and the edit it gained at least Gain, which was enough to fill it, at no lower rate than Slowest.
	From          Time
	Gain, Slowest int64
}

// LeastRate is the lowest that any bucket can have.
const LeastRate = fineness

// EarlierRates also returns when the last edit was, which is zero if there has been none.
func (a *Account) EarlierRates() (edited Time, r EarlierRates) {
	own, slot := a.edits, a.slotEdits
	switch {
	case own.lowered >= slot.lowered:
		return own.lowered, own.earlier
	case own.lowered <= slot.earlier.From:
		return slot.lowered, slot.earlier
	}
	own.earlier.Slowest = min(own.earlier.Slowest, slot.earlier.Slowest)
	return slot.lowered, own.earlier
}

// after returns r once the terms of a, which have held since some time, give way to others with some burst.
func (r EarlierRates) after(a *Account, since, end Time, nextBurst int64) EarlierRates {
	burst := max(a.Bucket.Burst, nextBurst)
	fillMillis := Time(burst/max(a.Limit/1000, 1)) + 1
	if end-since >= fillMillis {
		return EarlierRates{end - fillMillis, burst, a.Limit}
	} else if since == 0 {
		return EarlierRates{Slowest: a.Limit}
	}
	r.Slowest = min(max(r.Slowest, LeastRate), a.Limit)
	return r
}

func (a *Account) keepsEarlierRates(l Log) bool {
	return a.PerSubject && a.Bucket.Burst != 0 && !l.BeforeFormat10()
}

// recordEarlierRates is called before any edit of the account. To change slots counts as one, since another slot has another past.
func (a *Account) recordEarlierRates(l Log, t Terms) {
	if !a.keepsEarlierRates(l) {
		return
	}
	edited, r := a.EarlierRates()
	if a.editsBucket(t) || t.Slot != a.Slot {
		edited, r = l.Now(), r.after(a, edited, l.Now(), t.Bucket.Burst)
	}
	a.edits.lowered, a.edits.earlier = edited, r
}

// InferEarlierRates has a gate work out what the log has not recorded, from the terms that the account had before.
func (a *Account) InferEarlierRates(before *Account) {
	edited, r := a.EarlierRates()
	if !a.PerSubject || r.Slowest != 0 {
		return
	}
	since, r := before.EarlierRates()
	if edited > since {
		r = r.after(before, since, edited, a.Bucket.Burst)
	}
	a.edits.earlier, a.slotEdits.earlier = r, r
}
