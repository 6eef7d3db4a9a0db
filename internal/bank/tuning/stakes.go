package tuning

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file moves the shares of a global limit's subjects. There may be millions, so each is forecast by one number.
// journal/decisions/global-subjects.md has the figures.

// An Urgency says how badly a region wants more of a subject's limit.
type Urgency uint8

const (
	NoNeed Urgency = iota
	Low            // others keep a call each, since the subject may go round the regions
	Sole           // it is low, and has spent more than it was dealt, so the subject most likely calls nowhere else
	Dry            // it is refusing calls
	Owed           // calls have cost more than it had
)

const (
	// useLasts is the time constant with which a subject's calls are forgotten.
	useLasts book.Time = 2000
	// A region asks when it has less than it would spend in runsOutIn, and not again for as long.
	runsOutIn = 2 * UnitsComeIn
	// A subject that has reached its limit is asked for so seldom, in case units have been refunded elsewhere.
	askReachedEvery book.Time = 2000
	// sharesRestAfter is how long a subject's shares stay where it last called.
	sharesRestAfter book.Time = 10 * 60 * 1000
)

// An Interest is what one region has seen of one subject. Its times are the low bits of a book.Time.
type Interest struct {
	use             float32 // in units
	usedAt, askedAt uint32
	asked           Urgency
}

func since(then uint32, now book.Time) book.Time { return book.Time(uint32(now) - then) }

// Use returns the units that the subject has lately asked for.
func (i *Interest) Use(now book.Time) float64 {
	return float64(i.use) * math.Exp(-float64(since(i.usedAt, now))/float64(useLasts))
}

// Observe notes a call, paid or not.
func (i *Interest) Observe(now book.Time, cost float64) {
	i.use, i.usedAt = float32(i.Use(now)+cost), uint32(now)
}

// IsInUse reports whether the subject has called so lately that this is worth remembering.
func (i *Interest) IsInUse(now book.Time) bool { return i.use > 0 && since(i.usedAt, now) < 2*useLasts }

// IsAsking reports whether the region is refusing the subject's calls, and has asked for more.
func (i *Interest) IsAsking(now book.Time) bool {
	return i.asked == Dry && since(i.askedAt, now) < askReachedEvery
}

// IsAtRest reports whether the subject's shares should go back to the regions that were dealt them, so that all can forget it.
func (i *Interest) IsAtRest(now book.Time, p book.Period) bool {
	return i.use == 0 || since(i.usedAt, now) > sharesRestAfter+book.Time(p.Duration().Milliseconds())
}

// A Stake is one subject as its region's bank sees it, after a call.
type Stake struct {
	Now                     book.Time
	Cost                    float64 // what the region must have for another such call
	Base, Held, Left, Spent float64
	Flow                    float64   // with which Left fills, each millisecond
	EndsIn                  book.Time // until Left is renewed
	IsRefused, IsReached    bool
}

// Ask returns whether to ask the other regions for more now.
func (i *Interest) Ask(s *Stake) (need Urgency) {
	coming, every := max(float64(i.use)/float64(useLasts)-s.Flow, 0)*float64(min(runsOutIn, s.EndsIn)), runsOutIn
	switch isLow := s.Left < s.Cost*(1+math.Floor(coming/s.Cost)); {
	case s.IsReached:
		need, every = Dry, askReachedEvery
	case s.IsRefused:
		need, every = Dry, AskEvery
	case isLow && s.Spent > s.Base:
		need = Sole
	case isLow || i.asked == NoNeed && s.Held <= s.Base && s.Left <= s.Held/2:
		need = Low
	}
	if need == NoNeed || need <= i.asked && since(i.askedAt, s.Now) < every {
		return NoNeed
	}
	i.askedAt, i.asked = uint32(s.Now), need
	return need
}

// Received lets a region ask again as soon as it is low, since asking has helped.
func (i *Interest) Received() { i.asked = min(i.asked, Sole) }

// A StakeAsk is what a region says when it asks.
type StakeAsk struct {
	Need           Urgency
	Cost, Has, Use float64
}

// Keeps returns how much a region keeps of what it has, when another asks. They divide their sum by their recent calls, in whole calls.
// But a region that is idle keeps a part too, or a subject that calls two regions slowly would be refused in each by turns.
func (i *Interest) Keeps(now book.Time, has float64, ask *StakeAsk) float64 {
	if ask.Need == Owed {
		return max(has-ask.Cost, 0)
	}
	use, cost, least := i.Use(now), max(ask.Cost, 1), has/4
	if i.use > 0 {
		least = has / 2
	}
	fair, round := (has+ask.Has)*use/(use+ask.Use+1e-9), math.Floor
	if use > ask.Use {
		round = math.Ceil
	}
	calls := max(round(fair/cost), math.Floor(least/cost))
	if ask.Need == Low || i.IsAsking(now) { // then a caller is about to try again
		calls = max(calls, 1)
	}
	return min(calls*cost, has)
}
