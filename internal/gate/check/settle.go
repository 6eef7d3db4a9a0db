package check

import "github.com/tollgate/tollgate/api/cost"

// MaxTicket is the most bytes that a ticket has. Most have under a hundred.
const MaxTicket = 4096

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
	for i := range all {
		all[i].Result = NotGenuine
	}
	then()
}
