package account

import (
	"time"
)

// A Bucket makes an account a token bucket: windows of a second, whose unused units carry over
// (see package grant). The zero value means that the account is not one.
//
// A second's refill can be a small part of a call, and each gate has only a part of that. So a bucket's
// account counts in fine units. Its Limit is a second's refill in those, and its Cost is in them too.
type Bucket struct {
	// Burst is the most that may be spent at once, in fine units.
	Burst int64
	// Seconds is the operator's window: the time in which the bucket refills by the operator's limit.
	Seconds uint32
}

// fineness is how many fine units a bucket gains each second, for each unit of the operator's limit.
const fineness = 1000

// Unit returns how many of an account's units make one of the operator's.
func (b Bucket) Unit() int64 { return max(int64(b.Seconds)*fineness, 1) }

// marginSeconds is how much refill makeBucket may add to a cost, and then to a burst.
const marginSeconds = 2

// makeBucket turns the terms of a window into those of a bucket.
func (t *Terms) makeBucket(burst int64, seconds uint32) {
	t.Bucket.Seconds = max(seconds, 1)
	t.Limit = max(t.Limit, 1) * fineness
	t.Cost = t.Cost * t.Bucket.Unit()
	t.Bucket.Burst = burst * t.Bucket.Unit()
	// Gates keep up to two seconds' refill of the burst back, so a burst of a single call would never pass. Such
	// a bucket gets more room, and each call pays for that: n calls then still take at least n-1 calls' refill.
	if margin := marginSeconds * t.Limit; t.Limit < t.Cost && t.Bucket.Burst < t.Cost+margin && !t.PerSubject {
		t.Cost += margin
		t.Bucket.Burst = t.Cost + margin
	}
}

// LosesMargin reports whether the account may be a bucket with a margin, which calls of a new cost would spend without paying for it.
// Its units must then shrink with its burst at once, since the operator has lowered nothing.
func (a *Account) LosesMargin(cost int64) bool {
	margin := marginSeconds * a.Limit
	hasMargin := a.Bucket.Burst == a.Cost+margin && a.Limit < a.Cost-margin
	return hasMargin && cost < a.Cost
}

// grain returns the size of the pieces in which an account is dealt. For a bucket it is the least part
// of the refill that adds up to a whole call.
func (t *Terms) grain() int64 {
	cost := max(t.Cost, 1)
	if t.Bucket.Burst == 0 {
		return cost
	}
	const keptBack = 1.1 // seconds of refill, with the usual tolerance of clocks
	seconds := t.Bucket.Burst*1000/t.Limit - keptBack*1000
	return max(min(cost*1000/max(seconds, 1)+1, cost, t.Limit), 1)
}

// manyCalls is a burst so large that a part of a call at each gate matters little.
const manyCalls = 50

// BucketGrain returns the grain that suits a bucket's present terms. A large burst gets the finest, so that no other rate moves its rooms.
func (a *Account) BucketGrain() int64 {
	if a.Bucket.Burst/max(a.Cost, 1) > manyCalls {
		return 1
	}
	return (&Terms{Limit: a.Limit, Cost: a.Cost, Bucket: a.Bucket}).grain()
}

// HasCoarseGrain reports whether edits have left a bucket to be dealt in too few pieces.
func (a *Account) HasCoarseGrain() bool {
	grain := a.GrainBy(a.Latest())
	return a.Bucket.Burst != 0 && !a.PerSubject && a.Limit/grain < manyCalls && grain > 2*a.BucketGrain()
}

// Most returns the most that one window of an account can hold.
func (a *Account) Most() int64 { return max(a.Limit, a.Bucket.Burst) }

// SlowBucket reports whether the account is a bucket that carries units over, and gains only a few calls a second.
func (a *Account) SlowBucket() bool { return isSlow(a.Bucket, a.Limit, a.Cost) }

func isSlow(b Bucket, refill, cost int64) bool {
	return b.Burst > 0 && b.Burst >= 3*refill && refill < 3*cost
}

// FillTime returns how long an empty bucket takes to fill, up to a year. It is zero for any other account.
func (a *Account) FillTime() time.Duration {
	const year = 365 * 24 * 60 * 60
	return time.Duration(min(a.Bucket.Burst/max(a.Limit, 1), year)) * time.Second
}
