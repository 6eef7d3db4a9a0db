package check

import (
	"cmp"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file decides the calls of Envoy's rate limit filter, which have a domain and descriptors in place of a key.
// That protocol counts each descriptor whatever becomes of the others, so each is paid for as a call of its own (pay.go).

// The faults of a RateCall that is a bad request.
var (
	ErrNoDomains  = errors.New("the rate limit service is off, since no domain has been imported: run tollgate ratelimit import")
	ErrNoOverride = errors.New("a descriptor has a limit of its own, and the domain has nothing to count that unit in")
)

// A RateCall is one call of ShouldRateLimit, with its answer. Reuse one.
type RateCall struct {
	// These, and the descriptors' entries, are read only by BeginRate.
	Domain []byte
	Hits   uint32 // for usage

	Descriptors []*Descriptor

	// Answer has the reason, which is Allowed, LimitReached, ShareEmpty or TenantSuspended if the call was decided.
	Answer Answer

	domain *policy.Domain
}

// A Descriptor is a part of a RateCall.
type Descriptor struct {
	Entries []descriptor.Entry
	Hits    uint64          // zero only asks whether anything remains
	OwnUnit descriptor.Unit // NoUnit unless it brings a limit of its own, which is then in Units

	// These are its status.
	Limit     *descriptor.Limit // nil if it has none, or that has been replaced
	Units     uint32
	Over      bool // never for a shadow
	Remaining uint32
	ResetIn   uint32 // seconds

	group     uint64 // in quota mode, it stands for the descriptor's backend and model; otherwise zero
	isRefused bool   // so its charge is now for the rest of the window
	reason    policy.Reason
	answer    Answer
}

// Counts reports whether the descriptor has a limit that counts it.
func (d *Descriptor) Counts() bool {
	return d.Limit != nil && (d.Limit.Envoy.Kind == descriptor.Counted || d.Limit.Envoy.Kind == descriptor.Override)
}

// BeginRate is Check for a RateCall that has waited so long for its turn. If it returns false, the caller must go on to WaitRates or ForgoRate.
func (k *Checker) BeginRate(c *RateCall, queued time.Duration) (done bool) {
	a := &c.Answer
	a.Tenant, a.Cost = "", c.Hits
	hasAny := k.findDomain(c, c.Domain)
	switch a.arrived = a.At.Mono - queued; {
	case a.Reason == policy.Stale:
	case !hasAny:
		a.Overrule(policy.BadRequest, ErrNoDomains)
	case !c.match():
		a.Overrule(policy.BadRequest, ErrNoOverride)
	}
	if a.Reason == policy.Allowed && c.domain != nil && c.domain.Suspended {
		a.Reason = policy.TenantSuspended
	}
	for _, d := range c.Descriptors {
		d.answer.state, d.reason, d.isRefused, d.Over, d.Remaining = ready, policy.Allowed, false, a.Reason == policy.TenantSuspended, 0
		if a.Reason == policy.Allowed && d.Counts() {
			k.chargeDescriptor(c, d)
		}
	}
	return k.finishRate(c)
}

// findDomain sets a call's reason by the lease, in the order of decide. It reports whether there is any domain.
func (k *Checker) findDomain(c *RateCall, name []byte) (hasAny bool) {
	for a := &c.Answer; ; {
		view := k.view.Load()
		domain, hasAny, ok := view.Policy.Domain(name)
		if a.At = k.clock.Now(); ok && a.At.Mono < view.Until {
			if c.domain, a.Reason, a.leasedUntil, a.meter = domain, policy.Allowed, view.Until, view.Meter; domain != nil {
				a.Tenant, a.TenantNumber = domain.Tenant, domain.TenantNumber
			}
			return hasAny
		} else if k.view.Load() == view {
			a.Overrule(policy.Stale, nil)
			return false
		}
	}
}

// match finds each descriptor's limit. It fails if the domain cannot count one that brings its own.
func (c *RateCall) match() (ok bool) {
	var room [8]string
	replaced := room[:0]
	for _, d := range c.Descriptors {
		if d.Limit, d.group = nil, 0; c.domain == nil {
			continue
		}
		if d.Limit = c.domain.Find(d.Entries); d.Limit != nil && d.Limit.Envoy.QuotaMode {
			d.group = groupOf(d.Entries)
		}
		if d.OwnUnit != descriptor.NoUnit {
			if d.Limit = c.domain.Override(d.OwnUnit); d.Limit == nil {
				return false
			}
		} else if d.Limit != nil {
			d.Units, replaced = uint32(d.Limit.Limit.Limit), append(replaced, d.Limit.Envoy.Replaces...)
		}
	}
	for _, d := range c.Descriptors {
		if len(replaced) > 0 && d.Counts() && slices.Contains(replaced, d.Limit.Envoy.Name) {
			d.Limit = nil
		}
	}
	return true
}

var groupSeed = maphash.MakeSeed()

// groupOf returns a number for a descriptor's backend and model, or for all of it if it names neither. It is never zero.
func groupOf(entries []descriptor.Entry) uint64 {
	var backend, model, all uint64
	for _, e := range entries {
		value := maphash.Bytes(groupSeed, e.Value)
		all = maphash.Comparable(groupSeed, [3]uint64{all, maphash.Bytes(groupSeed, e.Key), value})
		switch {
		case len(e.Value) == 0:
		case string(e.Key) == "backend_name":
			backend = value
		case string(e.Key) == "model_name_override":
			model = value
		}
	}
	if backend|model != 0 {
		all = maphash.Comparable(groupSeed, [2]uint64{backend, model})
	}
	return all | 1
}

func (k *Checker) chargeDescriptor(c *RateCall, d *Descriptor) {
	l, a, p := d.Limit, &d.answer, &d.answer.charge
	if d.Units == 0 { // a ban needs no bank
		d.refuse(policy.LimitReached)
		return
	}
	a.At, a.arrived, a.Reason = c.Answer.At, c.Answer.arrived, policy.Allowed
	a.Limits = append(a.Limits[:0], policy.Limit{WaitMs: uint16(l.WaitMs)})
	p.Items = a.items[:1]
	p.Items[0] = bank.Item{Account: l.Account, Shadow: l.Shadow, Cost: int64(min(d.Hits, uint64(d.Units)+1)), Limit: int64(d.Units), Remaining: int64(d.Units)}
	if l.Per != "" {
		p.Items[0].PerSubject, p.Items[0].Subject = true, l.Subject(d.Entries)
		a.state = lacksReceipt // even in the bank's own gate, where one hop for a run of calls costs less than a try for each
		return
	}
	k.pay(a)
	k.readCharge(d)
}

func (d *Descriptor) refuse(reason policy.Reason) {
	if d.isRefused = true; !d.Limit.Shadow {
		d.Over, d.reason = true, reason
	}
}

// readCharge sets a descriptor's status, if its charge is ready.
//
// The protocol counts hits that it refuses, and callers that report a call's cost afterwards rely on that.
// So a descriptor that asks for more than remains is refused, and then takes what remains.
func (k *Checker) readCharge(d *Descriptor) {
	a, item := &d.answer, &d.answer.charge.Items[0]
	if a.state != ready {
		return
	}
	switch k.endHold(a); {
	case d.isRefused:
	case a.Reason == policy.QuotaUnavailable:
		d.reason = a.Reason
	case !item.Refused && (item.Cost > 0 || item.Remaining > 0):
		d.Remaining = uint32(min(item.Remaining, int64(d.Units)))
	case a.Reason == policy.ShareEmpty:
		d.refuse(a.Reason)
	default:
		if d.refuse(policy.LimitReached); 0 < item.Remaining && item.Remaining < item.Cost {
			item.Cost, a.Limits[0].WaitMs = item.Remaining, 0
			k.pay(a)
		}
	}
}

// finishRate accounts for a call and gives it its reason, unless one of its descriptors must wait.
func (k *Checker) finishRate(c *RateCall) (done bool) {
	a := &c.Answer
	if a.Reason == policy.Allowed {
		if slices.ContainsFunc(c.Descriptors, func(d *Descriptor) bool { return d.answer.state != ready }) {
			return false
		}
		a.Reason = c.reason()
	}
	for _, d := range c.Descriptors {
		k.endHold(&d.answer)
		if isDecided := a.Reason.Decision() != "retry" && a.Reason != policy.BadRequest; isDecided && d.Counts() {
			d.ResetIn = resetIn(d.Limit, a.At)
		}
	}
	if a.Tenant != "" {
		a.meter.Count(&a.Verdict, a.At.Wall)
	}
	k.tallies.count(a)
	k.tallies.of(a).observe(k.clock.Now().Mono-a.arrived, 1)
	return true
}

func resetIn(l *descriptor.Limit, now clock.Instant) (seconds uint32) {
	t := book.Time(time.Duration(now.Wall).Milliseconds())
	return uint32((book.SpecOf(l.Limit).Period.At(t).End - t + 999) / 1000)
}

// reason makes one of the descriptors' reasons. Those in quota mode refuse the call only if each of their groups has one that is over.
func (c *RateCall) reason() policy.Reason {
	reason, ofGroups, hasOpenGroup := policy.Allowed, policy.Allowed, false
	for _, d := range c.Descriptors {
		switch {
		case d.reason == policy.QuotaUnavailable:
			return d.reason
		case d.group == 0 || !d.Counts():
			reason = min(reason, d.reason)
		default:
			ofGroups = min(ofGroups, d.reason)
			hasOpenGroup = hasOpenGroup || !slices.ContainsFunc(c.Descriptors, func(other *Descriptor) bool { return other.group == d.group && other.Over })
		}
	}
	if hasOpenGroup {
		return reason
	}
	return min(reason, ofGroups)
}

// RefusesAlone reports whether the descriptor is over its limit, and is not in quota mode.
func (d *Descriptor) RefusesAlone() bool { return d.Over && d.group == 0 }

// ForgoRate is in place of WaitRates, for a front that has no room to keep the call.
func (k *Checker) ForgoRate(c *RateCall) {
	c.Answer.Reason = policy.Overloaded
	k.finishRate(c)
}

// WaitRates finishes calls that BeginRate could not, and sends their hops together. Each time that some are done, it passes
// their indexes to answer. No call waits longer than one of Wait would for its units.
func (k *Checker) WaitRates(calls []*RateCall, answer func(done []int)) {
	k.waiting.Add(int32(len(calls)))
	waiting, done := make([]int, len(calls)), make([]int, 0, len(calls))
	for i := range waiting {
		waiting[i] = i
	}
	var needs Needs
	hopped, woken := make(chan struct{}, 1), make(chan struct{}, 1)
	for len(waiting) > 0 {
		hops, wakeAt := false, time.Duration(0)
		for _, i := range waiting {
			for _, d := range calls[i].Descriptors {
				if a := &d.answer; a.state == lacksReceipt {
					needs.Add(a)
					hops = true
				} else if a.isHeld() {
					k.beginHold(a, woken)
					wakeAt = min(cmp.Or(wakeAt, a.hold.until), a.hold.until)
				}
			}
		}
		if hops {
			k.Borrow(&needs, func() { hopped <- struct{}{} })
			<-hopped
		} else {
			k.sleep(wakeAt, woken)
		}
		done = done[:0]
		waiting = slices.DeleteFunc(waiting, func(i int) bool {
			isDone := k.resumeRate(calls[i])
			if isDone {
				done = append(done, i)
			}
			return isDone
		})
		if k.waiting.Add(-int32(len(done))); len(done) > 0 {
			answer(done)
		}
	}
}

// resumeRate goes on with a call whose hops have their outcomes. Past its lease, it needs a new one under which its domain is the same.
func (k *Checker) resumeRate(c *RateCall) (done bool) {
	if c.Answer.At = k.clock.Now(); c.Answer.At.Mono >= c.Answer.leasedUntil {
		was := c.domain
		if k.findDomain(c, []byte(was.Tenant)); c.Answer.Reason == policy.Allowed && c.domain != was {
			c.Answer.Reason = policy.QuotaUnavailable
		}
	}
	for _, d := range c.Descriptors {
		a := &d.answer
		switch a.At = c.Answer.At; {
		case c.Answer.Reason != policy.Allowed:
			continue
		case a.state == lacksReceipt:
			k.answerOrHold(a)
		case a.isHeld() && k.holds.release(a, a.At.Mono):
			k.pay(a)
		default:
			continue
		}
		k.readCharge(d)
	}
	return k.finishRate(c)
}
