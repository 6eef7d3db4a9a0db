package store

import (
	"cmp"
	"crypto/sha256"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// chaptersFormat is the first format whose log is cut into chapters. lease.Past says what they are for.
const chaptersFormat = 8

// beginChapter returns the chapter that the present entry begins, if it begins one.
func (t *txn) beginChapter() *nodev1.Chapter {
	e := t.entry
	if t.head.Format < chaptersFormat || !e.Begin && e.Term == t.head.ChapterTerm {
		return nil
	}
	past := t.past()
	id := sha256.Sum256(chapters.row(number(past.Chapter()), number(e.Index), number(e.Term), number(e.Salt)))
	c := &nodev1.Chapter{Id: numberIn(id[:]) | 1, After: t.lastFed}
	if t.lastVersion < e.Resumed { // a skip is the first entry of its term
		c.Lost = &nodev1.VersionRange{After: t.lastVersion, Before: e.Index}
		if t.published == nil { // so that a client whose token is refused is given a higher one
			t.publish(new(nodev1.Update))
		}
	}
	t.head.ChapterTerm, t.newPast = e.Term, past.With(c)
	t.put(chapters.row(), &nodev1.Chapters{Chapters: t.newPast})
	return c
}

// past returns the latest chapters of the log.
func (r *reader) past() lease.Past {
	row := new(nodev1.Chapters)
	r.read(chapters.row(), row)
	return row.Chapters
}

// lost returns the versions that restores and recoveries have skipped, in rising order.
func (v *View) lost() []*nodev1.VersionRange {
	lost := slices.Clone(v.Head.Lost)
	for _, c := range v.past() {
		if c.Lost != nil {
			lost = append(lost, c.Lost)
		}
	}
	slices.SortFunc(lost, func(a, b *nodev1.VersionRange) int { return cmp.Compare(a.Before, b.Before) })
	return lost
}
