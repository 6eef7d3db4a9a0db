package gate

// This file has the states of a call that cannot be answered at once, and the order in which it goes through them.
//
// Every wait ends by deciding the call again and then charging it, and only a charge moves it to another state. So a call is
// paid for only just after it was decided. Once it is paid for, or may have been, it is ready, and nothing charges it again.

// A state is what a call waits for.
type state uint8

const (
	ready        state = iota // nothing: its answer is final
	lacksVersion              // the version or the session that it presents
	lacksTurn                 // a turn for its costly rules or its new JWT (costly.go)
	dueAtBank                 // its hop (pay.go)
	onHold                    // units of other regions, or the edge of a window (pay.go)
)

// Wait finishes a check that Check could not. It blocks for LongestWait at most for a version,
// for as long as a new JWT and costly rules take, and then for bank.HopTimeout at most for each hop.
// A call that would be refused may be held instead, until its limit's waitMs after it arrived.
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
		case dueAtBank:
			g.awaitBank(c, a)
		case onHold:
			g.awaitHold(c, a)
		}
	}
}

// proceed goes on with a call that was judged with no waiting, and so may yet lack its version or a turn.
func (g *Gate) proceed(c *Call, a *Answer) {
	switch g.charge(a, true); {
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
	g.finish(c, a)
	g.tallies.of(a).observe(g.clock.Now().Mono-a.arrived, 1)
}
