package gate

import "github.com/tollgate/tollgate/internal/quota/grant"

// This file has the states of a call that cannot be answered at once, and the order in which it goes through them.
//
// Every wait ends by deciding the call again and then charging it, and only a charge moves it to another state. So a call is
// paid for only just after it was decided. Once it is paid for, or may have been, it is ready, and nothing charges it again.
// The only wait after that is for another gate to count its shadows (shadowcounts.go).

// A state is what a call waits for.
type state uint8

const (
	ready        state = iota // nothing: its answer is final
	lacksVersion              // the version or the session that it presents
	lacksTurn                 // a turn for its costly rules or its new JWT (costly.go)
	lacksEdit                 // quota's taking in an edit of its limits (charge.go)
	lacksLoan                 // a neighbour's loan (needs.go)
	lacksUnits                // units of its own region (charge.go)
	lacksCounts               // its subjects, which are passing from one gate to another (subjects.go)
	lacksNotice               // the log's knowing that this gate allows calls of shadow limits (notice.go)
	held                      // units of other regions, or the edge of a window (hold.go)
	dueAtOwner                // the sending of its charge to another gate (errand.go)
	lacksReceipt              // that gate's receipt; meanwhile its bill belongs to the courier
	dueAtBank                 // its hop (pay.go)
	onHold                    // as held, with banks
)

// stateAfter has the state in which each outcome of a charge leaves a call.
var stateAfter = [grant.Reached + 1]state{grant.Borrow: lacksLoan, grant.Wait: lacksUnits, grant.Hold: held}

// An attempt says what came before a charge, which bears on whether the call may be held.
type attempt uint8

const (
	usual       attempt = iota
	withNoPlace         // the call has found no place to wait in
	afterHold           // it has been held
)

// away reports whether the call waits for an owner.
func (a *Answer) away() bool { return a.state == dueAtOwner || a.state == lacksReceipt }

// expectsUnits reports whether the call may have its units in a moment.
func (a *Answer) expectsUnits() bool {
	return a.state == lacksEdit || a.state == lacksLoan || a.state == lacksUnits
}

// Wait finishes a check that Check could not. It blocks for LongestWait at most for a version,
// for as long as a new JWT and costly rules take, and then for limiter.Timeout at most for an edit of its limits and for units.
// A call that would be refused may be held instead, until its limit's waitMs after it arrived (hold.go).
// If another gate charges the call, those waits are there, and the receipt may take hop.Timeout more (errand.go).
// A call whose subjects are passing from one gate to another waits hop.Patience at most for them (subjects.go).
// One whose shadows nobody can count waits for the log, until notedWithin after it arrived (notice.go).
func (g *Gate) Wait(c *Call, a *Answer) {
	g.await(c, a)
	g.finishWait(c, a)
}

// await returns once a call is ready.
func (g *Gate) await(c *Call, a *Answer) {
	for a.state != ready {
		switch a.state {
		case lacksVersion:
			g.awaitVersion(c, a)
		case lacksTurn:
			g.judgeAside(c, a)
			g.charge(a, true)
		case lacksEdit:
			g.awaitEdit(c, a)
		case lacksLoan, lacksUnits:
			g.awaitUnits(c, a)
		case lacksCounts:
			g.awaitCounts(c, a)
		case lacksNotice:
			g.awaitNotice(c, a)
		case held:
			g.hold(c, a)
		case dueAtOwner, lacksReceipt:
			g.awaitOwner(c, a)
		case dueAtBank:
			g.awaitBank(c, a)
		case onHold:
			g.awaitHold(c, a)
		}
	}
}

// proceed goes on with a call that was judged with no waiting, and so may yet lack its version or a turn.
func (g *Gate) proceed(c *Call, a *Answer, mayWaitForUnits bool) {
	switch g.charge(a, mayWaitForUnits); {
	case a.ahead() && g.mayWaitForVersion(c, a):
		a.state = lacksVersion
	case a.costly() && g.mayStepAside(c, a):
		a.state = lacksTurn
	}
}

func (g *Gate) awaitVersion(c *Call, a *Answer) {
	g.waiters.Await(a.Needs, c.maxWait())
	if c.MaxWait == 0 {
		g.versionWaits.note(a.At.Mono, g.clock.Now().Mono)
	}
	g.judgeAside(c, a)
	g.charge(a, true)
}

// own gives a call that must wait its own bytes. Its listener will read other tenants' calls into the memory that it came in.
func (a *Answer) own(c *Call) {
	a.Own(&c.Call)
	if c.Traceparent != nil {
		a.traceparent = append(a.traceparent[:0], c.Traceparent...)
		c.Traceparent = a.traceparent
	}
}

// finishWait is finish, for a call that has held a place.
func (g *Gate) finishWait(c *Call, a *Answer) {
	g.leavePlace(a)
	a.endTrip()
	g.finish(c, a)
	g.tallies.of(a).observe(g.clock.Now().Mono-a.arrived, 1)
}
