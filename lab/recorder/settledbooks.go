package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// This file holds the record of settlements.go to docs/settlement.md, credits.md and subjects.md.

const never = math.MaxInt64 / 2

// An ending is what a record says of one call's settlement. Its tries all give the same outcome, until one has had its 204.
type ending struct {
	tries       []*Event
	sent, acked int64 // of the first try, and the first 204; either may be never
}

func endingOf(tries []*Event) ending {
	end := ending{tries, never, never}
	for _, e := range tries {
		if e.Reason != "unsent" {
			end.sent = min(end.sent, e.Sent)
		}
		if e.Status == 204 {
			end.acked = min(end.acked, e.Got)
		}
	}
	return end
}

// A holding is one call's charge to one limit, by the terms of its version. A call that was not decided has the dearest that it may have met.
type holding struct {
	*Event
	ending
	terms definition
}

func (h holding) held() int64 { return max(h.terms.Cost, 1) }

// real returns what its settlement says that the call has cost.
func (h holding) real() int64 {
	switch {
	case h.sent == never:
	case h.terms.FreeOn != nil && h.tries[0].Limit == failedStatus:
		return 0
	case h.terms.CostFromAnswer:
		return h.tries[0].Cost
	}
	return h.held()
}

// The hold ends between these two times.
func (h holding) lastsUntil() int64 { return h.Sent + h.terms.HoldSeconds*second - 2*edge }
func (h holding) endsBy() int64     { return h.Got + h.terms.HoldSeconds*second + 100e3 + 4*edge }

// mostBack returns the most that can have come back by some time.
func (h holding) mostBack(by int64) int64 {
	if h.sent > min(by, h.endsBy()) {
		return 0
	}
	return max(h.held()-h.real(), 0)
}

func (t definition) isParents() bool { return strings.HasPrefix(t.Name, parentPrefix) }

// isLong is true of a limit that has one window in a whole run, but at midnight.
func (t definition) isLong() bool { return t.lasts() && t.count().length >= 86400 }

func ownerOf(child string, t definition) (tenant, name string) {
	if name, ok := strings.CutPrefix(t.Name, parentPrefix); ok {
		return child + "-parent", name
	}
	return child, t.Name
}

// A heldBook has the calls that one count of one limit has met, in order of sending.
type heldBook struct {
	edits []*Event
	calls []holding
}

func (b *heldBook) terms() definition { return b.calls[0].terms }

func (b *heldBook) kind() string {
	if t := b.terms(); t.Burst > 0 && t.Per == "" {
		return " (a bucket)"
	}
	return b.terms().count().kind()
}

// highest returns the highest limit and burst that had been sent by some time, and whether there had been any edit.
func (b *heldBook) highest(by int64) (limit, burst int64, isEdited bool) {
	for _, e := range b.edits {
		for _, t := range e.Limits {
			if e.Sent <= by && t.Name == b.terms().Name {
				isEdited = isEdited || limit > 0 && t.Limit != limit
				limit, burst = max(limit, t.Limit), max(burst, t.Burst)
			}
		}
	}
	return limit, burst, isEdited
}

func (b *heldBook) allows() []holding {
	return slices.DeleteFunc(slices.Clone(b.calls), func(h holding) bool { return h.Status != 200 })
}

// windowOf returns the start of the window that an allow has named.
func (h holding) windowOf() int64 {
	if strings.HasSuffix(tenantOf(h.Key), "-parent") {
		return h.Named[strings.TrimPrefix(h.terms.Name, parentPrefix)].Start
	}
	return h.Named[h.terms.Name].Start
}

func (c *checker) judgeSettlements() {
	family := func(e *Event) string { return strings.TrimSuffix(tenantOf(e.Key), "-parent") }
	tries, calls := group(c.by["settlement"], func(e *Event) string { return e.Echo }), group(c.by["settler-call"], family)
	bills, drains := group(c.by["settler-bill"], func(e *Event) string { return e.Key }), group(c.by["settler-drained"], family)
	for tenant, edits := range group(c.by["settler-edit"], family) {
		books, billed, causes := map[string]*heldBook{}, map[string][]holding{}, map[*Event][]*heldBook{}
		for _, e := range calls[tenant] {
			h := holding{Event: e, ending: endingOf(c.withProxiesResults(tries[e.Echo]))}
			if e.Reason == "unsent" || e.Status == 401 {
				continue
			}
			onBill := h
			for _, h.terms = range limitsMet(edits, e) {
				name := h.terms.Name + " " + h.terms.subjectOf(e)
				books[name] = cmp.Or(books[name], &heldBook{edits: edits})
				books[name].calls, causes[e] = append(books[name].calls, h), append(causes[e], books[name])
				if h.terms.FreeOn != nil || h.terms.CostFromAnswer && h.held() > onBill.held() { // the highest estimate is billed
					onBill = h
				}
			}
			billed[tenantOf(e.Key)] = append(billed[tenantOf(e.Key)], onBill)
			c.judgeTries(h)
		}
		for _, b := range books {
			c.judgeHeldBook(b)
		}
		for _, e := range where(calls[tenant], func(e *Event) bool { return e.Reason == "limit_reached" }) {
			c.judgeHeldRefusal(e, causes[e])
		}
		for _, e := range drains[tenant] {
			c.judgeHeldDrain(e, calls[tenant], causes)
		}
		for name, all := range billed {
			c.judgeSettledBill(all, edits[0].Limits[0].Meter, append(bills[name], new(Event))[0])
		}
	}
}

// limitsMet returns those of a call's version, or the dearest terms that an undecided call may have had.
func limitsMet(edits []*Event, e *Event) (met []definition) {
	for _, edit := range edits {
		if decided(e) && edit.Version <= e.Version {
			met = slices.Clone(edit.Limits)
		}
		for _, t := range edit.Limits {
			if decided(e) || edit.Sent > e.Got+10*second {
				break
			} else if i := slices.IndexFunc(met, func(m definition) bool { return m.Name == t.Name }); i < 0 {
				met = append(met, t)
			} else {
				met[i].Cost, met[i].HoldSeconds = max(met[i].Cost, t.Cost), max(met[i].HoldSeconds, t.HoldSeconds)
			}
		}
	}
	isParents := strings.HasSuffix(tenantOf(e.Key), "-parent")
	return slices.DeleteFunc(met, func(t definition) bool { return isParents && !t.isParents() })
}

// lost returns the faults of at least some cost between two times, in one region or in any.
func (c *checker) lost(least cost, region string, from, to int64) []loss {
	return slices.DeleteFunc(slices.Clone(c.losses), func(l loss) bool {
		return l.cost < least || region != "" && l.region != region || l.Sent > to || l.Got < from
	})
}

func (c *checker) judgeTries(h holding) {
	for _, e := range h.tries {
		if decided(e) && e.Who != byProxy {
			isForgotten := e.Status == 410 && len(c.lostLines(regionOf(h.Node), h.Sent, e.Got)) > 0
			c.test("a genuine ticket gets 204, unless its region has since lost its bank and every backup", e.Status == 204 || isForgotten, 0, c.faultsNear(h.Sent, e.Got), h.Event, e)
		}
	}
}

// lostLines returns the faults that may have taken a bank with all of its backups.
func (c *checker) lostLines(region string, from, to int64) []loss {
	return c.lost(costsARegion, region, from, to)
}

func (c *checker) judgeHeldBook(b *heldBook) {
	switch t := b.terms(); {
	case t.Open:
		c.judgePlaces(b)
	case t.Burst > 0:
		c.judgeHeldSpans(b)
	default:
		c.judgeHeldWindows(b)
	}
}

func (c *checker) judgeHeldWindows(b *heldBook) {
	allows := b.allows()
	for _, e := range allows {
		var net, owed int64
		for _, h := range allows {
			if h.Got > e.Got || h.windowOf() != e.windowOf() {
				continue
			}
			net += h.held() - h.mostBack(e.Got)
			if h.real() > h.held() && c.isCollected(h, e) {
				owed += h.real() - h.held()
			}
		}
		limit, _, _ := b.highest(e.Got)
		note := fmt.Sprint(asJSON(e.terms), ": ", net, " were held and ", owed, " owed, of ", limit, c.faultsNear(b.edits[0].Sent, e.Got))
		c.test("B5 the units held at each allow, less refunds, fit the limit"+b.kind(), net <= limit, float64(net-limit), note, e.Event)
		if owed > 0 && e.terms.isLong() {
			c.test("an excess counts, and refuses later calls"+b.kind(), net+owed <= limit, float64(net+owed-limit), note, e.Event)
		}
	}
}

// isCollected reports whether every region must have known of an excess when it allowed a later call.
func (c *checker) isCollected(h, later holding) bool {
	const soon = 3 * second
	if h.acked+soon > later.Sent || len(c.lostLines(regionOf(h.Node), h.Sent, later.Got)) > 0 {
		return false
	}
	return !slices.ContainsFunc(c.by["bank-round"], func(round *Event) bool {
		return round.Reason != "nothing" && round.Sent <= later.Got && round.Got >= max(h.sent, later.Sent-debtsPaidIn.Microseconds())
	})
}

func (c *checker) judgeHeldSpans(b *heldBook) {
	allows := b.allows()
	for _, last := range allows {
		limit, burst, isEdited := b.highest(last.Got)
		worst, margin := math.Inf(-1), 2*edge+map[bool]int64{true: 2 * second}[isEdited]
		for _, first := range allows {
			var net int64
			for _, h := range allows {
				if h.Sent >= first.Sent && h.Got <= last.Got {
					net += h.held()
				}
				if h.acked >= first.Sent {
					net -= h.mostBack(last.Got)
				}
			}
			if first.Sent <= last.Sent {
				worst = max(worst, float64(net-burst)-float64((last.Got-first.Sent+margin)*limit)/float64(last.terms.WindowSeconds*second))
			}
		}
		c.test("B5 a bucket holds no more in a span than its burst, its refill and its refunds"+b.kind(), worst <= 0, worst,
			fmt.Sprint(asJSON(last.terms), ": over by ", worst, c.faultsNear(b.edits[0].Sent, last.Got)), last.Event)
	}
}

func (c *checker) judgePlaces(b *heldBook) {
	for _, e := range b.calls {
		var surely, perhaps, limit int64
		for _, h := range b.calls {
			if h.Status == 200 && h.Got <= e.Got && e.Got < min(h.sent, h.lastsUntil()) {
				surely, limit = surely+1, max(limit, h.terms.Limit)
			}
			ends := min(h.acked, h.endsBy())
			if h.Status == 0 { // a paused gate decides it when it wakes
				ends += 10 * second
			}
			if h.Status != 429 && h.Sent <= e.Got && e.Sent <= ends {
				perhaps++
			}
		}
		note := fmt.Sprint(asJSON(e.terms), ": from ", surely, " to ", perhaps, " were open", c.faultsNear(e.Sent-15*second, e.Got))
		if e.Status == 200 {
			c.test("a region never has more calls open than their limit", surely <= limit, float64(surely-limit), note, e.Event)
		} else if e.Reason == "too_many_open" && len(c.lostLines(regionOf(e.Node), e.Sent-13*second, e.Got)) == 0 {
			c.test("too_many_open comes only when every place may be taken", perhaps >= e.terms.Limit, float64(e.terms.Limit-perhaps), note, e.Event)
		}
	}
}

// judgeHeldRefusal demands that some limit of a call had no room, once every refund that was confirmed within its hold is taken off.
// So it also finds a charge that stayed with one limit when another refused, and an excess that was counted twice.
func (c *checker) judgeHeldRefusal(e *Event, books []*heldBook) {
	least, note, kind := int64(never), "", ""
	for _, b := range books {
		own := b.calls[slices.IndexFunc(b.calls, func(h holding) bool { return h.Event == e })]
		if own.terms.Open {
			continue
		}
		forfeited, isStated := c.mostForfeitedOf(b, own)
		isEditing := slices.ContainsFunc(b.edits[1:], func(edit *Event) bool { return edit.Sent <= e.Got && edit.Got+loweringGrace >= e.Sent })
		if !own.terms.isLong() || !isStated || isEditing || b.edits[0].Sent/(86400*second) != e.Got/(86400*second) {
			return
		}
		var spent int64
		for _, h := range b.calls {
			if h.Sent > e.Got || h.Status == 429 {
				continue
			} else if spent += max(h.held(), h.real()); h.acked < min(e.Sent, h.lastsUntil()) {
				spent -= max(h.held()-h.real(), 0)
			}
		}
		if room := own.terms.Limit - spent - forfeited - own.held(); room < least {
			least, kind, note = room, b.kind(), fmt.Sprint(asJSON(own.terms), ": at most ", spent, " were spent, and ", forfeited, " forfeited", c.faultsNear(b.edits[0].Sent, e.Got))
		}
	}
	c.test("B7 limit_reached comes only when refunds leave no room, and refused calls have paid nothing"+kind, least < 0, float64(least), note, e)
}

// judgeHeldDrain lets share_empty last only where a subject may have lost units, which is never said to be limit_reached. No more may be missing than that.
func (c *checker) judgeHeldDrain(end *Event, calls []*Event, causes map[*Event][]*heldBook) {
	e := calls[slices.IndexFunc(calls, func(e *Event) bool { return e.Echo == end.Echo })]
	mayHaveLost := slices.ContainsFunc(causes[e], func(b *heldBook) bool {
		t := b.terms()
		if t.isGlobal() {
			return len(c.lostLines("", b.edits[0].Sent, e.Got)) > 0
		}
		return t.Per != "" && !t.Open && len(c.lost(costsABank, regionOf(e.Node), b.edits[0].Sent, e.Got)) > 0
	})
	if c.test("B14 D25 D26 a client that retries gets its units or limit_reached within 25 s, after faults", !end.Failed || mayHaveLost, 0, c.faultsNear(0, e.Got), end); end.Failed {
		c.judgeHeldRefusal(e, causes[e])
	}
}

func (c *checker) mostForfeitedOf(b *heldBook, e holding) (units int64, isStated bool) {
	region := ""
	if e.terms.Per != "" && !e.terms.isGlobal() {
		region = regionOf(e.Node)
	}
	limit, _, _ := b.highest(e.Got)
	for _, l := range c.lost(costsAGate, region, b.edits[0].Sent, e.Got) {
		switch {
		case l.cost == costsARegion:
			return 0, false
		case e.terms.isGlobal(), e.terms.Per != "" && l.cost == costsAGate:
		case e.terms.Per != "":
			units += l.times * ((limit + 3) / 4)
		default:
			units += l.times * ((limit + 1999) / 2000)
			for _, h := range b.calls {
				if regionOf(h.Node) == l.region && h.Got >= l.Sent-10*second && h.Sent <= l.Sent+2*second {
					units += max(h.held(), h.real())
				}
			}
		}
	}
	return units, true
}

// mayBeUncounted reports whether the gate that was sent a call or a settlement crashed too soon to report it.
func (c *checker) mayBeUncounted(e *Event, until int64) bool {
	within := 2 * second
	for _, l := range c.lost(costsAGate, regionOf(e.Node), e.Sent, until+15*second) {
		if l.cost == costsARegion || l.Reason == "kill-bank+keeper" || l.Reason == "cut-and-kill" {
			within = 15 * second
		}
	}
	return c.struck(e.Node, e.Sent, until+within, "kill", "wipe", "restore")
}

// judgeSettledBill holds a tenant's bill to its calls, each at its real cost if it was settled, and at its estimate if it was not.
func (c *checker) judgeSettledBill(calls []holding, meter string, bill *Event) {
	var least, most, fewest, mostCalls int64
	for _, h := range calls {
		held := h.held()
		if !h.terms.CostFromAnswer {
			held = map[bool]int64{true: 1}[meter == ""]
		}
		if h.Status == 0 {
			most, mostCalls = most+max(held, 2*estimate, h.real()), mostCalls+1
		}
		if h.Status != 200 {
			continue
		}
		if most, mostCalls = most+held, mostCalls+1; !c.mayBeUncounted(h.Event, h.Got) {
			least, fewest = least+held, fewest+1
		}
		change := h.real() - h.held()
		isSure := h.acked != never && !slices.ContainsFunc(h.tries, func(try *Event) bool {
			return try.Sent <= h.acked && try.Reason != "unsent" && c.mayBeUncounted(try, max(try.Got, h.acked))
		})
		if isSure {
			least, most = least+change, most+change
		} else {
			least, most = least+min(change, 0), most+max(change, 0)
		}
	}
	units, kind := int64(bill.Bill[meter]), map[bool]string{true: " (to the unit)", false: " (but for crashes and lost answers)"}[least == most]
	if slices.ContainsFunc(calls, func(h holding) bool { return h.Who == byProxy }) {
		kind += " (by the gate's proxy)"
	}
	note := fmt.Sprint(tenantOf(calls[0].Key), " has ", bill.Left, " calls and ", units, " units; its clients saw ", fewest, " to ", mostCalls, " and ", least, " to ", most,
		c.faultsNear(calls[0].Sent, calls[0].Sent+2*settlerLife.Microseconds()))
	c.test("B7 a bill has each settlement once"+kind, least <= units && units <= most && fewest <= bill.Left && bill.Left <= mostCalls, float64(max(least-units, units-most)), note)
}
