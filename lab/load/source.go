package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/wan"
)

// A seat is a client's place among those of its region.
type seat struct {
	region           int // in wan.Regions
	gate, neighbours int // its gate, and how many the region has
	nth, each        int // among the clients of that gate
}

// A source draws the calls of the crowd, or of one group, that a client is to send.
//
// Every call goes to a random gate of its region. Calls that come one by one need no agreement about
// that, because a Poisson process that is dealt at random gives independent ones. But the calls of one
// clump or burst go to different gates, and so are sent by different clients, perhaps on different
// machines. Those clients draw the same clumps from the same seed, and each keeps the calls for its gate.
// So all that a source draws must depend on the seed alone, and never on when the client woke.
// A clump that stays at one gate needs no agreement either.
type source struct {
	*data.Population
	group *data.Group // nil for the crowd
	rand  *rand.Rand
	// tickets, if it has them, give just the tenants that call here. Otherwise it draws any, and drops most.
	tickets *tickets

	gate, gates int     // it keeps the calls that draw this gate, of so many
	portion     float64 // of the region's arrivals, which are calls or clumps

	drawn   int64   // the time up to which it has drawn: its next arrival, or the end of the slot
	slotEnd int64   // until when rate holds
	rate    float64 // arrivals a nanosecond
	gap     float64 // from drawn to the next arrival, in arrivals' worth of time
}

// slot is how long a rate holds.
const slot = int64(10 * time.Millisecond)

// An arrival is a call that has its time and its tenant, and nothing else yet.
type arrival struct {
	at     int64
	group  *data.Group
	tenant int // anyTenant leaves it to be drawn with the key
	retry  retryState
}

const anyTenant = -1

type retryState uint8

const (
	neverRetried retryState = iota
	mayRetry                // once, if it is told share_empty
	isRetry
)

// shared returns the stream of chance that a client has in common with one client of each other gate of its region.
func (c *client) shared(purpose uint64, group int) *rand.Rand {
	return rand.New(rand.NewPCG(c.Scenario.Seed, 1<<62|purpose<<56|uint64(group)<<32|uint64(c.region)<<16|uint64(c.nth)))
}

// sharedByAll returns a stream of chance that every client has in common.
func (c *client) sharedByAll(purpose uint64, group int) *rand.Rand {
	return rand.New(rand.NewPCG(c.Scenario.Seed, 1<<62|purpose<<56|uint64(group)<<32))
}

const (
	forClumps = iota
	forBursts
)

// addSource adds the crowd, or a group. Its number tells its chance from that of the others.
func (c *client) addSource(p *data.Population, group *data.Group, number int) {
	if p.Traffic.Peak(wan.Regions...) == 0 {
		return
	}
	s := &source{Population: p, group: group, rand: c.rand, gates: 1, portion: 1 / float64(c.each*c.neighbours), drawn: c.Start, slotEnd: c.Start}
	if p.OneGate {
		s.portion /= float64(p.Clump)
	} else if p.Clump > 1 {
		s.rand, s.gate, s.gates, s.portion = c.shared(forClumps, number), c.gate, c.neighbours, 1/float64(c.each)/float64(p.Clump)
	}
	if l := c.lotteries[c.region]; group == nil && l != nil {
		s.tickets, s.portion = &tickets{lottery: l}, s.portion*l.total
	}
	s.gap = s.rand.ExpFloat64()
	c.sources = append(c.sources, s)
}

// drawFrom draws the arrivals of a source up to a time. The calls of clumps go on the agenda.
func (c *client) drawFrom(s *source, to int64) {
	for s.drawn <= to {
		switch left := s.rate * float64(s.slotEnd-s.drawn); {
		case s.drawn == s.slotEnd:
			s.rate = s.Offered(time.Duration(s.drawn-c.Start), c.region) * s.portion / 1e9
			s.slotEnd += slot
		case s.gap == 0:
			c.arrive(s)
			s.gap = s.rand.ExpFloat64()
		case s.gap < left:
			s.drawn, s.gap = s.drawn+int64(s.gap/s.rate), 0
		default:
			s.drawn, s.gap = s.slotEnd, s.gap-left
		}
	}
}

func (c *client) arrive(s *source) {
	a := arrival{at: s.drawn, group: s.group, tenant: anyTenant}
	if s.tickets != nil {
		a.tenant = s.tickets.draw(s.rand)
	} else if !s.Plain() {
		if a.tenant = s.Draw(s.rand); !s.Arrives(s.rand, a.tenant, time.Duration(a.at-c.Start), c.region) {
			return
		}
	}
	if s.Clump <= 1 {
		c.due = append(c.due, a)
		return
	}
	for more := true; more; more = s.rand.Float64()*float64(s.Clump) >= 1 {
		if (s.gates == 1 || s.rand.IntN(s.gates) == s.gate) && a.at < c.end {
			c.agenda.add(a)
		}
		a.at += int64(s.rand.ExpFloat64() * float64(s.Gap))
	}
}

// retryLater puts a call on the agenda again, if its answer invites that and it may be retried.
func (c *client) retryLater(p *pending, a *answer) {
	if p.origin.retry != mayRetry || a.reason != record.ShareEmpty {
		return
	}
	again := p.origin
	again.at, again.retry = a.at+int64(a.retryAfter)*int64(time.Second), isRetry
	c.agenda.add(again)
}

// SortSessions orders sessions by key, as a Job needs them if its crowd has a shape, and makes them quick to draw.
func SortSessions(sessions []Session) {
	slices.SortFunc(sessions, func(a, b Session) int { return int(a.Key) - int(b.Key) })
	preferHugePages(sessions)
}

// indexSessions returns, for each rank of the crowd and then for the end, where its sorted sessions begin.
func indexSessions(d *data.Set, sessions []Session) (first []uint32) {
	for rank := range d.Ranks() + 1 {
		i, _ := slices.BinarySearchFunc(sessions, d.FirstKey(rank), func(s Session, key uint32) int { return int(s.Key) - int(key) })
		first = append(first, uint32(i))
	}
	return first
}
