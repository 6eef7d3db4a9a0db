package book

// A lowering is due Lead after its edit, and the old limit holds until then. But a shadow had no limit that callers knew of.
// So a lowering that follows one is sudden: a gate that knows of it refuses calls while more may be dealt than it allows.

// suddenDue returns when the last sudden step is due, or zero.
func (tl timeline) suddenDue() Time {
	for i := len(tl) - 1; i > 0; i-- {
		if tl[i-1].unenforced {
			return tl[i].due
		}
	}
	return 0
}

// suddenTimes has the times from which no step is sudden any more. Among many tenants some step nearly always is,
// and to ask the book costs a call a tenth more. So there is a time for each group of accounts too.
type suddenTimes struct {
	all, slots Time
	accounts   [suddenGroups]Time
}

const suddenGroups = 256

// note is told of each timeline that is stored, and of its group's time.
func (s *suddenTimes) note(until *Time, tl timeline) {
	if due := tl.suddenDue(); due != 0 {
		*until = max(*until, due.Add(lastOrders)+Skew)
		s.all = max(s.all, *until)
	}
}

// SuddenUntil returns a time from which IsOverdealt is false of every account.
func (b *Book) SuddenUntil() Time { return b.sudden.all }

// IsOverdealt reports whether a call at t might pass a limit that has just begun to be enforced.
func (b *Book) IsOverdealt(id uint32, t Time) bool {
	return t < max(b.sudden.accounts[id%suddenGroups], b.sudden.slots) && b.isOverdealt(id, t)
}

func (b *Book) isOverdealt(id uint32, t Time) bool {
	a := b.Account(id)
	if a == nil || a.PerSubject && !a.Bucket { // a subject's window goes by the call's own limit
		return false
	}
	var scratch [1]step
	steps := b.steps(id, &scratch)
	due, latest := steps.suddenDue(), b.latestTerms(id)
	if slot := steps.last().slot; slot != 0 {
		due = max(due, b.slots[slot].suddenDue())
	}
	if a.Bucket {
		r, ok := b.Outlook(id, t)
		return t < due+Skew && (!ok || r.Limit > latest.limit || r.Burst > latest.burst)
	}
	w := a.Period.At(t)
	if w.End.Add(-lastOrders) <= due { // the lowering leaves it alone
		return w.Start < due && b.highestLimit(id, max(w.Start, a.Born), whenInForce) > latest.limit
	}
	return t < due+Skew && b.Reserve(id, w, Never) < 0
}

// noteEnforcement marks the last step of an account that is about to be edited, if its limit has not been enforced.
func (l *Ledger) noteEnforcement(last *step) {
	if last.slot != 0 {
		last.unenforced = l.wasUnenforced(last.slot)
	}
}

// wasUnenforced reports whether a slot is a shadow, or was until its latest step, which is not yet due.
func (l *Ledger) wasUnenforced(slot uint32) bool {
	steps := l.book.slots[slot]
	return steps.last().unenforced || steps.suddenDue() > l.book.time
}
