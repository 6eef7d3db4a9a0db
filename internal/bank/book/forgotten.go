package book

import "slices"

// foldForgotten adds the moves of lines that no post lists any more to those of carriedLine. Such a line can move nothing again.
// Without this, a bank that kept beginning new lines would make an account's row grow for as long as its window lasts.
func (l *Ledger) foldForgotten(id uint32) {
	b := l.book
	if len(b.moves(id)) <= maxEnded {
		return
	}
	isListed := func(line Line) bool {
		return slices.ContainsFunc(b.posts[:], func(p *Post) bool { return p != nil && (p.Line == line || p.ended(line) >= 0) })
	}
	p := b.past(id)
	var kept []move
	for _, m := range p.moves {
		if !isListed(m.line) {
			m.line = carriedLine
		}
		i := slices.IndexFunc(kept, func(k move) bool { return k.end == m.end && k.line == m.line })
		if i < 0 {
			kept = append(kept, m)
			continue
		}
		k := &kept[i]
		k.deal, k.drawn, k.deposited, k.replaced = max(k.deal, m.deal), k.drawn+m.drawn, k.deposited+m.deposited, k.replaced+m.replaced
		k.Report = Report{bounded(k.Spent + m.Spent), min(max(k.Traded+m.Traded, -mostGranted), mostGranted), bounded(k.Lost + m.Lost)}
	}
	if len(kept) < len(p.moves) {
		p.moves = kept
		l.setAccount(id, b.accounts[id], p)
	}
}
