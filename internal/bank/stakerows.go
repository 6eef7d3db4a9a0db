package bank

import (
	"unsafe"
)

// This file keeps the stakes of all global limits, and sends them to the backups. A stake that is as it was dealt needs no row.

type stakeRows struct {
	rows   paged[stake]
	made   uint32
	free   []uint32
	index  map[subjectKey]uint32
	counts paged[int64] // by account

	// Backups do not have these.
	dirty   []uint32
	dropped []subjectKey
	swept   uint32
}

const (
	// stakeBytes allows for a row's place in the index.
	stakeBytes = int64(unsafe.Sizeof(stake{})+48) &^ 15
	// ownStakes is how many an account may have however little memory is left.
	ownStakes = 250
)

// openStake returns a subject's row, emptied if it was an earlier account's. It returns nil if a new one would not fit, unless it is to insist.
func (v *vault) openStake(key subjectKey, created uint64, insist bool) (row uint32, s *stake) {
	t := &v.stakes
	row, found := t.index[key]
	if !found {
		count := t.counts.at(key.account)
		if !insist && *count >= ownStakes && !v.memory.Allows(*count*stakeBytes, stakeBytes) {
			return 0, nil
		}
		if last := len(t.free) - 1; last >= 0 {
			row, t.free = t.free[last], t.free[:last]
		} else if row, t.made = t.made, t.made+1; t.index == nil {
			t.index = map[subjectKey]uint32{}
		}
		t.index[key], *count = row, *count+1
		v.memory.Add(stakeBytes)
	}
	if s = t.rows.at(row); s.created != created {
		*s = stake{subjectKey: key, created: created, isDirty: s.isDirty}
	}
	return row, s
}

func (v *vault) dropStake(key subjectKey) {
	t := &v.stakes
	if row, found := t.index[key]; found {
		delete(t.index, key)
		t.rows.at(row).created, t.free = 0, append(t.free, row)
		*t.counts.at(key.account)--
		v.memory.Add(-stakeBytes)
	}
}

func (b *bank) touchStake(e *stakeEntry) {
	if !e.isDirty {
		e.isDirty, b.stakes.dirty = true, append(b.stakes.dirty, e.row)
	}
}

// code ends early for a row that has been dropped.
func (s *stake) code(c *coder) {
	s.subjectKey.code(c)
	if number(c, &s.created); s.created == 0 {
		return
	}
	number(c, &s.term)
	number(c, &s.asOf)
	c.units(&s.whole)
	c.signed(&s.left)
	c.signed(&s.traded)
	c.signed(&s.spent)
}

func (b *bank) flushStakes(m *draft) {
	t := &b.stakes
	for _, key := range t.dropped { // first, since a subject may have a new row by now
		(&stake{subjectKey: key}).code(m.add(stakeKind))
	}
	for _, row := range t.dirty {
		s := t.rows.at(row)
		if s.isDirty = false; s.created != 0 {
			s.code(m.add(stakeKind))
		}
	}
	t.dirty, t.dropped = t.dirty[:0], t.dropped[:0]
}

// writeStakes writes the next rows of a copy, until the message has so many bytes.
func (v *vault) writeStakes(m *draft, next *uint32, bytes int) {
	for end := min(*next+8*sweepStep, v.stakes.made); *next < end && len(m.b) < bytes; *next++ {
		if s := v.stakes.rows.at(*next); s.created != 0 {
			s.code(m.add(stakeKind))
		}
	}
}

func (v *vault) readStake(c *coder) {
	var s stake
	if s.code(c); c.failed || v.refuses(c, s.account) {
		c.fail()
	} else if s.created == 0 {
		v.dropStake(s.subjectKey)
	} else {
		_, row := v.openStake(s.subjectKey, s.created, true)
		*row = s
	}
}

// tendStakes looks at every row in about 10 s. It drops those that the formula would give again, and sends home the shares of subjects that have stopped calling.
func (b *bank) tendStakes() {
	const ticksForAll = 500
	t := &b.stakes
	if t.swept >= t.made {
		t.swept = 0
	}
	for end := min(t.swept+t.made/ticksForAll+1, t.made); t.swept < end; t.swept++ {
		if s := t.rows.at(t.swept); s.created != 0 && !b.tendStakeRow(stakeEntry{stake: s, Account: b.book.Account(s.account), row: t.swept}) {
			t.dropped = append(t.dropped, s.subjectKey)
			b.dropStake(s.subjectKey)
		}
	}
}

func (b *bank) tendStakeRow(e stakeEntry) (isNeeded bool) {
	switch {
	case e.Account == nil || e.Account.Created != e.created:
		return false
	case e.IsInUse(b.time) || e.IsLong() && e.asOf > b.time || !b.updateStake(&e, b.time):
		return true
	case e.inDoubt || e.gone > 0 || e.spent != 0 || !e.Bucket && e.left != e.held():
		return true
	case e.traded > 0 && e.IsAtRest(b.time, e.Period):
		b.passOn(&e)
	}
	return e.traded != 0
}
