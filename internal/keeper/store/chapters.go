package store

import (
	"cmp"
	"crypto/sha256"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// keptGaps is how many elections before a recovery have their skipped versions called lost. Only one whose leader had committed
// nothing when the disks were copied matters, since the lost past may then have gone on with an earlier leader's entries.
const keptGaps = 16

// beginChapter returns the chapter that the present entry begins, if it begins one. lease.Past says what chapters are for.
func (t *txn) beginChapter() *nodev1.Chapter {
	e := t.entry
	if !e.Begin && e.Term == t.head.ChapterTerm {
		return nil
	}
	row := t.chapters()
	past := lease.Past(row.Chapters)
	id := sha256.Sum256(chapters.row(number(past.Chapter()), number(e.Index), number(e.Term), number(e.Salt)))
	c := &nodev1.Chapter{Id: numberIn(id[:]) | 1, After: t.lastFed}
	// A history begins at index 1, which holds no change to lose.
	skipped := &nodev1.VersionRange{After: max(t.lastVersion, 1), Before: e.Index}
	if t.lastVersion < e.Resumed { // a skip is the first entry of its term
		c.Lost = skipped
		c.Gaps, row.Gaps = row.Gaps, nil
		if t.published == nil { // so that a client whose token is refused is given a higher one
			t.publish(new(nodev1.Update))
		}
	} else if e.Term != t.head.ChapterTerm && t.head.ChapterTerm != 0 {
		row.Gaps = append(row.Gaps[max(len(row.Gaps)+1-keptGaps, 0):], skipped)
	}
	t.head.ChapterTerm, t.newPast = e.Term, past.With(c)
	if len(t.newPast) == len(past) && past[0].Lost != nil { // the oldest chapter is forgotten, but a token may be kept for ever
		row.Lost = lease.WithLost(row.Lost, past[0])
	}
	row.Chapters = t.newPast
	t.put(chapters.row(), row)
	return c
}

// past returns the latest chapters of the log.
func (r *reader) past() lease.Past { return r.chapters().Chapters }

func (r *reader) chapters() *nodev1.Chapters {
	row := new(nodev1.Chapters)
	r.read(chapters.row(), row)
	return row
}

// lost returns the versions that restores and recoveries have skipped, in rising order.
func (v *View) lost() []*nodev1.VersionRange { return v.lostBy(v.Head) }

func (r *reader) lostBy(head *nodev1.Head) []*nodev1.VersionRange {
	row := r.chapters()
	lost := slices.Concat(head.Lost, row.Lost)
	for _, c := range row.Chapters {
		if c.Lost != nil {
			lost = append(append(lost, c.Gaps...), c.Lost)
		}
	}
	slices.SortFunc(lost, func(a, b *nodev1.VersionRange) int { return cmp.Compare(a.Before, b.Before) })
	return lost
}

// HasLost reports whether a restore or a recovery has skipped a version. If it was ever used, its change is gone.
func (v *View) HasLost(version uint64) bool { return isAmong(version, v.lost()) }

func isAmong(version uint64, ranges []*nodev1.VersionRange) bool {
	return slices.ContainsFunc(ranges, func(r *nodev1.VersionRange) bool { return r.After < version && version < r.Before })
}

// wasFoundedEmpty reports whether no restore or migration began a history.
func wasFoundedEmpty(head *nodev1.Head) bool { return len(head.Lost) == 0 }

// Origin names the history, and says whether it began on empty disks.
func (s *Store) Origin() (history uint64, foundedEmpty bool) {
	head := s.head.Load()
	return head.Position.GetHistory(), wasFoundedEmpty(head)
}
