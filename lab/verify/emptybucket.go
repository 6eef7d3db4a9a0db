package verify

import (
	"fmt"

	"github.com/tollgate/tollgate/lab/record"
)

// This file judges a token bucket's 429s. A divided bucket can hold less than a central one, since a gate's part that is full
// wastes its refill. But while no call is allowed, every part fills. So the verifier credits a bucket only with its quiet times.

// A bucketFloor is the least that a bucket holds.
type bucketFloor struct {
	called  bool
	level   float64 // just after the last call that may have spent units
	spentAt int64   // the latest time at which that call may have been decided
	since   int64   // when the quiet time began on which level rests
	putOff  map[uint32]putOff
}

// floorAt returns the least that a bucket holds at a time, and since when it must have gone unharmed for that.
func (l *limit) floorAt(v *verifier, at int64) (level float64, since int64) {
	f := &l.bucketFloor
	if !f.called {
		f.called, f.spentAt, f.since = true, v.began, v.began
		if !v.setup.Used {
			f.level = float64(l.Burst) // a new bucket is full
		}
	}
	if refilled := min(l.rate()*float64(at-f.spentAt-v.skew), float64(l.Burst)); refilled > f.level {
		return refilled, f.spentAt
	}
	return f.level, f.since
}

// surelyHolds reports whether a bucket is so full that no division among gates explains a refusal.
func (c charge) surelyHolds(v *verifier, d *demand) bool {
	const unusable = 2e9 // a bucket's parts leave room for the refill of the present second, and of the next near an edge
	level, since := c.floorAt(v, d.sent)
	full := level >= float64(c.Burst)/2+c.rate()*unusable+float64(c.cost)
	return full && !v.troubled(since, d.answered) && len(v.termsOf(c.limit, v.began, d.answered)) == 1
}

// noteBucketCall is given a bucket's calls in order of sending.
func (c charge) noteBucketCall(v *verifier, d *demand) {
	f := &c.bucketFloor
	if mayHaveSpent := d.status == 200 || d.status == 0; mayHaveSpent {
		f.level, f.since = c.floorAt(v, d.sent)
		f.level, f.spentAt = f.level-float64(c.cost), max(f.spentAt, d.sent, d.answered)
		if d.status == 0 {
			f.spentAt += afterRepair
		}
	}
	run, going := f.putOff[d.gate]
	if delete(f.putOff, d.gate); d.reason != record.ShareEmpty || len(d.charges) > 1 || !c.surelyHolds(v, d) {
		return
	}
	if run, tooLong := run.after(v, d, going); !tooLong {
		if f.putOff == nil {
			f.putOff = map[uint32]putOff{}
		}
		f.putOff[d.gate] = run
	} else {
		v.broke(SameAnswer, "A tenant whose bucket was at least half full was told share_empty for over 20 s.", func() []string {
			return []string{
				fmt.Sprintf("tenant %s, limit %q, with a burst of %d", d.tenant.id, c.Name, c.Burst),
				fmt.Sprintf("%s said nothing else from %s to %s", v.setup.Gates[d.gate], clock(run.first), clock(d.answered)),
			}
		})
	}
}
