package tuning

import "github.com/tollgate/tollgate/internal/quota/account"

// UsesLoans reports whether a gate that lacks units of an account borrows them from a neighbour, without asking the holder.
// The holder must follow longer windows closely, since it says when they are spent. A bucket's units need room to go with them.
func UsesLoans(a *account.Account) bool {
	return a.Period != 0 && !Extended(a.Period) && a.Bucket.Burst == 0
}

// LikelyLoan is how many calls a gate that has no units must expect, before it is sent some to spare it a loan.
// A loan takes over ten times the CPU of an order.
const LikelyLoan = 0.1

// Likely returns how many calls a gate should get in the coming seconds.
func (m *Meter) Likely(now Moment, seconds float32, p account.Period) float32 {
	if m.observed == 0 {
		return 0
	}
	_, mid := spans(p)
	aged := m.aged(now.Since(m.last), p)
	return max(aged.slow/aged.observed, (aged.mid-1)/mid) * seconds
}

// Advance returns what a lender adds to a loan for the borrower's later calls, so that a busy gate need not ask for each.
// has is what the lender has left, and own and theirs are what the calls of each are likely to need. It is never more than has.
func Advance(has, own, theirs, cost int64) int64 {
	const fewCalls = 4 // so few may well not come, and are better left to ask
	if has <= 0 || theirs < fewCalls*cost {
		return 0
	}
	// If there is too little for both, they should run out together. Half of that leaves room for a second request that is on its way.
	fair := int64(float64(has) * float64(theirs) / (float64(own) + float64(theirs)))
	return min(theirs, max(has-own, fair)/2) / cost * cost
}
