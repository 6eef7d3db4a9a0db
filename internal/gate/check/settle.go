package check

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// This file takes settlements to the region's bank, and changes the bill for those that it says have come first.

// A Settlement says how a call ended. Only a listener that trusts facts may make one.
type Settlement struct {
	Ticket []byte
	Status int       // the answer's HTTP status, from 100 to 599, or zero if it is not given
	Cost   cost.Cost // the estimates stand for whatever it does not name

	Result Result // is set by Settle
}

// A Result is what became of a settlement. Only Settled has surely changed anything, and only TryAgain may have.
type Result uint8

const (
	TryAgain    Result = iota // the region's bank has not answered; it is safe to repeat, at any gate of the region
	Settled                   // now, or before
	NotGenuine                // no gate of this cluster gave the ticket
	OtherRegion               // it should be repeated at a gate of the region that gave it
	TooOld                    // the ticket is over an hour old, or the region has since lost all record of its tickets
	BadCost                   // a cost or the status is out of range, or a meter is given twice
)

var results = [...]struct {
	name   string
	status int
	title  string
}{
	TryAgain:    {"try_again", 503, "The gate cannot reach the region's bank. It is safe to settle again."},
	Settled:     {"settled", 204, "The ticket is settled."},
	NotGenuine:  {"not_genuine", 400, "The ticket was not given by a gate of this cluster."},
	OtherRegion: {"other_region", 503, "The ticket was given in another region. Settle it at a gate of that one."},
	TooOld:      {"too_old", 410, "The ticket is over an hour old, or its region has since lost its bank and every backup."},
	BadCost:     {"bad_cost", 400, "A cost is not a whole number from 0 to 2147483647, a meter is given twice, or the status is not from 100 to 599."},
}

func (r Result) String() string { return results[r].name }

// Status returns the HTTP status of the answer to a settlement.
func (r Result) Status() int { return results[r].status }

// Title returns one sentence for a person to read.
func (r Result) Title() string { return results[r].title }

// Settle gives each settlement its result, and then calls then, once, within a second. Those of one call go to the bank together.
// It never blocks, and then must not: that may be called before Settle returns, or from another goroutine.
// Tickets and costs are read before Settle returns, so their memory may then be reused. The slice itself belongs to the checker until then is called.
func (k *Checker) Settle(all []Settlement, then func()) {
	p, now, key := newParty(1, then), k.bank.Now(), k.view.Load().TicketKey
	for len(all) > 0 {
		s := k.newSettling(p)
		for ; len(all) > 0 && len(s.sent) < bank.MaxSettling; all = all[1:] {
			if one := &all[0]; s.add(one, key, now.Wall) {
				s.sent = append(s.sent, one)
			} else {
				k.tickets.results[one.Result].Add(1)
			}
		}
		if len(s.sent) == 0 {
			settlings.Put(s)
			continue
		}
		p.owed.Add(1)
		k.bank.Node.Settle(&s.Settling, now)
	}
	p.release()
}

// abandonHolds frees what a call has paid for, when it is not allowed after all.
func (k *Checker) abandonHolds(ch *bank.Charge) {
	if ch.Outcome == bank.Paid && len(ch.Holds) > 0 {
		s := &bank.Settling{Late: func() {}, Answered: func() {}}
		s.Add(&bank.Settlement{ID: k.tickets.ids.Next(), Payee: ch.Payee, At: ch.At, Holds: ch.Holds})
		k.bank.Node.Settle(s, k.bank.Now())
	}
}

// A settling is some settlements that go to the bank together.
type settling struct {
	bank.Settling
	checker *Checker
	party   *party
	sent    []*Settlement // good only until the party is released
	changes []billChange
	names   []byte // behind those

	ticket ticket.Ticket // room to work in
}

// A billChange takes effect if the bank says that its settlement has come first.
type billChange struct {
	settlement    int
	tenant, meter []byte
	units         int64
}

var settlings sync.Pool

func (k *Checker) newSettling(p *party) *settling {
	s, _ := settlings.Get().(*settling)
	if s == nil {
		s = new(settling)
		s.Late, s.Answered = s.giveUp, s.takeAnswer
	}
	s.Reset()
	s.checker, s.party, s.sent, s.changes, s.names = k, p, s.sent[:0], s.changes[:0], s.names[:0]
	return s
}

// add reports whether a settlement is for the bank. Otherwise it has its result.
func (s *settling) add(one *Settlement, key *ticket.Key, now book.Time) bool {
	switch t := &s.ticket; {
	case !one.Cost.IsValid(0) || one.Status != 0 && (one.Status < 100 || one.Status > 599):
		one.Result = BadCost
	case key == nil:
		one.Result = TryAgain
	case !key.Open(one.Ticket, t):
		one.Result = NotGenuine
	case now-t.At > bank.TicketLasts:
		one.Result = TooOld
	case t.Region != s.checker.tickets.region:
		one.Result = OtherRegion
	default:
		t.Resolve(one.Status, &one.Cost, func(meter []byte, units int64) {
			s.changes = append(s.changes, billChange{len(s.sent), s.keep(t.Tenant), s.keep(meter), units})
		})
		s.Add(&t.Settlement)
		return true
	}
	return false
}

func (s *settling) keep(name []byte) []byte {
	s.names = append(s.names, name...)
	return s.names[len(s.names)-len(name):]
}

// giveUp lets the callers go. The bank's answer may yet come.
func (s *settling) giveUp() { s.tell(bank.Outcomes{Failed: ^uint64(0)}) }

func (s *settling) takeAnswer() {
	k := s.checker
	if len(s.changes) > 0 && s.First != 0 {
		meter, now := k.view.Load().Meter, k.clock.Now().Wall
		for _, c := range s.changes {
			if s.First>>c.settlement&1 != 0 {
				meter.Adjust(c.tenant, c.meter, c.units, now)
			}
		}
		k.tickets.adjusted.Add(1) // which tells the reporter that there is something to drain
	}
	if !s.IsLate {
		s.tell(s.Outcomes)
		settlings.Put(s)
	}
}

func (s *settling) tell(outcomes bank.Outcomes) {
	var counts [len(results)]uint64
	for i, one := range s.sent {
		switch one.Result = Settled; {
		case outcomes.Failed>>i&1 != 0:
			one.Result = TryAgain
		case outcomes.Old>>i&1 != 0:
			one.Result = TooOld
		}
		counts[one.Result]++
	}
	for result, n := range counts {
		if n > 0 {
			s.checker.tickets.results[result].Add(n)
		}
	}
	clear(s.sent)
	s.party.release()
}

// tickets is what a checker has for giving tickets and settling them.
type tickets struct {
	region   uint32 // stands for its name
	ids      *ticket.Counter
	adjusted atomic.Uint64
	results  [len(results)]atomic.Uint64
}
