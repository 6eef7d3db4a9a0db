package holder

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A client that is told that a bucket is empty stays away until it gains a call. So a guess will not do, and a region that is refusing
// calls asks every other what it has. Units may be on their way between two of them, so it asks twice.
// A bucket that would gain a call before the count was of any use is never called empty, unless there is only one region.

const (
	// censusPause is the time between two rounds of a census, and censusTimeout is how long one may take.
	censusPause, censusTimeout = 500 * time.Millisecond, time.Second
	// censusAge is how old the answers of a round can be.
	censusAge = 2 * time.Second
)

// A census is a holder's count of a whole bucket.
type census struct {
	basis   censusBasis
	askedAt time.Duration // when the present round began; zero between rounds
	nextAt  time.Duration // when another may begin

	answered [ledger.MaxRegions]bool
	has      [ledger.MaxRegions]int64
	gains    [ledger.MaxRegions]uint8 // see noteGain

	wasEmpty   bool                     // the last round found less than a call
	lastGains  [ledger.MaxRegions]uint8 // of that round
	emptyUntil time.Duration            // the bucket has no call until then
}

// A censusBasis is what must stay as it is for a census to count.
type censusBasis struct {
	rate, cost int64
	rosterNews uint32
}

// needsCensus reports whether an account is a bucket that takes long enough to gain a call for a count to be of use.
func needsCensus(terms *ledger.Account) bool {
	const shortestWait = 5 // seconds
	return terms.SlowBucket() && terms.Cost >= shortestWait*terms.Limit
}

// staysEmpty returns how long a bucket surely has no call, after a census that finds so many units. It may be negative.
func staysEmpty(terms *ledger.Account, units int64) time.Duration {
	const day = 24 * 60 * 60
	return time.Duration(min((terms.Cost-units)/terms.Limit, day))*time.Second - censusAge
}

// emptyEverywhere is spentEverywhere for a bucket.
func (h *Holder) emptyEverywhere(s *shareView) bool {
	if h.table.Deal().MayHideFromBucket(s.terms, h.time()) {
		return false
	}
	return len(h.regions) <= 1 || needsCensus(s.terms) && s.census != nil && h.now.Mono < h.censusOf(s).emptyUntil
}

func (h *Holder) censusOf(s *shareView) *census {
	if basis := (censusBasis{s.terms.Limit, s.terms.Cost, h.rosterNews}); s.census == nil || s.census.basis != basis {
		s.census = &census{basis: basis}
	}
	return s.census
}

// note takes in another region's answer. c may be nil.
func (c *census) note(region int, m *message) {
	if c != nil {
		c.answered[region], c.has[region], c.gains[region] = true, m.has, uint8(m.serial)
	}
}

// countBucket moves a census on, if the region has no call to give and is refusing some.
func (h *Holder) countBucket(s *shareView, w ledger.Window, place int) {
	total := h.knownInRegion(s, place)
	if staysEmpty(s.terms, total) <= 0 || h.regionDemand(s).Backlog == 0 || h.table.Deal().MayHideFromBucket(s.terms, h.time()) {
		return
	}
	c, now := h.censusOf(s), h.now.Mono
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
		c.askedAt, c.answered = now, [ledger.MaxRegions]bool{}
		for _, region := range h.regions {
			if region != h.me.Region {
				m := message{kind: request, account: s.terms.ID, has: total, demand: h.regionDemand(s)}
				h.send(h.roster.Holder(region, s.terms.Shard), m, w, 0)
			}
		}
	}
	for _, region := range h.regions {
		if region == h.me.Region {
			c.gains[region] = s.gains
		} else if total += c.has[region]; !c.answered[region] {
			return
		}
	}
	empty := total < s.terms.Cost && !h.hidesUnits(s.terms, w)
	c.askedAt, c.nextAt = 0, now+censusPause
	if lasts := staysEmpty(s.terms, total); empty && (lasts <= 0 || c.wasEmpty && c.gains == c.lastGains) {
		c.emptyUntil, c.nextAt = now+lasts, max(c.nextAt, now+lasts+censusAge) // no count is of use until the next call has been gained
		empty = false                                                          // that one starts afresh
	}
	c.wasEmpty, c.lastGains = empty, c.gains
}
