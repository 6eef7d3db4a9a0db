package bank

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file sends subjects' debts to the backups. A flush has the head of each table whose state has changed, and then the debts, as of those heads.

// A change is a debt that the backups are yet to be sent.
type change struct {
	table   *subjects
	subject uint64
	mark    uint64 // the debt, and the table's paid at that time
}

// A copiedDebt is a change as it is sent.
type copiedDebt struct {
	account uint32
	subject uint64
	debt    int64
}

// debtsTogether are sent in one record, so that a backup can fetch their rows together.
const debtsTogether = 64

// touchSubject has a subject's new debt sent to the backups.
func (b *bank) touchSubject(s *subjects, subject uint64, debt int64) {
	b.changes = append(b.changes, change{s, subject, s.paid + uint64(debt)})
	if s.tableState != s.flushed {
		b.touchSubjects(s)
	}
}

// touchSubjects has a table's head sent to the backups.
func (b *bank) touchSubjects(s *subjects) {
	if !s.isDirty {
		s.isDirty, b.dirtySubjects = true, append(b.dirtySubjects, s)
	}
}

func (s *subjects) writeHead(m *draft) {
	c := m.add(subjectsKind)
	number(c, &s.id)
	number(c, &s.created)
	s.tableState.code(c)
}

func (s *tableState) code(c *coder) {
	number(c, &s.asOf)
	number(c, &s.paid)
	number(c, &s.owed)
	number(c, &s.owedUntil)
	number(c, &s.crash)
	number(c, &s.reopened)
}

func codeDebts(c *coder, debts *[]copiedDebt) {
	length(c, debts, debtsTogether)
	for i := range *debts {
		d := &(*debts)[i]
		number(c, &d.account)
		c.word(&d.subject)
		number(c, &d.debt)
	}
}

func (v *vault) writeDebts(m *draft) {
	for some := range slices.Chunk(v.copied, debtsTogether) {
		codeDebts(m.add(debtsKind), &some)
	}
	v.copied = v.copied[:0]
}

func (v *vault) writeSegment(m *draft, s *subjects, segment int) {
	s.writeHead(m)
	s.debts.Each(segment, func(subject uint64, debt int64) { v.copied = append(v.copied, copiedDebt{s.id, subject, debt}) })
	v.writeDebts(m)
}

func (b *bank) flushSubjects(m *draft) {
	for _, ch := range b.changes {
		if s := ch.table; len(b.backups) > 0 && *b.subjects.at(s.id) == s {
			if s.tableState != s.flushed {
				b.touchSubjects(s)
			}
			var debt int64
			if ahead := ch.mark - s.paid; ahead <= uint64(s.debts.Highest()) { // or else it has been forgiven
				debt = int64(ahead)
			}
			b.copied = append(b.copied, copiedDebt{s.id, ch.subject, debt})
		}
	}
	for _, s := range b.dirtySubjects {
		if now := *b.subjects.at(s.id); now == nil {
			s.created = 0
			s.writeHead(m)
		} else if now == s {
			s.writeHead(m)
		}
		s.flushed, s.isDirty = s.tableState, false
	}
	b.writeDebts(m)
	clear(b.changes)
	clear(b.dirtySubjects)
	b.changes, b.dirtySubjects = b.changes[:0], b.dirtySubjects[:0]
}

func (v *vault) readSubjects(c *coder) {
	var id uint32
	var created uint64
	number(c, &id)
	if number(c, &created); v.refuses(c, id) {
		c.fail()
		return
	}
	s := v.subjectsOf(id, created)
	paid := s.paid
	s.tableState.code(c)
	if s.debts.Forgive(int64(min(s.paid-paid, math.MaxInt64))); created == 0 {
		s.debts.Free()
		*v.subjects.at(id) = nil
	} else {
		s.debts.Tidy(int64(v.sellsUntil))
	}
}

// readDebts skips those of a table that a copy has yet to come to.
func (v *vault) readDebts(c *coder) {
	codeDebts(c, &v.copied)
	v.fetches = v.fetches[:0]
	for _, d := range v.copied {
		v.noteDebt(d.account, d.subject)
	}
	prefetch.EachToWrite(v.fetches, 1)
	for _, d := range v.copied {
		if s := v.tableOf(d.account); s != nil {
			s.debts.Put(d.subject, min(d.debt, mostDebt))
		}
	}
	v.copied = v.copied[:0]
}

// tableOf returns the table that an account's ID has, or nil.
func (v *vault) tableOf(id uint32) *subjects {
	if s := v.subjects.find(id); s != nil {
		return *s
	}
	return nil
}

// noteDebt adds the row of a subject's debt to what is about to be fetched.
func (v *vault) noteDebt(id uint32, subject uint64) {
	if s := v.tableOf(id); s != nil {
		v.fetches = append(v.fetches, s.debts.Address(subject))
	}
}
