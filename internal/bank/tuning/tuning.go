// Package tuning chooses how many units move, and when. Package bank cuts every amount down to what is safe,
// so nothing here can let a limit be exceeded. It does no I/O. journal/decisions/bank-tuning.md has the figures.
//
// A bank forecasts each account's calls (demand.go). That gives the odds that one more unit would be used (odds.go).
// A region asks when those are high, and the others give until their own are as high (trade.go). Bursts come too fast for that,
// so a region that has had one claims a share for the next (claim.go). gates.go divides a region's share among its gates.
package tuning

import (
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

const (
	// Beat is how often a gate sends its reports, and so how long one that runs low waits to say so.
	Beat = 20 * time.Millisecond
	// ReportLead is how long before its bank's beat a gate's comes, so that what its reports lead to is in that beat's mail.
	ReportLead book.Time = 2
	// MailEvery is how often banks write to each other. Each letter wakes two keepers and a gate.
	MailEvery book.Time = 20
	// ReportAfter is how long after a call its gate reports it, unless it runs low.
	ReportAfter book.Time = 1000
	// ReportSeldomAfter takes its place where ReportsSeldom says so.
	ReportSeldomAfter book.Time = 3000
	// UnitsComeIn is about how long units take to come from other regions.
	UnitsComeIn book.Time = 250
	// AskEvery outlasts the answers to an ask. An account that must be reviewed again is, after so long.
	AskEvery book.Time = 200
	// FewRefusals is the most calls that may be refused in a second, for one to be held at a window's edge.
	FewRefusals = 8
)

// A View is an account as its region's bank sees it.
type View struct {
	Now              book.Time
	Bucket, Fleeting bool
	Window           book.Window // the present one; zero for a bucket
	Cost             float64
	HasHome, IsHome  bool // a declared one
	IsStrained       bool // the bank has just had more work than time
	Seats, Regions   int
	Region           int // the index of its own

	// A window's Flow is in units of a whole window, and a bucket's in units a millisecond.
	Whole, Base, Held book.Share
	// Float is what the gates are to divide, and Floated what they have of it after rounding. Usual is the usual float for Held.
	Float, Floated, Usual book.Share

	Pool    float64
	AtGates float64 // the most of a window that gates can have left
	Reserve float64
}

// length returns a window's, or how long a bucket takes to fill, in milliseconds.
func (v *View) length() float64 {
	if v.Bucket {
		return v.Whole.Room / v.Whole.Flow
	}
	return float64(v.Window.End - v.Window.Start)
}

// lends reports whether shares move, and not only the units of the open window. A long window's share would
// be forfeited with its region, and its reserve does the same job.
func (v *View) lends() bool {
	const longest = 120_000
	return v.Bucket || v.length() <= longest
}

// size returns how much of a share can be spent at once.
func (v *View) size(s book.Share) float64 {
	if v.Bucket {
		return s.Room
	}
	return s.Flow
}

// A Report is what one gate has seen of an account in Span.
type Report struct {
	Used, Refused float64
	Span          book.Time
	// These are set only if the gate is low. Space is the most that it takes: of a bucket, its empty room.
	Left, Space float64
}

// Regions has a bit for each of some regions, by its index.
type Regions uint16

const everybody = ^Regions(0)

// A Plan is what a bank should do about an account.
type Plan struct {
	ChangesFloat bool
	Asks         Regions
	Again        bool // review it after AskEvery, even if no gate speaks of it
	Float        book.Share
	Ask          Ask
	Draw         float64
}

// Review says what to do about an account.
func (d *Demand) Review(v *View) (p Plan) {
	d.follow(v)
	d.noteBurst(v)
	p.Float, p.ChangesFloat = d.float(v)
	p.Ask = d.describe(v)
	if v.Reserve > 0 {
		p.Draw = d.draw(v, p.Ask.Units.Has)
	}
	if v.Regions > 1 {
		p.Asks, p.Again = d.asks(v, &p.Ask)
		p.Again = p.Again || v.Now < d.reclaimAt || d.peak > 0
	}
	p.Again = p.Again || v.Reserve > 0 && p.Ask.Units.Has+v.Cost <= d.owed(v.Now)
	d.calm, d.reviewAt = float32(d.calmFor(v)), v.Now+reviewEvery
	if v.Bucket {
		safe := safeClumps * v.clump() * v.Cost
		if v.Floated.Room == 0 && p.ChangesFloat {
			d.reviewAt = v.Now + reviewWishEvery
		} else if v.Floated.Room == 0 && p.Float.Room == 0 && v.Held.Room > safe {
			safe, d.reviewAt = safeClumpsInPool*v.clump()*v.Cost, v.Now+reviewPoolEvery
		}
		d.mayLack, d.safePool = float32(v.Held.Room-safe), float32(safe-v.Floated.Room)
	}
	return p
}

const (
	// A bucket that holds so many clumps is not short, whatever has just come.
	safeClumps = 8
	// reviewEvery is how often such a one is reviewed all the same, since its rate may have changed.
	reviewEvery book.Time = 400
	// These are for one that is as large and is to have no float, as in a large region. The bank sees each of its calls as it comes.
	safeClumpsInPool           = 5
	reviewPoolEvery  book.Time = 2000
	// reviewWishEvery is for one that should have a float and has none, since all of its calls hop. A wish fails while an edit awaits its seal.
	reviewWishEvery book.Time = 50
)

// IsWorthReview reports whether a bucket should be reviewed, when a gate has said that it is low.
func (d *Demand) IsWorthReview(now book.Time, pool float64) bool {
	mayBeShort := d.lacks > d.mayLack || pool < float64(d.safePool)
	hasAsked := d.wasShort && now-d.askedAt < AskEvery
	return d.calm <= 0 || now >= d.reviewAt || mayBeShort && !hasAsked
}
