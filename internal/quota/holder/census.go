package holder

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A client that is told that a bucket is empty stays away until it gains a call. If that takes long, a guess will not do. So a region
// that is refusing calls asks every other what it has. Units may be on their way between two of them, so it asks twice.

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

// needsCensus reports whether an account is a bucket that takes longer to gain a call than a short window lasts.
func needsCensus(terms *ledger.Account) bool {
	return terms.SlowBucket() && terms.Cost > int64(ledger.ShortPeriod)*terms.Limit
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
	if total >= s.terms.Cost || h.regionDemand(s).Backlog == 0 {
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
	if empty && c.wasEmpty && c.gains == c.lastGains {
		const day = 24 * 60 * 60
		c.emptyUntil = now + time.Duration(min((s.terms.Cost-total)/s.terms.Limit, day))*time.Second - censusAge
		empty = false // the next census starts afresh
	}
	c.wasEmpty, c.lastGains = empty, c.gains
	c.askedAt, c.nextAt = 0, now+censusPause
}
