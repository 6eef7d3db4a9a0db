package book

import "math/bits"

// A Share is a part of a limit. For a window, Flow is whole units of one window, and Room is zero.
// For a bucket, Flow is units a millisecond, and Room is a part of the burst.
type Share struct{ Flow, Room float64 }

// A Regime is all that is constant for an account from Since until Until: its terms and the deal.
// Every node that may use a time has the same Since, terms and deal for it.
//
// An edit that changes none of the limit, the burst, the cost, the home and the slot makes no new regime.
type Regime struct {
	// Since is never before the account's birth. Until is the next change that this book knows of, or Never.
	Since, Until Time
	// These are in the operator's units. Cost is that of the usual call, and is the grain in which windows are dealt.
	Limit, Burst, Cost int64
	// Whole is what is dealt, over all regions.
	Whole Share
	Deal  *Deal
	// InDoubt is set if a change that is not sealed may have replaced the regime (doubt.go).
	InDoubt bool
	// IsOutdated is set if a lowering is due, and its seal has put it later (doubt.go). Only an outlook says so.
	IsOutdated bool

	home     uint8  // as in stage
	rotation uint32 // decides which regions get the calls that do not divide evenly
}

// HasRivals reports whether a holder must take the least that any prospect gives it.
func (r *Regime) HasRivals() bool { return r.InDoubt || r.IsOutdated }

// Home returns the index of the account's declared home, if it has one.
func (r *Regime) Home() (region int, ok bool) { return int(r.home) - 1, r.home != 0 }

// RegimeAt returns an account's regime at t, or at its birth if that is later. If that regime is forgotten, it returns
// the oldest that the book has, whose Since is then after t.
//
// It fails for an account that does not exist, before a new cluster's first deal, past the horizon, and from the
// announced time of an unsealed change to the account or the deal.
func (b *Book) RegimeAt(id uint32, t Time) (r Regime, ok bool) {
	a := b.Account(id)
	if a == nil || len(b.deals) == 0 {
		return r, false
	}
	var scratch [1]step
	steps := b.steps(id, &scratch)
	t = b.remembered(a, steps, t)
	return r, t <= b.horizon && b.regime(&r, id, steps, t)
}

// remembered returns the first time, from t on, whose regime the book has.
func (b *Book) remembered(a *Account, steps timeline, t Time) Time {
	t = steps.remembered(max(t, a.Born, b.deals[0].From))
	for i := steps.at(t); steps[i].slot != 0; i = steps.at(t) {
		if t = min(b.slots[steps[i].slot].remembered(t), steps.until(i)); t < steps.until(i) {
			break
		}
	}
	return t
}

// regime fills in the regime at t, and reports whether it is sealed.
func (b *Book) regime(r *Regime, id uint32, steps timeline, t Time) (sealed bool) {
	i, j, d := steps.at(t), 0, b.dealIndex(t)
	r.Until = min(steps.until(i), b.dealUntil(d))
	if number := steps[i].slot; number != 0 {
		j = b.slots[number].at(t)
		r.Until = min(r.Until, b.slots[number].until(j))
	}
	return b.compose(r, id, &steps[i], j, d)
}

// compose fills in all but Until from a step, the index of a step of its slot, and that of a deal. It reports whether all are sealed.
func (b *Book) compose(r *Regime, id uint32, s *step, slotStep, deal int) (sealed bool) {
	a := &b.accounts[id]
	r.Deal, r.home, r.rotation = b.deals[deal], s.home, id
	r.Since, sealed = max(a.Born, s.from, r.Deal.From), s.unsealed == 0 && r.Deal.Sealed()
	if s.slot != 0 {
		s = &b.slots[s.slot][slotStep]
		r.Since, sealed = max(r.Since, s.from), sealed && s.unsealed == 0
	}
	r.Limit, r.Burst, r.Cost = s.limit, s.burst, s.cost
	if a.Bucket {
		r.Whole = s.wholeBucket(a.Period)
	} else if a.PerSubject {
		r.Whole = Share{Flow: float64(s.limit)}
	} else {
		r.Whole = Share{Flow: float64(s.dealt(a.Period))}
	}
	return sealed
}

// leastCalls of a window are dealt, however long it is.
const leastCalls = 1200

// dealt returns how much of a window is dealt. The rest is its reserve. What a region is dealt it can spend
// with no message, and forfeits if it dies, so the longer the window, the smaller that part.
func (t *terms) dealt(p Period) int64 {
	const shortPeriod = 120
	if p <= shortPeriod {
		return t.limit // a home must be able to spend most of it at once
	}
	part := t.limit / 1000 * 35
	return min(max(part-part%t.cost, leastCalls*t.cost), t.limit)
}

// Skew is by how many milliseconds the clocks of a bucket's holders may differ. Together they may count that much more refill than there was.
const Skew = 50

// wholeBucket returns what is dealt of a bucket. Its room is smaller than the burst by the refill of Skew. But that would take a whole
// call from a slow bucket's burst, perhaps its only one, so such a bucket keeps its room, and takes Skew longer to refill each call.
func (t *terms) wholeBucket(p Period) Share {
	flow, burst, cost := float64(t.limit)/(float64(p)*1000), float64(t.burst), float64(t.cost)
	if margin := Skew * flow; margin > cost/100 && burst-margin >= cost {
		return Share{flow, burst - margin}
	}
	return Share{flow * cost / (cost + Skew*flow), float64(t.burst - t.burst%min(t.cost, max(t.burst, 1)))}
}

// homePercent is a declared home's part. It leaves a little to spare over the 80% that may come there at once.
const homePercent = 84

// Bases divides Whole among the regions that are dealt. A window is divided exactly, in whole calls.
func (r *Regime) Bases(out *[MaxRegions]Share) {
	*out = [MaxRegions]Share{}
	weights, total := r.weights()
	if total == 0 {
		return
	}
	if r.Burst > 0 {
		for region, w := range weights {
			if w != 0 {
				part := float64(w) / float64(total)
				out[region] = Share{r.Whole.Flow * part, r.Whole.Room * part}
			}
		}
		return
	}
	// Lay the weights end to end. Each region gets the calls that fall within its own, when they are spread evenly from some offset.
	units, cost := uint64(r.Whole.Flow), uint64(r.Cost)
	offset, _ := bits.Mul64(uint64(r.rotation)*0x9e3779b97f4a7c15, total)
	var sum, given uint64
	heaviest := 0
	for region, w := range weights {
		if w == 0 {
			continue
		}
		sum += w
		hi, lo := bits.Mul64(units/cost, sum)
		lo, carry := bits.Add64(lo, offset, 0)
		calls, _ := bits.Div64(hi+carry, lo, total)
		out[region].Flow, given = float64((calls-given)*cost), calls
		if w > weights[heaviest] {
			heaviest = region
		}
	}
	out[heaviest].Flow += float64(units % cost)
}

// weights returns the deal's weights, with a declared home's raised. If every region that is dealt has weight 0, they share equally.
func (r *Regime) weights() (weights [MaxRegions]uint64, total uint64) {
	unweighted := r.Deal.Weights == [MaxRegions]uint8{}
	for region, line := range r.Deal.Lines {
		if weights[region] = uint64(r.Deal.Weights[region]); unweighted && line != 0 {
			weights[region] = 1
		}
		total += weights[region]
	}
	home, declared := r.Home()
	if !declared || r.Deal.Lines[home] == 0 || weights[home]*100 >= total*homePercent {
		return weights, total
	}
	others := total - weights[home]
	for region := range weights {
		weights[region] *= 100 - homePercent
	}
	weights[home] = others * homePercent
	return weights, others * 100
}
