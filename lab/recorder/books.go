package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
)

// This file judges random histories. It keeps a book for each count that a tenant's limits have had, and enters each call in
// the books of the limits that were in force at the call's version.

const (
	edge          = 25e3       // a call this near to a window's edge may be charged to both sides
	loweringGrace = 5 * second // until a lowered limit holds in the open window
)

// definition is a limit, as ListLimits gives it.
type definition struct {
	Name                                string
	Limit, Burst                        int64     `json:",string,omitempty"`
	WindowSeconds, Cost, WaitMs         int64     `json:",omitempty"`
	Key, Method, PathPrefix, Path, Per  string    `json:",omitempty"`
	Scope, Meter                        string    `json:",omitempty"`
	Methods                             []string  `json:",omitempty"`
	Shadow, CalendarMonth, CostFromCall bool      `json:",omitempty"`
	HoldSeconds                         int64     `json:",omitempty"`
	FreeOn                              []string  `json:",omitempty"`
	Forever, CostFromAnswer, Open       bool      `json:",omitempty"`
	Envoy                               *struct{} `json:",omitempty"` // such a limit meets no key's calls
}

// A count outlives every edit that keeps these.
type count struct {
	name, per            string
	length               int64
	bucket, global, open bool
}

func (t definition) count() count {
	if t.Forever {
		t.WindowSeconds = forever
	}
	return count{t.Name, t.Per, cmp.Or(t.WindowSeconds, month), t.Burst > 0, t.isGlobal(), t.Open}
}

func (t definition) isGlobal() bool { return t.Scope == "global" }

func (n count) kind() string {
	switch {
	case n.global:
		return " (for each subject, over all regions)"
	case n.per != "":
		return " (for each subject)"
	case n.length == forever:
		return " (a balance)"
	case n.length <= 10:
		return " (up to 10 s)"
	case n.length < 3600:
		return " (under an hour)"
	}
	return " (an hour or more)"
}

// lead is how long before a window begins that a lowering must have been acknowledged, to hold for all of it.
func (n count) lead() int64 {
	if n.length == 1 && n.per == "" {
		return 3 * second
	}
	return 2 * second
}

// lasts reports whether a limit is a window that is long enough for every unit to reach its caller.
func (t definition) lasts() bool { return t.Burst == 0 && !t.Open && t.count().length > 10 }

func (t definition) namedIn(e *Event) bool { _, named := e.Named[t.Name]; return named }

// mayMatch leaves out the key, since any other key may have replaced it. Every path that is drawn for a limit covers /a/b alone.
func (t definition) mayMatch(e *Event) bool {
	method := e.Values["method"]
	byMethod := cmp.Or(t.Method, method) == method && (t.Methods == nil || slices.Contains(t.Methods, method))
	return t.Envoy == nil && byMethod && (t.Path+t.PathPrefix == "" || e.Path == "/a/b")
}

func (t definition) matches(e *Event) bool {
	return t.mayMatch(e) && (t.Key == "" || t.Key == keyID(e.Key))
}

func (t definition) costOf(e *Event) int64 {
	if own := t.said(e); own > 0 {
		return own
	}
	return max(1, t.Cost)
}

func (t definition) subjectOf(e *Event) string {
	if t.Per == "" && !t.Open {
		return ""
	}
	where := regionOf(e.Node)
	if t.isGlobal() {
		where = "all"
	}
	return where + " " + map[string]string{"key": e.Key, "ip": e.Values["ip"], "attr:t": e.Values["tag"]}[t.Per]
}

// editions are a history's saved edits, in order. Each has the limits that held from its version on.
type editions []*Event

// at returns the index of the one that holds at a version, or -1.
func (all editions) at(version uint64) int {
	return sort.Search(len(all), func(i int) bool { return all[i].Version > version }) - 1
}

// between returns the limits of those that had been sent by one time, and whose successors were not acknowledged by another.
func (all editions) between(from, to int64) (limits []definition) {
	for i, e := range all {
		if e.Sent <= to && (i+1 == len(all) || all[i+1].Got >= from) {
			limits = append(limits, e.Limits...)
		}
	}
	return limits
}

// binding returns the terms of a count that may have bound it between two times. Putting it back is an edit of those that it last had,
// so they are included if that was in the span.
func (all editions) binding(c count, from, to int64) []definition {
	isIt := func(t definition) bool { return t.count() == c }
	terms := slices.DeleteFunc(all.between(from, to), func(t definition) bool { return !isIt(t) })
	for i, e := range all {
		if i == 0 || e.Sent > to || e.Got < from || slices.ContainsFunc(all[i-1].Limits, isIt) || !slices.ContainsFunc(e.Limits, isIt) {
			continue
		}
		for _, earlier := range slices.Backward(all[:i]) {
			if at := slices.IndexFunc(earlier.Limits, isIt); at >= 0 {
				if last, now := earlier.Limits[at], e.Limits[slices.IndexFunc(e.Limits, isIt)]; last.Limit != now.Limit || last.Burst != now.Burst {
					terms = append(terms, last)
				}
				break
			}
		}
	}
	return terms
}

// An entry is one call in one book.
type entry struct {
	*Event
	terms   definition
	edition int
	units   int64
}

// A book has the calls of one count, and for a limit with `per` of one subject in one region.
type book struct {
	count
	editions editions
	calls    []entry // all that may match it
	allowed  []entry // surely charged
	unsure   []entry // perhaps charged
	denied   []entry // they would have been charged, had the policy allowed them
	reached  []entry // told limit_reached
}

func (b *book) termsBetween(from, to int64) []definition {
	return slices.DeleteFunc(b.editions.between(from, to), func(t definition) bool { return t.count() != b.count })
}

// window returns the start of the window that a call was surely decided in, if that is known.
func (b *book) window(e entry) (start int64, known bool) {
	if named := e.Named[b.name].Start; named != 0 {
		return named * second, true
	}
	start, span := windowAt(b.length, e.Sent-edge)
	return start, e.Got+edge < start+span
}

// story lists what a history had made of the count by the time of a call.
func (b *book) story(until entry) (text string) {
	last := ""
	for _, e := range b.editions {
		its := slices.DeleteFunc(slices.Clone(e.Limits), func(t definition) bool { return t.count() != b.count })
		if now := asJSON(its); e.Sent <= until.Got && now != last {
			text, last = text+fmt.Sprint("\n        ", clock(e.Got), " version ", e.Version, " ", now), now
		}
	}
	return text
}

func (c *checker) judgeHistories() {
	calls := group(c.by["history-call"], func(e *Event) string { return tenantOf(e.Key) })
	quotas := group(c.by["account-quota"], func(e *Event) string { return e.Key })
	c.losses = c.findLosses()
	c.judgeDrains()
	for tenant, edits := range group(c.by["history-edit"], func(e *Event) string { return e.Key }) {
		saved := editions(where(edits, func(e *Event) bool { return e.Status == 200 }))
		for _, e := range edits {
			c.test("D5 D7 an edit is saved, or rejected for a fault of its own", e.Status < 500 || e.Status == 503, 0, "", e)
		}
		for i, e := range saved {
			if i >= 2 && e.Min == saved[i-1].Version {
				c.test("D19 an undo of the last edit brings back the limits before it", asJSON(withoutGrants(e.Limits)) == asJSON(withoutGrants(saved[i-2].Limits)), 0, "", saved[i-2], saved[i-1], e)
			}
		}
		c.judgeSameAnswers(saved, calls[tenant])
		for _, b := range keepBooks(saved, calls[tenant]) {
			if b.open {
				c.judgeOpenCalls(b)
				continue
			}
			if c.judgeShutOut(b); b.bucket {
				c.judgeEmptyBuckets(b)
				c.judgeSpans(b)
				continue
			}
			c.judgeAllows(b)
			c.judgeReached(b)
			c.judgeFinality(b)
			if b.name == "api" {
				c.judgeQuota(b, quotas[tenant])
			}
		}
	}
}

func (c *checker) judgeSameAnswers(saved editions, calls []*Event) {
	denial := func(e *Event) string { return map[bool]string{true: e.Reason}[e.Status != 429] }
	first := map[string]*Event{}
	for _, e := range calls {
		i := saved.at(e.Version)
		if i < 0 || e.Status >= 500 {
			continue
		}
		same := fmt.Sprint(i, e.Key, e.Path, e.Values["method"])
		first[same] = cmp.Or(first[same], e)
		c.test("B13 D37 every gate and listener gives a call the same answer under the same policy", denial(e) == denial(first[same]), 0, "", first[same], e)
		if i+1 < len(saved) {
			c.test("B4 D12 no decision lacks an edit of its tenant that was acknowledged 2 s before", e.Sent < saved[i+1].Got+2*second, 0, "", saved[i+1], e)
		}
		if e.Status != 200 {
			continue
		}
		right, named := true, 0
		for _, t := range saved[i].Limits {
			if t.namedIn(e) {
				named++
				right = right && !t.Shadow && t.mayMatch(e) && (t.Burst > 0 || e.Named[t.Name].Limit == t.Limit || t.Forever && saved[i+1:].showBalance(t.Name, e))
			} else {
				right = right && (t.Shadow || !t.matches(e))
			}
		}
		c.test("D18 D31 an allow names just the enforced limits that match it at its version", right && named == len(e.Named), 0, "", saved[i], e)
	}
}

func keepBooks(saved editions, calls []*Event) []*book {
	type title struct {
		count
		subject string
	}
	books := map[title]*book{}
	for _, e := range calls {
		var limits []definition
		i := saved.at(e.Version)
		if undecided := e.Version == 0 && e.Reason != "unsent"; undecided {
			limits = saved.between(e.Sent-2*second, e.Got)
			slices.SortFunc(limits, func(a, b definition) int { return cmp.Compare(b.costOf(e), a.costOf(e)) })
		} else if i >= 0 {
			limits = saved[i].Limits
		}
		var entered []*book
		for _, t := range limits {
			name := title{t.count(), t.subjectOf(e)}
			if books[name] == nil {
				books[name] = &book{count: t.count(), editions: saved}
			}
			b, line := books[name], entry{e, t, i, t.costOf(e)}
			if !t.mayMatch(e) || slices.Contains(entered, b) {
				continue
			}
			b.calls = append(b.calls, line)
			if e.Who == bySPOE && e.Got-e.Sent > second { // HAProxy gives up on a silent gate, and asks again by HTTP
				b.unsure = append(b.unsure, line)
			}
			switch entered = append(entered, b); {
			case e.Status == 200 && (t.namedIn(e) || t.matches(e)):
				b.allowed = append(b.allowed, line)
			case e.Status == 200 && t.Shadow, e.Status == 0, e.Status >= 500:
				b.unsure = append(b.unsure, line)
			case e.Status == 401, e.Status == 403:
				b.denied = append(b.denied, line)
			case e.Reason == "limit_reached" && t.namedIn(e) && len(e.Named) == 1:
				b.reached = append(b.reached, line)
			}
		}
	}
	return slices.Collect(maps.Values(books))
}

// judgeAllows sorts a window's enforced allows into sets that have one edition and one bound. Whichever of a set was decided last
// came after the rest of it, and after every allow that had been answered when the last of the set was sent.
func (c *checker) judgeAllows(b *book) {
	type set struct {
		start, bound int64
		edition      int
	}
	sets, last := make([]set, len(b.allowed)), map[set]entry{}
	for i, e := range b.allowed {
		start, known := b.window(e)
		if !known {
			continue
		}
		if sets[i] = (set{start, e.terms.Limit, e.edition}); e.terms.Shadow {
			continue
		}
		for _, t := range b.editions[:e.edition+1].binding(b.count, max(e.Sent-loweringGrace, start-b.lead()), e.Got) {
			if !t.Shadow {
				sets[i].bound = max(sets[i].bound, t.Limit)
			}
		}
		last[sets[i]] = e
	}
	for s, e := range last {
		var spent, inShadow int64
		for i, other := range b.allowed {
			if before := sets[i].start == s.start && other.edition <= s.edition && other.Got <= e.Sent; sets[i] == s || before {
				if spent += other.units; other.terms.Shadow {
					inShadow += other.units
				}
			}
		}
		note := fmt.Sprint(spent, " of ", s.bound, " were spent, ", inShadow, " of them in a shadow", b.story(e), c.faultsNear(b.editions[0].Sent, e.Got))
		excess := spent - s.bound
		c.test("B5 D15 D22 D23 at each allow its window fits the limit, and a lowering holds from 5 s"+b.kind(), excess <= inShadow, float64(excess-inShadow), note, e.Event)
	}
}

// mostSpent returns the most that some calls can have spent of a window by some time.
func (b *book) mostSpent(calls []entry, start, by int64) (units int64) {
	for _, e := range calls {
		if e.Sent <= by && (e.Got+2*edge >= start || e.Status == 0) {
			units += e.units
		}
	}
	return units
}

// judgeReached checks that every unit was spent once, before a client was told that none is left.
func (c *checker) judgeReached(b *book) {
	// A gate charges at the terms that it has, which may be newer or older than those of the gate that asks it.
	charged := slices.Concat(b.allowed, b.unsure)
	for i, e := range charged {
		for _, t := range b.termsBetween(e.Sent-2*second, e.Got) {
			charged[i].units = max(charged[i].units, t.costOf(e.Event))
		}
	}
	type occasion struct {
		start, units int64
		edition      int
	}
	judged := map[occasion]bool{} // only the first answer can be the earliest
	slices.SortFunc(b.reached, func(x, y entry) int { return cmp.Compare(x.Got, y.Got) })
	for _, e := range b.reached {
		start, span := windowAt(b.length, e.Sent-2*edge)
		o := occasion{start, e.units, e.edition}
		if judged[o] || e.Got+2*edge >= start+span || !e.terms.lasts() && b.per == "" {
			continue
		}
		room := e.terms.Limit - e.units
		for _, t := range b.termsBetween(e.Sent, e.Got) {
			room = min(room, t.Limit-t.costOf(e.Event))
		}
		judged[o] = room == e.terms.Limit-e.units
		most := b.mostSpent(charged, start, e.Got)
		name := "D18 D19 D25 D26 limit_reached comes only when every unit has been spent once" + b.kind()
		note := fmt.Sprint("at most ", most, " of ", e.terms.Limit, " were spent, and denied calls came to ", b.mostSpent(b.denied, start, e.Got), b.story(e),
			c.faultsNear(max(start, b.editions[0].Sent), e.Got))
		losses := c.lossesOf(b, e, start, e.Got)
		if len(losses) == 0 {
			c.test(name, most > room, float64(room-most), note, e.Event)
			kept := b.mostSpent(slices.DeleteFunc(slices.Clone(charged), func(other entry) bool { return !c.mayStayCharged(other, e.Got) }), start, e.Got)
			c.test("D18 a call that gets 503 is refunded, with no crash"+b.kind(), kept > room || most <= room, float64(room-kept), fmt.Sprint(most-kept, " units got 503, and ", note), e.Event)
		} else if lost, stated := b.mostLost(losses, e); stated {
			c.test("B7 D27 a lost gate or bank forfeits no more than is stated"+b.kind(), most+lost > room, float64(room-most-lost), fmt.Sprint(lost, " may be lost, and ", note), e.Event)
		}
	}
}

// judgeSpans holds a bucket's enforced allows to the highest burst and rate that it had, in each span that begins after a pause.
func (c *checker) judgeSpans(b *book) {
	allows := slices.DeleteFunc(b.allowed, func(e entry) bool { return e.terms.Shadow })
	byAnswer := slices.SortedFunc(slices.Values(allows), func(x, y entry) int { return cmp.Compare(x.Got, y.Got) })
	for i, first := range allows {
		if i > 0 && first.Sent < allows[i-1].Sent+100e3 {
			continue
		}
		excess, worst := b.excessFrom(first, byAnswer)
		c.test("D16 D21 in any span a bucket allows at most its burst and its refill"+b.kind(),
			excess == 0, float64(excess), fmt.Sprint(excess, " units too many", b.story(worst)), first.Event, worst.Event)
	}
}

// excessFrom returns the most by which the allows from one on passed the bucket's bound, and the allow at which they did.
func (b *book) excessFrom(first entry, byAnswer []entry) (excess int64, worst entry) {
	var spent int64
	worst = first
	for _, e := range byAnswer {
		if e.Sent < first.Sent {
			continue
		}
		burst, rate, span := e.terms.Burst, e.terms.Limit, e.Got-first.Sent+2*edge
		had := b.editions.binding(b.count, first.Sent-loweringGrace, e.Got)
		for _, t := range had {
			burst, rate = max(burst, t.Burst), max(rate, t.Limit)
		}
		if len(had) > 1 {
			span += 2 * second
		}
		spent += e.units
		if over := spent - burst - rate*span/(b.length*second); over > excess {
			excess, worst = over, e
		}
	}
	return excess, worst
}

func asJSON(value any) string {
	text, err := json.Marshal(value)
	must(err)
	return string(text)
}
