package tuning

import (
	"cmp"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Burst is what a region remembers of a tenant's bursts. Rates forget one within seconds.
type Burst struct {
	Calls  float32 // of the largest lately, beyond the steady calls
	Steady float32 // calls a second, apart from the bursts
	Age    float32 // seconds since the last
	// InARow counts the bursts since the tenant last had one elsewhere. It is zero if Calls were too few to be a burst by themselves.
	InARow uint8
}

const (
	// settledAfter is how many bursts in a row show that a tenant has moved to a region, and does not merely visit it.
	settledAfter = 3
	// steadySpans is how many times longer than a burst's calls the steady ones are remembered.
	steadySpans = 20
	// longestBurst is in spans (see burstSpan).
	longestBurst = 3
	// deviationsOfClumps is how far chance can take a count of calls that come in clumps, in the deviations of one whose calls do not.
	deviationsOfClumps = 16
	// largeClump is more calls than one page makes.
	largeClump = 24
	// judgedWithin is how many seconds a peak has to subside. A gate may not tell that its calls have stopped until its next review.
	judgedWithin = 10
	// strayCalls are not even a part of a burst.
	strayCalls = 2
)

// A BurstFinder follows one region's calls to an account. A burst is a peak of them that soon subsides.
type BurstFinder struct {
	at           Moment  // of the latest call
	lately, ever float32 // counts of calls as of then, in which a call lasts one span and steadySpans

	peak, base     float32 // the highest that lately has been just now, and how much of that was steady
	ripple         float32 // the largest peak lately that was no burst
	peakAt, roseAt Moment  // the second is when it became high enough for a burst; zero if it has not, or has been judged
	job            job

	last   Burst
	lastAt Moment // zero if there has been no burst
	began  Moment // when it was first used. An earlier holder may have known of a burst just before.
	alone  bool   // no other region is known to have had a burst since
	rivals bool   // or ever
}

// A job is a peak that has lasted too long for a burst. On a limit that recovers in seconds, it counts as one all the same if it ends within longestJob seconds.
type job struct {
	at         Moment // when it began; zero if there is none
	peak, base float32
}

const longestJob = 120

// burstSpan returns for how many seconds calls count as one burst. Steady calls within the limit come to an eighth of it at most in that time.
func burstSpan(a *account.Account) float32 {
	return min(max(float32(Recovery(a))/8, 1), float32(account.MediumPeriod)/8)
}

// leastBurst returns how few calls can be a burst: a tenth of the limit, or more of a small one.
func leastBurst(a *account.Account) float32 {
	limit := float32(a.Most() / a.Cost)
	return max(limit/10, min(limit/4, UsualAfter-1), strayCalls+1)
}

// Recovery returns the seconds in which a limit allows its largest burst again: its window, or the time in which its bucket fills.
func Recovery(a *account.Account) float64 {
	return float64(a.Period) * float64(max(a.Most(), 1)) / float64(max(a.Limit, 1))
}

// Count takes in a gate's fresh calls, as if they had come at an even pace. Gates may tell of their calls in any order.
func (f *BurstFinder) Count(d Demand, now Moment, a *account.Account) {
	span, at := burstSpan(a), now-Moment(min(d.Idle, freshFor)*1000)
	f.began = cmp.Or(f.began, at)
	lasted, later, earlier := max(d.FreshFor-d.Idle, 0), float32(0), float32(0)
	if now.Since(at) < now.Since(f.at) || f.at == 0 {
		later, f.at = at.Since(f.at), at
	} else {
		earlier = f.at.Since(at)
	}
	counted := func(count, span float32) float32 {
		return count*decay(later/span) + d.Fresh/max(1+lasted/span/2, lasted/span)*decay(earlier/span)
	}
	f.lately, f.ever = counted(f.lately, span), counted(f.ever, steadySpans*span)

	if f.Rising() && f.at.Since(f.roseAt) > longestBurst*span && f.lately-f.base > (f.peak-f.base)/2 { // the steady rate has risen
		if f.lately-f.base >= largeClump && Recovery(a) <= float64(account.ShortPeriod) && !Extended(a.Period) {
			f.job = job{f.roseAt, f.lately, f.base}
		}
		f.roseAt, f.ever, f.peak = 0, f.lately*steadySpans, 0
	}
	rising := f.Rising()
	if f.lately < f.peak && (rising || f.at.Since(f.peakAt) < longestBurst*span) {
		return
	}
	if f.lately < f.peak && f.peakAt != f.lastAt {
		f.ripple = max(f.ripple*decay(f.at.Since(f.peakAt)/freshFor), f.peak-f.base)
	}
	f.peak, f.peakAt = f.lately, f.at
	if rising {
		return
	}
	f.base = f.steady()
	if f.peak-f.base >= leastBurst(a)+f.byChance() && now.Since(f.at) < judgedWithin { // a gate may tell of the last calls of a burst long after
		f.roseAt = f.at
	}
}

// steady returns how many calls a span has had on average, leaving out the latest.
func (f *BurstFinder) steady() float32 { return max(f.ever-f.lately, 0) / (steadySpans - 1) }

// byChance returns how far above its base the steady calls alone may take a peak.
func (f *BurstFinder) byChance() float32 {
	const deviations = 3
	return max(deviations*sqrt(f.base), min(f.ripple, deviationsOfClumps*sqrt(f.base)), f.base/2)
}

// Rising reports whether a peak has yet to be judged.
func (f *BurstFinder) Rising() bool { return f.roseAt != 0 }

// Judge reports whether a burst has just ended. d is the region's demand.
func (f *BurstFinder) Judge(d Demand, now Moment, a *account.Account) bool {
	const subsidesIn = 0.6 // seconds
	span, calls := burstSpan(a), f.peak-f.base
	rate := d.Fast
	if a.Period == 1 { // the middle rate of a longer window falls too slowly
		rate = max(rate, d.Mid)
	}
	overdue := now.Since(f.peakAt) > judgedWithin
	beyondRate := Extended(a.Period) && calls > 2*leastBurst(a)
	switch j := f.job; {
	case j.at != 0 && now.Since(j.at) < longestJob && rate*span-j.base < (j.peak-j.base)/5:
		f.peak, f.base, f.peakAt = j.peak, j.base, f.at
	case !f.Rising() || now.Since(f.peakAt) < subsidesIn:
		return false
	case rate*span-f.base <= calls/3, overdue && beyondRate:
	case overdue:
		f.roseAt = 0
		return false
	default:
		return false
	}
	f.roseAt, f.job = 0, job{}
	f.remember(a)
	return true
}

// remember takes the peak for a burst.
func (f *BurstFinder) remember(a *account.Account) {
	calls, since := f.peak-f.base, f.peakAt.Since(f.lastAt)
	mayBeClump := calls < min(largeClump, 2*deviationsOfClumps*sqrt(f.base)) || f.lastAt != 0 && since < clumpSpans*burstSpan(a)
	if !mayBeClump { // so it does not count towards the steady rate
		f.ever = min(f.ever, f.base*steadySpans)
	}
	switch {
	case f.lastAt != 0 && since < 2*burstSpan(a): // it is the same one, after a pause
	case !f.rivals:
		f.last.InARow = max(f.last.InARow, settledAfter)
	case f.alone:
		f.last.InARow = min(f.last.InARow+1, 2*settledAfter)
	default:
		f.last.InARow = 1
	}
	const fadesIn = 1800 // seconds
	f.last.Calls = max(calls, f.last.Calls*decay(since/fadesIn))
	f.lastAt, f.alone = f.peakAt, true
}

// Forget takes the last burst for a ripple.
func (f *BurstFinder) Forget() { f.ripple, f.last, f.lastAt = max(f.ripple, f.last.Calls), Burst{}, 0 }

// Hear takes in what another region has told of its bursts. A smaller peak here at the same time was part of that burst.
func (f *BurstFinder) Hear(b Burst, now Moment, a *account.Account) {
	if b.InARow == 0 {
		return
	}
	if !f.rivals && f.lastAt != 0 && b.Age > now.Since(f.lastAt) {
		f.last.InARow = 1
	}
	f.rivals, f.alone = true, f.alone && b.Age > now.Since(f.lastAt)+1
	apart := now.Since(f.peakAt) - b.Age
	if max(apart, -apart) < burstSpan(a) && f.peak-f.base > max(b.Calls/8, strayCalls+f.byChance()) && f.lastAt != f.peakAt {
		f.remember(a)
	}
}

// Burst returns what to tell other regions.
func (f *BurstFinder) Burst(now Moment, a *account.Account) Burst {
	b := f.last
	f.began = cmp.Or(f.began, now)
	span := burstSpan(a)
	observed := max(1-decay(now.Since(f.began)/span/steadySpans), 0.3) // the part of steadySpans, or enough that a few calls are not a high rate
	b.Steady = f.steady() / span / observed
	if f.lastAt == 0 {
		b.Calls = f.ripple
	}
	b.Age = max(now.Since(cmp.Or(f.lastAt, f.began)), 0.01)
	return b
}
