package book

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Rows are how a ledger is saved, and how its changes reach books. Their kinds are in the order in which they must be read.
type rowKind uint8

const (
	headRow rowKind = iota
	dealRow
	postRow
	slotRow
	accountRow
	timeRow
)

type rowKey struct {
	kind   rowKind
	number uint32
}

func (k rowKey) compare(other rowKey) int {
	return cmp.Or(cmp.Compare(k.kind, other.kind), cmp.Compare(k.number, other.number))
}

// Save passes on the rows that have changed since it was last called, with nil for one that is gone.
// All the saved rows, in order of key, make a snapshot. Neighbours may be merged into one update.
func (l *Ledger) Save(put func(key []byte, row *nodev1.BookUpdate)) {
	if len(l.unsaved) == 0 {
		return
	}
	for _, k := range slices.SortedFunc(maps.Keys(l.unsaved), rowKey.compare) {
		row := new(nodev1.BookUpdate)
		if !l.addRow(row, k) {
			row = nil
		}
		put(binary.BigEndian.AppendUint32([]byte{byte(k.kind)}, k.number), row)
	}
	l.unsaved = map[rowKey]bool{}
}

// Load reads the next part of a snapshot into a new ledger.
func (l *Ledger) Load(u *nodev1.BookUpdate) {
	if u.Head != nil {
		maps.Copy(l.weights, u.Head.Weights)
		l.lastLine = Line(u.Head.LastLine)
	}
	l.book.Apply(u)
}

// addRow adds a row to an update, and reports whether it exists.
func (l *Ledger) addRow(u *nodev1.BookUpdate, k rowKey) bool {
	switch b := l.book; k.kind {
	case headRow:
		u.Head = &nodev1.BookHead{Epoch: b.epoch, Closed: b.closed, Regions: b.Regions(), Weights: maps.Clone(l.weights), LastLine: uint32(l.lastLine)}
		u.Head.Retiring, u.Head.ReopenedBy, u.Head.ReopenedAfter = b.retiring, b.reopenedBy, int64(b.reopenedAfter)
		u.Head.Carried = b.carried
	case timeRow:
		u.Time = int64(l.endedAt)
	case dealRow:
		d := b.Deal(k.number)
		if d == nil {
			return false
		}
		row := &nodev1.BookDeal{Number: d.Number, From: int64(d.From), Unsealed: d.unsealed, NewLines: uint32(d.newLines)}
		for region := range b.regions {
			row.Lines, row.Since, row.Weights = append(row.Lines, uint32(d.Lines[region])), append(row.Since, d.Since[region]), append(row.Weights, d.Weights[region])
		}
		u.Deals = append(u.Deals, row)
	case postRow:
		p := b.posts[k.number]
		if p == nil {
			return false
		}
		row := &nodev1.BookPost{Region: k.number, Number: p.Number, Tenure: p.Tenure, Line: uint32(p.Line), Bank: p.Bank.Proto(), Continues: p.Continues}
		row.Unsealed, row.KnownFrom = p.unsealed, int64(p.KnownFrom)
		for _, n := range p.Backups {
			row.Backups = append(row.Backups, n.Proto())
		}
		for _, e := range p.Ended {
			row.Ended = append(row.Ended, &nodev1.EndedLine{Line: uint32(e.Line), Tenure: e.Tenure, At: int64(e.At), Settled: e.Settled, WindsUp: e.WindsUp})
		}
		u.Posts = append(u.Posts, row)
	case slotRow:
		u.Slots = append(u.Slots, &nodev1.BookSlot{Number: k.number, Epoch: b.epoch, Steps: b.slots[k.number].rows(), Notify: []byte(b.slotNotify[k.number])})
	case accountRow:
		a, p := &b.accounts[k.number], b.past(k.number)
		row := &nodev1.BookAccount{
			Id: k.number, Epoch: b.epoch, Created: a.Created, Born: int64(a.Born),
			Period: uint32(a.Period), Bucket: a.Bucket, PerSubject: a.PerSubject, Global: a.Global, Deleted: a.deleted, Steps: p.steps.rows(), RaiseDrawnBy: p.raiseDrawnBy,
		}
		for _, m := range p.moves {
			row.Moves = append(row.Moves, &nodev1.Move{
				WindowEnd: int64(m.end), Line: uint32(m.line), Drawn: m.drawn, Deposited: m.deposited, Deal: m.deal, Replaced: m.replaced,
				Spent: m.Spent, Traded: &m.Traded, Lost: m.Lost,
			})
		}
		for _, r := range p.reopenings {
			row.Reopenings = append(row.Reopenings, r.row())
		}
		b.watches.addTo(row)
		u.Accounts = append(u.Accounts, row)
	}
	return true
}

func (tl timeline) rows() []*nodev1.BookStep {
	rows := make([]*nodev1.BookStep, len(tl))
	for i, s := range tl {
		rows[i] = &nodev1.BookStep{
			From: int64(s.from), Due: int64(s.due), Unsealed: s.unsealed, Limit: s.limit, Burst: s.burst, Cost: s.cost,
			Slot: s.slot, Home: uint32(s.home), Births: s.births, Relic: s.relic, LoweredBefore: s.loweredBefore, Unenforced: s.unenforced,
		}
	}
	return rows
}

// timelineOf reads steps that were written in some epoch.
func (b *Book) timelineOf(rows []*nodev1.BookStep, epoch uint64) timeline {
	tl := make(timeline, len(rows))
	for i, s := range rows {
		tl[i] = step{stage{Time(s.From), terms{s.Limit, s.Burst, s.Cost}, s.Slot, uint8(s.Home), s.Births, s.Relic, s.Unenforced}, Time(s.Due), s.Unsealed, s.LoweredBefore}
	}
	if epoch != b.epoch {
		return tl.timeless()
	}
	return tl
}

// Changes says what an update has changed.
type Changes struct {
	// Accounts have been made, edited or sealed, or their reserves have moved. One may be listed twice.
	Accounts []uint32
	// All is set if any account may have changed, with a slot's terms, a deal or the epoch.
	All bool
	// Posts is set if a post or the list of regions has changed.
	Posts, Epoch bool
	// Lowered is set if some window's limit has been lowered, or a grant cancelled.
	Lowered bool
}

// Apply takes in an entry's update, or the next part of a snapshot, which needs a new book. The update may be nil.
func (b *Book) Apply(u *nodev1.BookUpdate) (c Changes) {
	if u == nil {
		return c
	}
	if h := u.Head; h != nil {
		if c.Epoch = h.Epoch != b.epoch; c.Epoch {
			b.enterEpoch(h.Epoch)
		}
		b.closed, b.regions, b.carried = slices.Clone(h.Closed), slices.Clone(h.Regions), h.Carried
		b.retiring, b.reopenedBy, b.reopenedAfter = slices.Clone(h.Retiring), h.ReopenedBy, Time(h.ReopenedAfter)
	}
	c.All, c.Posts = c.Epoch || len(u.Deals) > 0, u.Head != nil || len(u.Posts) > 0
	if u.Seal != nil {
		accounts, slots, deals := b.seal(u.Seal.Through, Time(u.Seal.Horizon))
		b.sealPosts(u.Seal.Through, Time(u.Seal.Horizon))
		c.Accounts, c.All = accounts, c.All || len(slots)+len(deals) > 0
	}
	for _, row := range u.Deals {
		d := &Deal{Number: row.Number, From: Time(row.From), unsealed: row.Unsealed, newLines: uint16(row.NewLines)}
		for region, line := range row.Lines {
			d.Lines[region], d.Since[region], d.Weights[region] = Line(line), row.Since[region], row.Weights[region]
		}
		b.setDeal(d)
	}
	b.advance(Time(u.Time))
	for _, row := range u.Posts {
		p := &Post{Number: row.Number, Tenure: row.Tenure, Line: Line(row.Line), Bank: NodeOf(row.Bank), Continues: row.Continues}
		p.unsealed, p.KnownFrom = row.Unsealed, Time(row.KnownFrom)
		for _, n := range row.Backups {
			p.Backups = append(p.Backups, NodeOf(n))
		}
		for _, e := range row.Ended {
			p.Ended = append(p.Ended, EndedLine{Line(e.Line), e.Tenure, Time(e.At), e.Settled, e.WindsUp})
		}
		b.posts[row.Region] = p
	}
	for _, row := range u.Slots {
		b.applySlot(row, &c)
	}
	for _, row := range u.Accounts {
		b.applyAccount(row, &c)
	}
	return c
}

func (b *Book) applySlot(row *nodev1.BookSlot, c *Changes) {
	steps := b.timelineOf(row.Steps, row.Epoch)
	if int(row.Number) < len(b.slots) && b.slots[row.Number] != nil { // or else no account follows it yet
		c.All, c.Lowered = true, c.Lowered || steps.last().lowers(b.slots[row.Number].last().terms)
	}
	setPercents(b.slotNotify, row.Number, Percents(row.Notify))
	b.setSlot(row.Number, steps)
}

func (b *Book) applyAccount(row *nodev1.BookAccount, c *Changes) {
	var before terms
	cancelled := b.Credits(row.Id).Cancelled
	if old := b.Account(row.Id); old != nil && old.Created == row.Created {
		before = b.latestTerms(row.Id)
	}
	a := Account{Created: row.Created, Period: Period(row.Period), Bucket: row.Bucket, PerSubject: row.PerSubject, Global: row.Global, deleted: row.Deleted}
	p := past{steps: b.timelineOf(row.Steps, row.Epoch), raiseDrawnBy: row.RaiseDrawnBy}
	for _, m := range row.Moves {
		p.moves = append(p.moves, move{Time(m.WindowEnd), Line(m.Line), m.Deal, m.Drawn, m.Deposited, Report{m.Spent, m.GetTraded(), m.Lost}, m.Replaced})
	}
	for _, r := range row.Reopenings {
		p.reopenings = append(p.reopenings, reopeningOf(r))
	}
	if a.Born = Time(row.Born); row.Epoch != b.epoch {
		a.Born, p = 0, p.inLaterEpoch()
	}
	b.watches.take(row)
	b.setAccount(row.Id, a, p)
	c.Accounts, c.Lowered = append(c.Accounts, row.Id), c.Lowered || b.latestTerms(row.Id).lowers(before) || b.Credits(row.Id).Cancelled > cancelled
}

// lowers reports whether these are the terms of a window, with a lower limit than before.
func (t terms) lowers(before terms) bool { return t.burst == 0 && t.limit < before.limit }
