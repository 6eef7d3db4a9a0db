package account

import (
	"math/bits"
)

// A Toll sums up what a bucket's edits have taken away. Units that are on the move remember the toll at which they set out,
// and pay the difference when they arrive. So they need not know what the edits were. grant/bucket.go says why that keeps the bound.
type Toll struct {
	// Units is by how much edits have lowered what may be carried over, with what gates can gain before they have all heard.
	Units int64
	// Slowing is by how much they have lowered the rate. So no rate since an earlier toll was above the present one by more than the difference.
	Slowing int64
	// Shrink is the sum of the parts, of WholeShrink, that lowerings have taken from all of the bucket's units, wherever those were.
	// Units leaves those lowerings out. Each lot must pay the whole of that, so it suits only a bucket whose units are at rest.
	Shrink int64
}

const WholeShrink = 1 << 24

// Shrunk returns what is left of some units, for a toll that is the difference of two. To add the parts takes more than to multiply them.
func (t Toll) Shrunk(units int64) int64 {
	if units <= 0 || t.Shrink <= 0 {
		return units
	}
	hi, lo := bits.Mul64(uint64(units), uint64(max(WholeShrink-t.Shrink, 0)))
	left, _ := bits.Div64(hi, lo, WholeShrink)
	return int64(left)
}

// fullToll is more than a toll can count, and less than a message can carry.
const fullToll = 1 << 49

// Full reports whether the toll has stopped counting.
func (t Toll) Full() bool { return max(t.Units, t.Shrink) >= fullToll }

func (t Toll) plus(u Toll) Toll {
	return Toll{t.Units + u.Units, t.Slowing + u.Slowing, t.Shrink + u.Shrink}
}

// Minus returns what has been added since an earlier toll.
func (t Toll) Minus(u Toll) Toll {
	return Toll{t.Units - u.Units, t.Slowing - u.Slowing, t.Shrink - u.Shrink}
}

// after returns the toll that follows an edit.
func (t Toll) after(edit Toll) Toll {
	if t.Full() {
		return t
	}
	return t.plus(edit)
}

// Toll returns a bucket's toll. It never falls within an epoch, once the bucket has units.
func (a *Account) Toll() Toll {
	if a.slotEdits.toll.Full() {
		return Toll{Units: fullToll}
	}
	return a.edits.toll.plus(a.slotEdits.toll)
}

// tollFor returns what an edit of a bucket to some terms adds.
//
// A lowering that lots pay for can cost the part of the units that is moving. One that shrinks all units can cost the part that it takes
// of the burst. So it takes the way that can cost less, as far as the weights say where the units are.
func (a *Account) tollFor(l Log, weights Weights, t Terms) Toll {
	rate, burst := t.Limit, t.Bucket.Burst
	if rate == a.Limit && burst >= a.Bucket.Burst {
		return Toll{}
	}
	const (
		keptBack = 3 // seconds of refill, at most, by which what is carried over is less than the burst
		unheard  = 5 // windows in which some gates may still go by the old terms, with one to spare
	)
	toll := Toll{Units: keptBack*max(rate-a.Limit, 0) + unheard*max(rate, a.Limit), Slowing: max(a.Limit-rate, 0)}
	lowered := max(a.Bucket.Burst-burst, 0)
	part, _ := a.partLowered(burst)
	mustShrink := a.LosesMargin(t.Cost) && !l.BeforeFormat10()
	if lowered == 0 || !mustShrink && !l.MayBeMoving(a, weights, part) {
		toll.Units += lowered
		return toll
	}
	toll.Shrink = a.ShrinkTo(burst)
	toll.Units += keptBack * a.Limit // what is kept back shrinks too
	return toll
}

// ShrinkTo returns the Toll.Shrink that takes a bucket's units down with its burst.
func (a *Account) ShrinkTo(burst int64) int64 {
	part, rest := a.partLowered(burst)
	return part + min(rest, 1)
}

func (a *Account) partLowered(burst int64) (ofWholeShrink, remainder int64) {
	hi, lo := bits.Mul64(uint64(max(a.Bucket.Burst-burst, 0)), WholeShrink)
	part, rest := bits.Div64(hi, lo, uint64(a.Bucket.Burst))
	return int64(part), int64(rest)
}

// TolledFrom is UneditedFrom for the edits that the toll may lack.
func (a *Account) TolledFrom(editsFrom Time) Time {
	if a.Toll().Full() {
		return a.UneditedFrom(editsFrom)
	}
	return new(Account).UneditedFrom(editsFrom)
}

// KeepFirstFill is RecordEdit for a bucket that no gate has been dealt. A raise adds no units, so the toll keeps the part of the new burst
// that the first fill lacks. That part may fall, since no units exist yet that have paid any of it.
func (a *Account) KeepFirstFill(t Terms) {
	edited := Account{Bucket: t.Bucket}
	a.edits.toll.Shrink = edited.ShrinkTo(a.FirstFillOf(a.Bucket.Burst))
}

// FirstFillOf returns how much of some room a new bucket begins with.
func (a *Account) FirstFillOf(room int64) int64 {
	if !a.HasFirstTerms() {
		return room
	}
	return a.edits.toll.Shrunk(room)
}
