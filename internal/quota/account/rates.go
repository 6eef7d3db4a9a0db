package account

// A gate may have to say what a subject's bucket gained long ago, by rates that it never heard of. So the log keeps the lowest.

// EarlierRate returns when a bucket that each subject has took its present terms, and a rate that it had at least until then.
// Edits from before format 10 recorded none, so that is then the lowest that any limit can have.
func (a *Account) EarlierRate() (until Time, rate int64) {
	return max(a.edits.lowered, a.slotEdits.lowered), max(slower(a.edits.slowest, a.slotEdits.slowest), fineness)
}

// slowestAfterEdit returns what to record as the present terms end.
func (a *Account) slowestAfterEdit(l Log, slowest int64) int64 {
	if !a.PerSubject || l.BeforeFormat10() {
		return 0
	}
	return slower(slowest, a.Limit)
}

// slower takes zero for no rate at all.
func slower(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
