package tuning

// A Budget holds one gate's messages to other regions to its part of Params.BytesPerSecond.
//
// It is a token bucket with a price. As the bucket empties the price of a request rises, so the
// requests that would save the fewest calls are the first to go unsent.
type Budget struct {
	rate  float64 // bytes a second
	bytes float64 // negative after answers, which are paid for when they come
	at    Moment
}

// budgetSpan is how many seconds of its rate a budget can save up.
const budgetSpan = 0.25

// mostSharing is among how many gates the budget is divided at most. A larger cluster has more calls, and so more
// tenants near their limits. Each of its gates therefore keeps the part that it would have among this many.
const mostSharing = 10

// Refill brings the budget up to date. gates is how many the cluster has.
func (b *Budget) Refill(p *Params, now Moment, gates int) {
	b.rate = p.BytesPerSecond / float64(min(max(gates, 1), mostSharing))
	b.bytes = min(b.bytes+b.rate*float64(now.Since(b.at)), b.rate*budgetSpan)
	b.at = now
}

// Spend counts bytes that were sent.
func (b *Budget) Spend(bytes int) { b.bytes -= float64(bytes) }

// Empty reports whether nothing more may be asked for now.
func (b *Budget) Empty() bool { return b.bytes <= 0 }

// Low reports whether so much has been spent lately that what is not urgent should wait.
func (b *Budget) Low() bool { return b.bytes < 0.9*b.rate*budgetSpan }

// Scarce reports whether so much has been spent that the Price has tripled.
func (b *Budget) Scarce() bool { return b.bytes < 0.6*b.rate*budgetSpan }

// Price returns how many calls a transfer must be expected to save. Transfers leave the last quarter
// of the budget to polls, because new weights save calls in every window to come.
func (b *Budget) Price(p *Params) float64 {
	full := b.rate * budgetSpan
	scarcity := full * 0.6 / max(b.bytes-full/4, 1)
	return p.Worth * max(1, scarcity*scarcity)
}
