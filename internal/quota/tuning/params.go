// Package tuning judges how many units of quota to move, and when. Demand goes in and amounts come out.
//
// Nothing here can break the bound on a window. Package grant moves units, and never gives more than a
// gate has. A mistake here refuses calls that could have been allowed, or wastes messages.
//
// Calls seldom arrive independently: one page may make several at once. The clump of a tenant's calls
// is the variance of their number over its mean, which is 1 for independent arrivals.
//
// Amounts are in calls and times are in seconds. The constants were chosen with the simulation in
// package quota, whose table shows what a change to one of them does. journal/decisions/quota-tuning.md has the search.
package tuning

import "time"

// Params holds the constants that were tuned.
type Params struct {
	// Surprise is by how many standard deviations recent calls must differ from the steady rate,
	// before they are believed instead of it.
	Surprise float64
	// FirstSurprise is the same where there is no steady rate to speak of, as when a tenant has just changed region.
	FirstSurprise float64
	// RateFloor is the part of a tenant's calls that is expected in any region, however quiet it has been.
	RateFloor float64
	// ExtendedRateFloor is the same for extended windows, where there is time to fetch back what is not used.
	ExtendedRateFloor float64
	// Most surges of a routine account are over within a trade's length, and many reach all regions at once.
	// SurgeLasts is the part of one that is expected to go on, and SurgeSpreads the part of that which is expected in any other region.
	SurgeLasts, SurgeSpreads float64
	// Overtime is how much longer a routine account's window is taken to be. Without it, regions stop asking while a transfer could still save a call.
	Overtime float64

	// Soon is how far ahead a region must be able to get by without help: about one trade's length.
	Soon float64
	// SoonWeight is how much of a unit's value comes from being needed soon, and not merely before the window ends.
	SoonWeight float64
	// Keep is what a region's last unit of a window of hours is worth, with no call in sight.
	Keep float64
	// Worth is how many calls a transfer must be expected to save. The price rises from here when the budget is short.
	Worth float64
	// Friction is how much more a unit must be worth to the asker than to the giver, so that units do not go back and forth.
	Friction float64
	// Arrival is how many recent calls, in a region that had none, suggest that the tenant has moved there.
	// Silence is how many calls must have failed to come to its old region, to confirm that.
	Arrival, Silence float64
	// Optimism is by how many standard deviations another region is hoped to have spent less than its rate says.
	// A request to a region that turns out to have nothing costs little, and one that is not made may cost a call.
	Optimism float64
	// TightRisk is the chance of running out at which a holder has its gates report every call.
	TightRisk float64
	// Lookahead is how long before a window starts its units are traded.
	Lookahead float64

	// StandingGain is the part of a tenant's calls that new weights must be expected to save.
	StandingGain float64
	// StandingNoise is how much more they must save, in standard deviations of a window's calls, since rates are only estimates.
	// It is low, since better weights also save trades. BurstsNoise is the same for a tenant who bursts, whose rates are far less certain.
	StandingNoise, BurstsNoise float64
	// StandingFloor is the part of a tenant's calls for which the weights provide in any region.
	StandingFloor float64

	// BytesPerSecond is what up to ten gates together may send between regions, and FrameBytes what a frame takes beside its messages.
	BytesPerSecond, FrameBytes float64
	// LooksPerSecond is how many accounts that are low one gate can afford to look at. With the messages that follow, each takes about 5 µs.
	LooksPerSecond float64
}

// Default is what gates run with.
var Default = Params{
	Surprise: 3.5, FirstSurprise: 2.4, RateFloor: 0.02, ExtendedRateFloor: 0.1,
	SurgeLasts: 0.45, SurgeSpreads: 0.2, Overtime: 0.06,
	Soon: 0.3, SoonWeight: 0.85, Keep: 1, Worth: 0.08, Friction: 0.01, TightRisk: 0.15, Lookahead: 0.25,
	Arrival: 1.4, Silence: 2.2, Optimism: 2.2,
	StandingGain: 0.002, StandingNoise: 0.005, BurstsNoise: 0.03, StandingFloor: 0.036,
	BytesPerSecond: 1_700_000, FrameBytes: 18, // which leaves room in 2 MB for what links add
	LooksPerSecond: 40_000,
}

const (
	// TickEvery is how often a gate looks at the accounts that need it, and sends to other regions. BusyTickEvery is the same if it has thousands.
	TickEvery, BusyTickEvery = 10 * time.Millisecond, 20 * time.Millisecond
	// NeighboursFirst is how long a busy gate gives its neighbours to send their reports of the same beat.
	NeighboursFirst = 2 * time.Millisecond
	// ReviewEvery is how often a gate considers the steady demand of an account that is getting calls.
	ReviewEvery = 5 * time.Second
	// WatchFor is how long gates report an account's calls to its holder, after it was last traded.
	WatchFor = 1500 * time.Millisecond
	// WatchedEvery is the longest that a call to a watched account goes unreported.
	WatchedEvery = 50 * time.Millisecond
)
