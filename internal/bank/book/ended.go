package book

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A line ends when a new one takes its place, or when its region is retired. Its last bank is the only node that knows all that
// it has sold. If that bank returns, or its file does, it deposits what is left. It can draw nothing.

// An EndedLine is one that had a part in windows that may still be open.
type EndedLine struct {
	Line    Line
	Tenure  uint32 // its last, or zero once another region has the index
	At      Time
	Settled bool // its last bank has deposited all that it had
	WindsUp bool // that bank has ended it, and so was there to deposit
}

// maxEnded bounds a post's size. The last bank of an older line can deposit nothing.
const maxEnded = 32

// EndedWith returns the line whose last bank had some tenure, unless there is none or it is settled.
func (p *Post) EndedWith(tenure uint32) (l Line, ok bool) {
	i := slices.IndexFunc(p.Ended, func(e EndedLine) bool { return e.Tenure == tenure && !e.Settled })
	if i < 0 {
		return 0, false
	}
	return p.Ended[i].Line, true
}

// HasUnits reports whether the region's latest line may have units: it goes on, or has ended and is not settled.
func (p *Post) HasUnits() bool {
	return p.Line != 0 || len(p.Ended) > 0 && !p.Ended[len(p.Ended)-1].Settled
}

// windsUpWithin outlasts the deposits of 240,000 accounts. A bank that takes longer has most likely died.
const windsUpWithin = 2 * time.Minute

// AwaitsDeposits reports whether the units of a retired region are on their way to the reserves at some time.
func (b *Book) AwaitsDeposits(t Time) bool {
	for region := range b.regions {
		if b.Post(region).isWindingUp(t) {
			return true
		}
	}
	return false
}

func (p *Post) isWindingUp(t Time) bool {
	return slices.ContainsFunc(p.Ended, func(e EndedLine) bool { return e.WindsUp && !e.Settled && t < e.At.Add(windsUpWithin) })
}

// IsRetiring reports whether a region is retired, or being retired. No line can begin there.
func (b *Book) IsRetiring(region string) bool { return slices.Contains(b.retiring, region) }

// SetRetiring sets what IsRetiring reports. The region's bank ends its line once its gates have given back their units.
func (l *Ledger) SetRetiring(region string, retiring bool) {
	if b := l.book; retiring != b.IsRetiring(region) {
		if b.retiring = slices.DeleteFunc(slices.Clone(b.retiring), func(name string) bool { return name == region }); retiring {
			b.retiring = append(b.retiring, region)
		}
		l.publish(headRow, 0)
	}
}

// EndLine leaves a region with no bank.
func (l *Ledger) EndLine(name string) { l.endLine(name, false) }

func (l *Ledger) endLine(name string, windsUp bool) {
	region, _ := l.book.Region(name)
	if old := l.book.Post(region); old.Line != 0 {
		ended := l.endedAfter(old)
		ended[len(ended)-1].WindsUp = windsUp
		l.setPost(region, &Post{Number: old.Number + 1, Tenure: old.Tenure + 1, Ended: ended})
		l.redeal(l.isDealt)
	}
}

// endedAfter returns the lines that have ended once a post's own has.
func (l *Ledger) endedAfter(p *Post) []EndedLine {
	ended := slices.DeleteFunc(slices.Clone(p.Ended), func(e EndedLine) bool { return e.At < l.book.time.Add(-longestMemory) })
	if p.Line != 0 {
		ended = append(ended, EndedLine{Line: p.Line, Tenure: p.Tenure, At: l.book.time})
	}
	return ended[max(len(ended)-maxEnded, 0):]
}

func (l *Ledger) windUp(name string, sender NodeID, e *nodev1.Ending) {
	region, _ := l.book.Region(name)
	p := *l.book.Post(region)
	if i := p.ended(Line(e.Settled)); i >= 0 && !p.Ended[i].Settled {
		p.Ended = slices.Clone(p.Ended)
		p.Ended[i].Settled = true
		l.setPost(region, &p)
	}
	if e.Post == p.Number && sender == p.Bank.ID && l.book.IsRetiring(name) && !l.book.IsDealtFrom(region, l.book.time) {
		l.endLine(name, true)
	}
}

// ended returns a line's index in Ended, or -1.
func (p *Post) ended(l Line) int {
	return slices.IndexFunc(p.Ended, func(e EndedLine) bool { return e.Line == l })
}
