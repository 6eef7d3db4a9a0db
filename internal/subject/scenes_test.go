package subject

import "time"

// These moves are aimed at moments that random ones hardly ever reach. Each begins from a region at rest.

func (a *adversary) scene() {
	l := one(a, a.limits...)
	for _, g := range a.gates {
		g.listed, g.skew = true, 0
	}
	for len(a.gates) < 3 {
		a.join()
	}
	a.announce()
	a.work()
	a.now += 10 * time.Second
	a.work()
	a.now = a.now.Truncate(time.Minute) + 2*time.Minute
	if a.work(); a.owner(l.id) != nil {
		one(a, a.wobble, a.lastMoment, a.relay, a.slowDown, a.breakOff, a.missSeal, a.lagBehind, a.crashAmidCalls, a.raiseAfterCrash)(l, a.owner(l.id))
	}
}

// drainAll has a subject spend all that it can of every limit, at every gate.
func (a *adversary) drainAll(subject uint64) {
	for _, g := range a.gates {
		for _, l := range a.limits {
			a.drain(g, l, subject)
		}
	}
}

// goTo lets time pass with no hand-over.
func (a *adversary) goTo(t time.Duration) {
	a.now = max(a.now, t)
	for _, g := range a.gates {
		g.catchUp()
	}
}

// oust takes a gate out of the roster, and returns when its turns end.
func (a *adversary) oust(g *gate) time.Duration {
	g.listed = false
	a.announce()
	a.seal()
	a.goTo(a.now)
	return time.Duration(a.ledger.Deal().Latest().From) * time.Millisecond
}

// wobble steps a clock back over the edge of a window, and forward again.
func (a *adversary) wobble(_ *judged, g *gate) {
	for _, g.skew = range []time.Duration{0, -tolerance, 0} {
		a.drainAll(0)
	}
}

// lastMoment has a slow gate count until its turn ends and tell nobody. The others are fast, and are asked as each bucket gains a call.
func (a *adversary) lastMoment(_ *judged, old *gate) {
	for _, g := range a.gates {
		g.skew = tolerance
	}
	old.skew = -tolerance
	end := a.oust(old)
	for _, after := range []time.Duration{tolerance - time.Millisecond, 2*time.Second - tolerance, 10*time.Second - tolerance} {
		a.goTo(end + after)
		a.drainAll(0)
	}
}

// relay has counts come to a gate that has begun to hand over its own.
func (a *adversary) relay(l *judged, first *gate) {
	a.drainAll(0)
	a.goTo(a.oust(first))
	if second := a.owner(l.id); second != nil {
		end := a.oust(second)
		a.carryFrom(second, 100)
		a.carryFrom(first, 100)
		a.goTo(end)
		a.carryFrom(second, 100)
		a.drainAll(0)
	}
}

// slowDown lowers the rates of buckets whose rows have been copied. The heirs may be late to hear of that.
func (a *adversary) slowDown(_ *judged, old *gate) {
	end, late := a.oust(old), a.IntN(2) == 0
	if late {
		a.now = end - time.Millisecond
	}
	for subject, choice := range []int{1, 0} {
		for _, l := range a.limits {
			a.choose(l, choice%len(l.choices))
		}
		if old.catchUp(); !late || subject == 0 {
			a.goTo(a.now)
		}
		a.drainAll(uint64(subject))
		a.carryFrom(old, 100)
	}
	if a.now = end; !late {
		a.goTo(end)
	}
	a.carryFrom(old, 100)
	a.goTo(end + 6*time.Second)
	a.drainAll(1)
}

// breakOff lets through only the first parcel of a large hand-over that is late.
func (a *adversary) breakOff(l *judged, old *gate) {
	for range parcelRows {
		old.charge(item(l.id, a.Uint64()))
	}
	drain := func() {
		for subject := range uint64(subjects) {
			a.drainAll(subject)
		}
	}
	drain()
	a.goTo(a.oust(old))
	a.carryFrom(old, 2)
	drain()
}

// missSeal has a gate hear that it is to leave, and not when.
func (a *adversary) missSeal(_ *judged, old *gate) {
	old.listed = false
	a.announce()
	a.goTo(a.now + 4*time.Second)
	a.seal()
	for _, g := range a.gates {
		if g != old {
			g.catchUp()
		}
	}
	a.drainAll(0)
}

// lagBehind makes a limit long after a gate's turn has ended, by every clock but its own.
func (a *adversary) lagBehind(l *judged, old *gate) {
	if a.wildClocks {
		a.goTo(a.oust(old) + 5*time.Second)
		old.skew = -6 * time.Second
		a.addLimit(l.choices...)
		a.goTo(a.now)
		a.drainAll(0)
	}
}

// crash kills a gate that has been drained as its turn ends.
func (a *adversary) crash(old *gate) {
	a.goTo(a.oust(old) - time.Millisecond)
	a.drainAll(0)
	old.kill()
}

// crashAmidCalls has a subject take each call that the fear lets through.
func (a *adversary) crashAmidCalls(_ *judged, old *gate) {
	a.crash(old)
	for range 5 {
		a.goTo(a.now + 11*time.Second)
		a.drainAll(0)
	}
}

// raiseAfterCrash raises the rates of buckets that are still in doubt.
func (a *adversary) raiseAfterCrash(_ *judged, old *gate) {
	a.crash(old)
	a.goTo(a.now + 15*time.Second)
	for _, l := range a.limits {
		a.choose(l, 1%len(l.choices))
	}
	a.goTo(a.now)
	a.drainAll(0)
}
