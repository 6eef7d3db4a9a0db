package holder

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file decides when an account's weights should change. A holder that thinks so first polls the
// other regions, since what it knows of them may be old. If it still thinks so, it asks the log.

// weightsState is what a shareView keeps for that.
type weightsState struct {
	// recent holds the moments of the region's latest calls, oldest first. Zero stands for none.
	recent  [tuning.UsualAfter]tuning.Moment
	checked tuning.Moment // the latest of them, when the region was last found not to be the usual one

	bursts         tuning.BurstFinder
	burstsPolledAt tuning.Moment // when other regions were last asked for theirs
	hadBurst       bool          // the weights have yet to be considered for the last one

	polledAt   time.Duration // zero if the other regions have not been polled
	pollEvery  time.Duration // grows while polls lead to nothing
	proposedAt time.Duration // when the log was last asked for new weights; zero if never
	announced  bool          // other regions have been told of an established rate here
}

const (
	// pollTakes is how long the answers to a poll are waited for.
	pollTakes = followUp - tuning.TickEvery
	// pollFresh is how long the answers to a poll are acted on.
	pollFresh = 1500 * time.Millisecond
	// proposeEvery outlasts a trip through the log.
	proposeEvery = 2 * time.Second
	longestPoll  = 10 * time.Minute
)

// countCalls takes in what a gate has told of its fresh calls.
func (h *Holder) countCalls(s *shareView, d tuning.Demand) {
	if d.Fresh == 0 {
		return
	}
	s.noteRecent(d, h.moment())
	h.accounts[s.terms.ID].rest.count(d.Fresh)
	if h.learnsHome(s.terms) {
		if s.bursts.Count(d, h.moment(), s.terms); s.bursts.Rising() {
			h.schedule(followUpTimer, s.terms.ID)
		}
	}
}

// noteRecent adds a gate's fresh calls to the latest, as if they had come at an even pace.
func (s *weightsState) noteRecent(d tuning.Demand, now tuning.Moment) {
	gap := (d.FreshFor - d.Idle) / max(d.Fresh-1, 1)
	for i := range min(int(d.Fresh), len(s.recent)) {
		age := d.Idle + gap*float32(i)
		at := max(now-tuning.Moment(age*1000), 1)
		older := 0
		for older < len(s.recent) && (s.recent[older] == 0 || now.Since(s.recent[older]) >= age) {
			older++
		}
		if older == 0 {
			return
		}
		copy(s.recent[:], s.recent[1:older])
		s.recent[older-1] = at
	}
}

// considerWeights takes the next step towards new weights, if they seem worth having: it polls, waits for the answers, or asks the log.
func (h *Holder) considerWeights(s *shareView) {
	terms, now := s.terms, h.Now().Mono
	if len(h.Regions()) < 2 || !h.neighbours[self].listed {
		return
	}
	open := terms.Period.At(h.time())
	place, _ := h.placeOf(s, open)
	demand := h.regionDemand(s)
	h.tellIfStopped(s, open, place, demand)
	h.gatherBucket(s, open, place)
	if s.bursts.Judge(demand, h.moment(), terms) && h.learnsFromBurst(terms) {
		s.hadBurst, s.polledAt = true, 0
	}
	if s.hadBurst || s.bursts.Rising() {
		h.schedule(followUpTimer, terms.ID)
	}
	const longIdle = 60 // seconds
	changeUnderWay := !terms.Latest().Sealed() || s.proposedAt != 0 && now-s.proposedAt < proposeEvery
	mayBeBurst := s.bursts.Rising() && !s.hadBurst && (terms.Latest().Bursts != 0 || tuning.Extended(terms.Period) || terms.SlowBucket() || demand.Idle > 0.25) // so its rate says nothing
	standsIn := terms.Latest().Bursts != 0 && h.Roster().Holder(h.Me().Region, terms.Shard) != h.Me()                                                           // so it knows nothing of earlier bursts
	if changeUnderWay || mayBeBurst || standsIn {
		s.hadBurst = s.hadBurst && !standsIn
		return
	}
	if h.followDeclaredHome(s) || demand.Idle > longIdle && !s.hadBurst || h.anyArriving() {
		return
	}

	m := h.marketOf(s, open, place, 0, demand)
	latest := s.recent[len(s.recent)-1]
	usual := s.recent[0] != 0 && latest != s.checked && tuning.Usual(m, float64(h.moment().Since(s.recent[0])))
	promote := false // that takes a fresh run of calls each time, so it needs no back-off
	parts, worthwhile, bursts := h.partsForBursts(s, m)
	if bursts|h.liveBursts(terms) == 0 {
		parts, worthwhile = h.partsForSteadyCalls(terms, m, usual)
		promote = usual && m.Regions[m.Here].Resting <= 0.5
	}
	worthwhile = worthwhile || bursts != h.liveBursts(terms)
	mayHaveLapsed := bursts != 0 && h.ageOfWeights(terms) > tuning.BurstLasts

	switch sincePoll := now - s.polledAt; {
	case s.polledAt != 0 && sincePoll < pollTakes: // the answers are on their way
		h.schedule(followUpTimer, terms.ID)
	case s.polledAt != 0 && sincePoll < pollFresh: // they have come
		// Another region's request may reach the log first, so a new home asks until it has its place.
		if s.hadBurst = s.hadBurst && bursts&^terms.Latest().Bursts&(1<<h.Me().Region) != 0; worthwhile {
			h.proposeWeights(s, parts, bursts)
		} else if !usual {
			s.checked = latest
		}
	case (worthwhile || mayHaveLapsed) && (s.polledAt == 0 || sincePoll >= s.pollEvery || promote):
		if !h.affordsPoll(s, demand) {
			h.schedule(followUpTimer, terms.ID)
			return
		}
		s.polledAt = now
		s.pollEvery = min(max(2*s.pollEvery, pollFresh), longestPoll)
		h.poll(s, open, place, demand)
		h.schedule(followUpTimer, terms.ID)
	default:
		s.hadBurst = false
	}
}

// affordsPoll reports whether the budget has room for a poll. When traffic begins, every tenant's first review comes at
// the same moment. Most have not needed a trade yet, so their polls leave the budget to those that have.
// A tenant whose calls come in clumps cannot wait, since a clump is over before any trade. See journal/measurements/twenty-gates.md.
func (h *Holder) affordsPoll(s *shareView, demand tuning.Demand) bool {
	if canWait := tuning.Routine(s.terms) && !s.hadBurst && !demand.Clumped() && !s.hasHeardFromAbroad(); canWait {
		return !h.budget.Scarce()
	}
	return !h.budget.Empty()
}

func (s *shareView) hasHeardFromAbroad() bool {
	return slices.ContainsFunc(s.regions, func(r regionView) bool { return r.heardAt != 0 })
}

func (h *Holder) partsForSteadyCalls(terms *account.Account, m *tuning.Market, usual bool) (parts [account.MaxRegions]float64, worthwhile bool) {
	if terms.SlowBucket() {
		m.Period = account.ShortPeriod // as for a longer window, its weights say only whether there is a usual region
	}
	shares := h.Roster().Shares(terms, terms.Latest())
	for i, region := range h.Regions() {
		m.Regions[i].Has = float64(shares[region] / terms.Cost)
	}
	return h.params.Standing(m, usual, h.ageOfWeights(terms))
}

// ageOfWeights is in seconds.
func (h *Holder) ageOfWeights(terms *account.Account) float64 {
	return max(h.time().Sub(terms.Latest().From).Seconds(), 0)
}

// poll asks the regions that have not been heard from lately for their demand. One that has
// very little does not answer, so until it does it is taken to have none.
func (h *Holder) poll(s *shareView, w account.Window, place int, demand tuning.Demand) {
	has, spent := h.regionHolding(s, w, place)
	m := custody.Note{Kind: custody.Poll, Account: s.terms.ID, Has: has, Spent: spent, Demand: demand}
	forBursts := s.hadBurst || s.terms.Latest().Bursts != 0
	if forBursts {
		m.Burst, s.burstsPolledAt = s.bursts.Burst(h.moment(), s.terms), h.moment()
	}
	for _, region := range h.Regions() {
		if r := &s.regions[region]; region != h.Me().Region && (forBursts || r.heardAt == 0 || h.moment().Since(r.heardAt) > 1) {
			r.demand, r.heardAt = tuning.Demand{Idle: tuning.Forever}, h.moment()
			r.burst = tuning.Burst{}
			h.Send(h.Roster().Holder(region, s.terms.Shard), m, w, 0)
		}
	}
}

// proposeWeights asks the log for weights that give each of the regions its part.
func (h *Holder) proposeWeights(s *shareView, parts [account.MaxRegions]float64, bursts uint16) {
	used := parts[:len(h.Regions())]
	var weights account.Weights
	for region := range weights { // a region that has no gates now gets the least of any, when it has some again
		weights[region] = tuning.Weigh(slices.Min(used), slices.Max(used))
	}
	for i, region := range h.Regions() {
		weights[region] = tuning.Weigh(parts[i], slices.Max(used))
	}
	for region, weight := range h.Roster().RegionWeights {
		hasCalls := region == h.Me().Region || region < len(s.regions) && s.regions[region].demand.Steady > 0
		if weight == 0 && !hasCalls && bursts>>region&1 == 0 {
			weights[region] = 0 // it has not asked
		}
	}
	if bursts != 0 && !h.wouldGain(s.terms, weights, bursts) {
		return
	}
	h.RequestStanding(&nodev1.StandingRequest{Account: s.terms.ID, Weights: weights[:], Bursts: uint32(bursts)})
	s.proposedAt, s.pollEvery = h.Now().Mono, 0
}

// tellIfStopped tells the other regions when calls stop here, since they assume that an established rate goes on.
func (h *Holder) tellIfStopped(s *shareView, w account.Window, place int, demand tuning.Demand) {
	heard := s.hasHeardFromAbroad()
	justStopped := heard && s.announced && !demand.Established
	s.announced = heard && demand.Established
	if !justStopped {
		return
	}
	has, spent := h.regionHolding(s, w, place)
	for _, region := range h.Regions() {
		if region != h.Me().Region && !h.budget.Empty() {
			m := custody.Note{Kind: custody.Reply, Flags: custody.Stopped, Account: s.terms.ID, Has: has, Spent: spent, Demand: demand}
			h.Send(h.Roster().Holder(region, s.terms.Shard), m, w, 0)
		}
	}
}
