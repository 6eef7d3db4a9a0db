package subject

// A shadow fears nothing, so its tab can take a whole burst while another is feared. One counter would never have had the subject
// owe both, since it counts no call over the burst. So a tab keeps a second figure for such a subject: by how much the two overlap.
//
// A subject's ceiling is what the tab holds back, plus its row, less its overlap. That falls with the refill, and bounds all that the
// subject owes up to its last charge on the tab, whatever its earlier debts turn out to be. To lose an overlap costs only refusals.

// overlapOf returns zero if the subject has none.
func (t *table) overlapOf(subject uint64) int64 {
	if t.overlaps == nil {
		return 0
	}
	_, oneMore := t.overlaps.find(subject)
	return max(oneMore-1, 0)
}

// ceilingOf returns the ceiling of a subject whose row in a tab has some debt.
func (t *table) ceilingOf(subject uint64, inRow int64) int64 {
	return max(t.held+inRow-t.overlapOf(subject), 0)
}

// owed returns how much of a row the subject may still owe. That is all of it, unless the table is a tab.
func (t *table) owed(subject uint64, inRow int64) int64 {
	if t.overlaps == nil {
		return inRow
	}
	return min(inRow, t.ceilingOf(subject, inRow))
}

// setCeiling follows a change of a subject's row in a tab.
func (t *table) setCeiling(subject uint64, inRow, ceiling int64) {
	overlap := max(t.held+inRow-ceiling, 0)
	if overlap == t.overlapOf(subject) {
		return
	}
	if t.overlaps == nil {
		t.overlaps = new(newRows(t.rows.memory, t.rows.seed))
	}
	p, _ := t.overlaps.find(subject)
	if p, hasRoom := t.overlaps.makeRoom(p, subject, false); hasRoom { // a subject that has an overlap has a row
		t.overlaps.set(p, subject, overlap+1) // no row can hold zero
	}
}

// raiseCeiling follows a call on a tab, which left the subject's row with some debt.
func (d *debit) raiseCeiling(inRow int64) {
	if t := d.table; t.isTab() && (d.shadow || t.overlaps != nil) {
		t.setCeiling(d.subject, inRow, d.afterCall(t.ceilingOf(d.subject, d.inTable)))
	}
}

// takeCeiling follows the merging of another gate's row, which had some ceiling, into a tab whose own row had ours.
func (t *table) takeCeiling(subject uint64, ours, theirs, ceiling int64) {
	if ours > 0 {
		ceiling = max(ceiling, t.ceilingOf(subject, ours))
	}
	t.setCeiling(subject, max(ours, theirs), ceiling)
}

// applyOverlaps lowers a tab's rows to what is owed of them, and drops the overlaps.
func (t *table) applyOverlaps() {
	if t.overlaps == nil {
		return
	}
	for subject := range t.overlaps.all {
		if p, inRow := t.rows.find(subject); t.owed(subject, inRow) > 0 {
			t.rows.set(p, subject, t.owed(subject, inRow))
		} else if inRow > 0 {
			t.rows.clear(p)
		}
	}
	t.overlaps.free()
	t.overlaps = nil
}
