package holder

import (
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A client that is told that a bucket is empty stays away until it gains a call. So a guess will not do, and a region that is refusing
// calls asks every other what it has. Units may be on their way between two of them, so it asks twice.
// A holder's view of its own gates is a guess too. So an answer counts only if every gate of the region has just said what it has.
// A bucket that would gain a call before the count was of any use is never called empty, unless there is only one gate.

const (
	// censusPause is the time between two rounds of a census, and censusTimeout is how long one may take.
	censusPause, censusTimeout = 500 * time.Millisecond, time.Second
	// censusAge is how old the answers of a round can be.
	censusAge = 2 * time.Second
	// A gate is asked for its count again after recountAfter seconds.
	recountAfter = 0.25
)

// A census is a holder's count of a whole bucket.
type census struct {
	basis   censusBasis
	askedAt time.Duration // when the present round began; zero between rounds
	nextAt  time.Duration // when another may begin

	answered [account.MaxRegions]bool
	unsure   bool // some answer of this round did not rest on every gate's count
	has      [account.MaxRegions]int64
	gains    [account.MaxRegions]uint8 // see noteGain

	wasEmpty   bool                      // the last round found less than a call
	lastGains  [account.MaxRegions]uint8 // of that round
	emptyUntil time.Duration             // the bucket has no call until then
	found      int64                     // what the census that showed this found, at foundAt
	foundAt    time.Duration

	part   int64 // the largest part of a call that the holder has lately heard of, at partAt
	partAt time.Duration
}

// notePart remembers a part of a call that a message brings or tells of. Parts move all the time while calls are refused, so a
// census can miss one. It takes the bucket to have at least that part, since a Retry-After that is too short does less harm.
func (h *Holder) notePart(terms *account.Account, m *custody.Message) {
	s := h.accounts[terms.ID].share
	if s == nil || !custody.NeedsCensus(terms) {
		return
	}
	c, now := h.censusOf(s), h.Now().Mono
	if part := max(m.Units, m.Has); part < terms.Cost && part >= c.recentPart(now) {
		c.part, c.partAt = part, now
	}
}

func (c *census) recentPart(now time.Duration) int64 {
	if now-c.partAt > 2*censusAge {
		return 0
	}
	return c.part
}

// A gateCount is what a gate last said that it has of a bucket.
type gateCount struct {
	has     int64
	at      tuning.Moment // zero if it could not tell
	askedAt tuning.Moment
	awaited bool // it has not reported since then
}

func (c *gateCount) take(m *custody.Message, now tuning.Moment) {
	if c.has, c.at, c.awaited = m.Has, now, false; m.Flags&custody.Unsettled != 0 {
		c.at = 0
	}
}

// countRegion returns what the region has of a bucket, and whether that rests on every gate's word. It asks them again, for the next round.
func (h *Holder) countRegion(s *shareView) (units int64, sure bool) {
	w, now := s.terms.Period.At(h.time()), h.moment()
	place, _ := h.placeOf(s, w)
	units, sure = max(h.table.Holding(s.terms.ID, w).Units, 0), !h.HidesUnits(s.terms, w)
	for i := 1; i < len(s.gates); i++ {
		c := &s.gates[i].count
		due := c.askedAt == 0 || now.Since(c.askedAt) > recountAfter
		if due && c.awaited { // or two rounds could go by one count
			c.at = 0
		}
		units, sure = units+c.has, sure && c.at != 0 && now.Since(c.at) <= custody.CountLasts
		if due {
			c.askedAt, c.awaited = now, true
		}
		if due && h.neighbours[i].linked {
			h.order(s, i, w, place, custody.Note{Flags: custody.Watch}, 0) // which is answered at once
		}
	}
	return units, sure
}

// A censusBasis is what must stay as it is for a census to count.
type censusBasis struct {
	rate, cost int64
	rosterNews uint32
}

// staysEmpty returns how long a bucket surely has no call, after a census that finds so many units. It may be negative.
func staysEmpty(terms *account.Account, units int64) time.Duration {
	const day = 24 * 60 * 60
	return time.Duration(min((terms.Cost-units)/terms.Limit, day))*time.Second - censusAge
}

// emptyEverywhere is spentEverywhere for a bucket.
func (h *Holder) emptyEverywhere(s *shareView, w account.Window) bool {
	if h.table.Deal().MayHideFromBucket(s.terms, h.time()) {
		return false
	}
	if len(h.Roster().Gates) <= 1 && len(h.neighbours) == 1 {
		return !h.HidesUnits(s.terms, w)
	}
	return custody.NeedsCensus(s.terms) && s.census != nil && h.Now().Mono < h.censusOf(s).emptyUntil
}

// inBucket returns what a whole bucket is likely to have. Once it has been counted, Retry-After goes by this.
func (h *Holder) inBucket(s *shareView, w account.Window) int64 {
	if c := s.census; c != nil && h.Now().Mono < c.emptyUntil {
		return c.found + s.terms.Limit*int64((h.Now().Mono-c.foundAt)/time.Second)
	}
	return h.table.Estimate(s.terms.ID, w)
}

func (h *Holder) censusOf(s *shareView) *census {
	if basis := (censusBasis{s.terms.Limit, s.terms.Cost, h.rosterNews}); s.census == nil || s.census.basis != basis {
		s.census = &census{basis: basis, nextAt: h.rosterNewsAt + lease.Length} // a gate whose feed lags may be about to be given a deposit
	}
	return s.census
}

// note takes in another region's answer. c may be nil.
func (c *census) note(region int, m *custody.Message) {
	if c != nil {
		c.answered[region], c.has[region], c.gains[region] = true, m.Has, uint8(m.Serial)
		c.unsure = c.unsure || m.Flags&custody.Dry == 0
	}
}

// countBucket moves a census on, if the region has no call to give and is refusing some.
func (h *Holder) countBucket(s *shareView, w account.Window, place int) {
	total := h.knownInRegion(s, place)
	if staysEmpty(s.terms, total) <= 0 || h.regionDemand(s).Backlog == 0 || h.table.Deal().MayHideFromBucket(s.terms, h.time()) {
		return
	}
	c, now := h.censusOf(s), h.Now().Mono
	if now < c.emptyUntil {
		return
	}
	h.schedule(followUpTimer, s.terms.ID)
	if c.askedAt != 0 && now-c.askedAt > censusTimeout {
		c.askedAt, c.wasEmpty = 0, false
	}
	if c.askedAt == 0 {
		if now < c.nextAt || h.budget.Empty() {
			return
		}
		own, sure := h.countRegion(s)
		c.askedAt, c.answered, c.unsure = now, [account.MaxRegions]bool{}, !sure
		c.has[h.Me().Region] = own
		for _, region := range h.Regions() {
			if region != h.Me().Region {
				m := custody.Note{Kind: custody.Request, Account: s.terms.ID, Has: total, Demand: h.regionDemand(s)}
				h.Send(h.Roster().Holder(region, s.terms.Shard), m, w, 0)
			}
		}
	}
	total = max(total, c.has[h.Me().Region])
	for _, region := range h.Regions() {
		if region == h.Me().Region {
			c.gains[region] = s.gains
		} else if total += c.has[region]; !c.answered[region] {
			return
		}
	}
	total = max(total, c.recentPart(now))
	empty := total < s.terms.Cost && !c.unsure && !h.HidesUnits(s.terms, s.terms.Period.At(h.time()))
	c.askedAt, c.nextAt = 0, now+censusPause
	if lasts := staysEmpty(s.terms, total); empty && (lasts <= 0 || c.wasEmpty && c.gains == c.lastGains) {
		c.emptyUntil, c.nextAt = now+lasts, max(c.nextAt, now+lasts+censusAge) // no count is of use until the next call has been gained
		c.found, c.foundAt = total, now
		empty = false // that one starts afresh
	}
	c.wasEmpty, c.lastGains = empty, c.gains
}
