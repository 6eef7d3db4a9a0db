package book

// An allow names its gate's version, so it must not spend a raise that the gate lacks. A raise's units all come by draws, and a gate
// applies an entry's policy before it takes the next entry. So whatever carries such units waits for the entry of their draw.

// noteDraw is called for an account whose reserve this entry has drawn from. A gate that lacks an older edit has no lease.
func (l *Ledger) noteDraw(id uint32) {
	b := l.book
	p := b.pasts[id]
	last := p.steps.last()
	if last.due > b.forgotten() || last.slot != 0 && b.slots[last.slot].last().due > b.forgotten() {
		p.raiseDrawnBy, b.latest = l.index, l.index
	}
}

// Needs returns what a book's Latest must have reached, for its node to be given units of an account.
func (b *Book) Needs(id uint32) uint64 {
	a := &b.accounts[id]
	if !a.hasPast() {
		return a.Created
	}
	return max(a.Created, b.pasts[id].raiseDrawnBy)
}
