package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

const second = int64(1e6)

// A tally is one check: how often it could have failed, how often it did, and its worst failures.
type tally struct {
	cases int
	bad   []failure
}

type failure struct {
	size float64
	text string
}

// A write is one value of a register of the model, from a version on.
type write struct {
	version     uint64
	value       string
	sent, acked int64
}

type checker struct {
	by      map[string][]*Event // by kind, in order of sending
	tallies map[string]*tally
	model   map[string][]write
	acks    *frontier // of edits and sessions
	edits   *frontier
	losses  []loss
}

// test counts a case. Of the failures, those of the greatest size are shown.
func (c *checker) test(name string, holds bool, size float64, note string, evidence ...*Event) {
	if len(evidence) > 0 && c.upgrading(evidence[len(evidence)-1]) {
		name += " [before the upgrade was finished]"
	}
	t := cmp.Or(c.tallies[name], new(tally))
	c.tallies[name] = t
	if t.cases++; !holds {
		for _, e := range evidence {
			short := *e
			short.Bill, short.Values, short.Sent, short.Got = nil, nil, 0, 0
			text, _ := json.Marshal(short)
			note += fmt.Sprintf("\n        %s +%dms %s", clock(e.Sent), (e.Got-e.Sent)/1000, strings.Replace(string(text), `"Sent":0,"Got":0,`, "", 1))
		}
		t.bad = append(t.bad, failure{size, note})
	}
}

// upgrading reports whether an event was in an upgrade that was not yet finished, when the older release's bugs may still show.
func (c *checker) upgrading(e *Event) bool {
	return len(c.by["finished"]) > 0 && e.Sent < c.by["finished"][0].Sent
}

// rolling reports whether an event was in an upgrade, and before the faults that -linger adds to it.
func (c *checker) rolling(e *Event) bool {
	return c.upgrading(e) && (len(c.by["lingering"]) == 0 || e.Sent < c.by["lingering"][0].Sent)
}

// begunInUpgrade sets apart the checks of what began before an upgrade was finished. It excuses nothing.
func (c *checker) begunInUpgrade(start int64) string {
	if c.upgrading(&Event{Sent: start}) {
		return " [begun in the old format]"
	}
	return ""
}

func clock(t int64) string { return time.UnixMicro(t).UTC().Format("15:04:05.000") }

// A frontier gives the answer with the highest version among those that had arrived by some time.
type frontier struct {
	times []int64
	best  []*Event
}

func newFrontier(events []*Event, version func(*Event) uint64) *frontier {
	f := new(frontier)
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b *Event) int { return cmp.Compare(a.Got, b.Got) }) {
		if version(e) > 0 && (len(f.best) == 0 || version(e) > version(f.best[len(f.best)-1])) {
			f.times, f.best = append(f.times, e.Got), append(f.best, e)
		}
	}
	return f
}

func versionOf(e *Event) uint64 { return e.Version }

func (f *frontier) before(t int64) *Event {
	if i, _ := slices.BinarySearch(f.times, t); i > 0 {
		return f.best[i-1]
	}
	return new(Event)
}

// firstAbove returns the first answer that had a higher version.
func (f *frontier) firstAbove(v uint64) *Event {
	return f.best[min(len(f.best)-1, sort.Search(len(f.best), func(i int) bool { return f.best[i].Version > v }))]
}

func (c *checker) at(register string, version uint64) write {
	w := c.model[register]
	if i := sort.Search(len(w), func(i int) bool { return w[i].version > version }); i > 0 {
		return w[i-1]
	}
	return write{}
}

func decided(e *Event) bool { return e.Status != 0 && e.Status != 503 }

func group(events []*Event, key func(*Event) string) map[string][]*Event {
	groups := map[string][]*Event{}
	for _, e := range events {
		if k := key(e); k != "" {
			groups[k] = append(groups[k], e)
		}
	}
	return groups
}

func where(events []*Event, keep func(*Event) bool) []*Event {
	return slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return !keep(e) })
}

// struck reports whether a fault with one of some verbs began on a node, or on its region, in a span of time.
func (c *checker) struck(node string, from, to int64, verbs ...string) bool {
	return slices.ContainsFunc(c.by["fault"], func(f *Event) bool {
		named := f.Node == "all" || f.Node == node || f.Node == regionOf(node) ||
			strings.HasPrefix(node, "any ") && (!strings.Contains(f.Node, "/") || strings.Contains(f.Node, "/"+node[len("any "):])) // a front is neither
		return named && f.Got >= from && f.Sent <= to && slices.Contains(verbs, f.Reason)
	})
}

// between reports whether an event met its node after a fault with one of some verbs, and no later than a second after the repair.
func (c *checker) between(e *Event, repair string, verbs ...string) bool {
	return slices.ContainsFunc(c.by["fault"], func(f *Event) bool {
		harmed := slices.Contains(verbs, f.Reason) && slices.Contains([]string{"all", e.Node, regionOf(e.Node)}, f.Node)
		return harmed && f.Sent <= e.Got && (e.Sent-second < f.Got || !c.struck(e.Node, f.Got, e.Sent-second, repair))
	})
}

func bySending(a, b *Event) int { return cmp.Compare(a.Sent, b.Sent) }

// examine makes every check of a record.
func examine(events []*Event) *checker {
	slices.SortStableFunc(events, bySending)
	markUnleased(events)
	c := &checker{by: group(events, func(e *Event) string { return e.Kind }), tallies: map[string]*tally{}, model: map[string][]write{}}
	if *profile = c.by["run"][0].Reason; ownScripts[*profile] == nil {
		c.judgeEdits()
		c.judgeUndos()
		c.judgeCedar()
		c.judgeWhys()
		c.judgeReads()
		c.judgeAnswers()
		c.judgeForms()
		c.judgeOrder()
		c.judgeJWTs()
		c.judgeStrangers()
		c.judgeWaits()
		c.judgeVersions()
		c.judgeClients()
		c.judgeUploads()
		c.judgeBursts()
		c.judgeOperators()
		c.judgeService()
		c.judgeDecisionLogs()
	}
	if ownScripts[*profile] == nil && *profile != "thief" { // a thief may spoil limits and usage
		byKey := group(c.by["check"], func(e *Event) string { return e.Key })
		c.judgeLimits()
		c.judgeBuckets(byKey)
		c.judgeForfeits(byKey)
		c.judgeCosts(byKey)
		c.judgeTwoLimits(byKey["double:k"])
		c.judgeTerms(byKey)
		c.judgeRotations()
		c.judgeSubjects()
		c.judgeMetered()
		c.judgeMerchants()
		c.judgeGiants()
		if *profile != "brief" { // which does not wait for a bill
			c.judgeBills()
		}
		c.judgeLastUse()
	}
	c.judgeHistories()
	c.judgeSettlements()
	for _, e := range c.by["expect"] {
		c.test(e.Check, !e.Failed, 0, "", e)
	}
	for _, e := range append(c.by["settle"], c.by["log"]...) {
		c.test("D71 every node is ready within a minute of a repair, and none exits or panics", e.Text == "", 0, "", e)
	}
	return c
}

// judge prints the verdict.
func judge(events []*Event) (held bool) {
	c, faults := examine(events), map[string]int{}
	for _, f := range c.by["fault"] {
		if c.test("the lab played each fault", f.Text == "", 0, "", f); !slices.Contains([]string{"start", "resume", "heal", "save"}, f.Reason) {
			faults[f.Reason]++
			faults["ALL"]++
		}
	}
	fmt.Printf("faults %s, %s: %d checks, %d tries of edits, %d reads, %d bills, %d starts of sessions, %v\n", c.by["run"][0].Reason, c.by["run"][0].Text,
		len(c.by["check"])+len(c.by["history-call"]), len(c.by["apply"])+len(c.by["history-edit"]), len(c.by["read"]), len(c.by["bill"]), len(c.by["start"]), faults)
	held = true
	for _, name := range slices.Sorted(maps.Keys(c.tallies)) {
		t := c.tallies[name]
		verdict := "held"
		if len(t.bad) > 0 && knownIssues.MatchString(name) {
			verdict = "KNOWN"
		} else if len(t.bad) > 0 {
			verdict, held = "BROKEN", false
		}
		fmt.Printf("%-6s %7d of %7d  %s\n", verdict, len(t.bad), t.cases, name)
		slices.SortStableFunc(t.bad, func(a, b failure) int { return cmp.Compare(b.size, a.size) })
		for _, f := range t.bad[:min(*shown, len(t.bad))] {
			fmt.Printf("    - %s\n", f.text)
		}
	}
	return held
}

func (c *checker) judgeEdits() {
	ok := func(e *Event) bool { return e.Status == 200 }
	c.edits = newFrontier(where(c.by["apply"], ok), versionOf)
	c.acks = newFrontier(slices.Concat(where(c.by["apply"], ok), c.by["start"], where(c.by["end"], func(e *Event) bool { return e.Status == 204 })), versionOf)
	owners := map[uint64]*Event{}
	for id, tries := range group(c.by["apply"], func(e *Event) string { return e.ID }) {
		for _, e := range tries {
			c.test("D5 no try of a valid edit is rejected, however late", e.Status == 0 || e.Status == 200 || e.Status == 503, 0, "", e)
		}
		saved := where(tries, ok)
		if len(saved) == 0 {
			c.judgeUnacknowledged(tries[0], owners)
			continue
		}
		first := slices.MinFunc(saved, func(a, b *Event) int { return cmp.Compare(a.Got, b.Got) })
		for _, e := range saved {
			c.test("D5 every success under one id has one version", e.Version == first.Version, 0, "", first, e)
		}
		c.test("D4 no two edits have one version", owners[first.Version] == nil, 0, "", first)
		owners[first.Version] = first
		earlier := c.acks.before(tries[0].Sent)
		c.test("D4 an edit's version is above all that were acknowledged before it was sent", first.Version > earlier.Version, 0, "", earlier, first)
		for register, value := range first.Values {
			c.model[register] = append(c.model[register], write{first.Version, value, tries[0].Sent, first.Got})
		}
		for _, trail := range c.by["trail"] {
			c.test("B1 D50 each keeper's audit trail has each acknowledged edit once, at its version", trail.Values[id] == fmt.Sprint(first.Version), 0, trail.Node+" has "+trail.Values[id], first)
		}
	}
	for _, w := range c.model {
		slices.SortFunc(w, func(a, b write) int { return cmp.Compare(a.version, b.version) })
	}
	for _, e := range where(c.by["reuse"], decided) {
		c.test("D5 a used id with other changes gets already_exists", e.Status == 409, 0, "", e)
	}
}

// judgeUnacknowledged takes the first try of an edit that no try saw saved. If an audit trail has the edit, it joins the model,
// and counts as acknowledged once any later version was.
func (c *checker) judgeUnacknowledged(try *Event, owners map[uint64]*Event) {
	trails := c.by["trail"]
	i := slices.IndexFunc(trails, func(trail *Event) bool { return trail.Values[try.ID] != "" })
	if i < 0 {
		return
	}
	var version uint64
	fmt.Sscan(trails[i].Values[try.ID], &version)
	for _, trail := range trails[i:] { // it may have been saved after the others were read
		c.test("D5 D50 an edit that was saved and never acknowledged is in each audit trail once, at one version", trail.Values[try.ID] == fmt.Sprint(version), 0, trail.Node+" has "+trail.Values[try.ID], try)
	}
	c.test("D4 no two edits have one version", owners[version] == nil, 0, "", try)
	owners[version] = try
	earlier := c.acks.before(try.Sent)
	c.test("D4 an edit's version is above all that were acknowledged before it was sent", version > earlier.Version, 0, "", earlier, try)
	acked := trails[i].Got
	if c.acks.before(acked).Version > version {
		acked = c.acks.firstAbove(version).Got
	}
	for register, value := range try.Values {
		c.model[register] = append(c.model[register], write{version, value, try.Sent, acked})
	}
}

// expected is the reason that the policy gives at a version, before sessions and limits.
func (c *checker) expected(e *Event) string {
	switch key := c.at("key/"+e.Key, e.Version).value; {
	case key == "":
		return "key_unknown"
	case key == "revoked":
		return "key_revoked"
	case e.Path == "/shut" || tenantOf(e.Key) == "doors" && c.at("rule"+e.Path, e.Version).value != "":
		return "rule"
	}
	return ""
}

func (c *checker) judgeReads() {
	for _, e := range where(c.by["read"], decided) {
		last := c.edits.before(e.Sent)
		c.test("D6 a read covers every edit that was acknowledged before it was sent", e.Status == 200 && e.Version >= last.Version, 0, "", last, e)
		for register, value := range e.Values {
			c.test("D6 what a read shows is the policy at its version", value == c.at(register, e.Version).value, 0, register+" is "+value, e)
		}
		if e.Who == "Explain" {
			c.test("D46 Explain decides as the policy says", e.Reason == c.expected(e), 0, "", e)
		}
	}
	for _, f := range where(c.by["fault"], func(f *Event) bool { return f.Reason == "cut" && !strings.Contains(f.Node, " ") }) {
		heal := where(c.by["fault"], func(h *Event) bool { return h.Reason == "heal" && h.Node == f.Node && h.Sent > f.Got })[0]
		for _, e := range slices.Concat(c.by["read"], c.by["bill"], c.by["apply"], c.by["start"], c.by["check"]) {
			if regionOf(e.Node) != f.Node || e.Sent < f.Got || e.Got > heal.Sent {
				continue
			}
			switch late := float64(e.Sent - f.Got); e.Kind {
			case "check":
				if e.Sent >= f.Got+2*second {
					c.test("B4 a region that has been cut off for 2 s decides nothing", !decided(e), late, "", f, e)
				}
			case "bill":
				c.test("D6 a keeper that is cut off gives no bill", e.Status != 200, late, "", f, e)
			default:
				c.test("B1 D6 a region that is cut off acknowledges nothing, and answers no read", !decided(e), late, "", f, e)
			}
		}
	}
}

func (c *checker) judgeAnswers() {
	bySession := func(e *Event) string { return e.Session }
	starts, ends := group(c.by["start"], bySession), group(c.by["end"], bySession)
	enforced := newFrontier(where(c.by["enforce"], func(e *Event) bool { return e.Status == 200 }), func(e *Event) uint64 { return e.Min })
	for _, e := range c.by["check"] {
		limited := e.limited()
		if !limited && e.Status != 0 {
			c.test("D31 a tenant with no limit is never limited", e.Status != 429 && e.Reason != "quota_unavailable", 0, "", e)
		}
		if !decided(e) {
			continue
		}
		if e.Node != "" && e.Got-e.Sent < 60e3 || e.Node != "" && !c.struck(e.Node, e.Sent-8*second, e.Got, "pause", "starve", "start") {
			c.test("B12 no decision takes 60 ms, the shortest round trip (a busy machine also does this)", e.Got-e.Sent < 60e3, float64(e.Got-e.Sent), "", e)
		}
		c.judgeAge(e)
		if en := enforced.before(e.Sent); en.Min > 0 {
			c.test("D14 no decision lacks a version that Enforce has returned for", e.Version >= en.Min, 0, "", en, e)
		}
		if e.Min > 0 {
			c.test("B3 D8 no decision is below its token", e.Version >= e.Min, 0, "", e)
		}
		if e.Who == "files" || e.Who == "nosy" || e.Who == "risen" || e.Who == "imported" { // the model does not follow these
			continue
		}
		want := c.expected(e)
		if e.Session == "" {
			right := e.Reason == want || want == "" && limited && e.Status == 429
			c.test("B13 D37 a decision is what the policy says at its version", right && (e.Status != 200 || e.GotTenant == tenantOf(e.Key)), 0, "expected "+want, e)
			continue
		}
		start, mayBeOver, isOver := starts[e.Session][0], false, false
		for _, end := range ends[e.Session] {
			mayBeOver = mayBeOver || end.Sent < e.Got
			isOver = isOver || end.Status == 204 && end.Version > 0 && end.Version <= e.Version || (end.Status == 204 || end.Status == 401) && end.Got+2*second <= e.Sent ||
				end.Status == 204 && end.Who == e.Who && end.Got <= e.Sent && e.Node == "" // a library presents the end's version
		}
		if end := ends[e.Session]; strings.HasPrefix(e.Who, "staying") && len(end) > 0 && end[0].Status == 204 {
			c.test("D9 D34 a session is refused by the gate that has just confirmed its end", e.Status != 200, float64(e.Sent-end[0].Got), "", end[0], e)
		}
		switch {
		case e.Key != sessionKey || isOver || e.Sent > start.Expires+25e3:
			c.test("D34 D35 an ended, expired or stolen session is refused", e.Reason == "session_invalid", 0, "", append(ends[e.Session], start, e)...)
		case !mayBeOver && e.Got < start.Expires-25e3:
			c.test("B6 D33 a live session is honoured under its id", e.Reason == want && e.Version >= start.Version && (e.Status != 200 || e.GotSession == e.Session), 0, "", start, e)
		}
	}
	for id, tries := range ends {
		if e := tries[0]; decided(e) && e.Got < starts[id][0].Expires-25e3 {
			c.test("B6 D33 the first try to end a live session is not refused", e.Status == 204, 0, "", starts[id][0], e)
		}
	}
}

func (c *checker) judgeAge(e *Event) {
	old := c.acks.before(e.Sent - 2*second)
	c.test("B4 D12 no decision lacks a change that was acknowledged 2 s before it was sent", e.Version >= old.Version, 0, "", old, e)
}

func (c *checker) judgeVersions() {
	answers := where(c.by["check"], decided)
	for gate, its := range group(answers, func(e *Event) string { return e.Node }) {
		f := newFrontier(its, versionOf)
		for _, e := range its {
			if seen := f.before(e.Sent); e.Version >= seen.Version || !c.struck(gate, seen.Sent, e.Got, "start") {
				c.test("D9 a running gate's version only rises", e.Version >= seen.Version, 0, "", seen, e)
			} else {
				c.test("B2 a gate that has restarted shows no version below one that it showed before", false, 0, "", seen, e)
			}
		}
	}
	for who, its := range group(where(slices.Concat(answers, c.by["start"], c.by["end"]), func(e *Event) bool { return e.Version > 0 }), func(e *Event) string { return e.Who }) {
		kind, _, _ := strings.Cut(who, " ")
		name, f, denied := "", newFrontier(its, versionOf), map[string]*Event{}
		switch kind {
		case "token", "go", "ts":
			name = "B2 D10 with the header (" + kind + "): "
		case "sticky", "staying", "local", "failover", "roaming":
			name = "B2 with no header (" + kind + "): "
		default:
			continue
		}
		for _, e := range its {
			seen := f.before(e.Sent)
			c.test(name+"a client's version never goes back", e.Version >= seen.Version, float64(e.Sent-seen.Got), "", seen, e)
			if e.Version < seen.Version {
				first := f.firstAbove(e.Version)
				c.test("D9 a step back is to a policy at most 2 s older", e.Sent-first.Got <= 2*second, float64(e.Sent-first.Got), "", first, e)
			}
			if d := denied[e.Key]; d != nil && d.Got < e.Sent {
				c.test(name+"a key that it saw revoked is never allowed again", e.Status != 200, float64(e.Sent-d.Got), "", d, e)
			} else if d == nil && e.Reason == "key_revoked" {
				denied[e.Key] = e
			}
		}
	}
}

// judgeClients calls a gate healthy if it decided every one of the calls that were sent to it directly, from 1.5 s before a call until its end,
// and had the version that the client presents. A gate that lacks that version is right to refuse.
func (c *checker) judgeClients() {
	byGate := group(c.by["check"], func(e *Event) string { return e.Node })
	healthy := func(gate string, e *Event, token uint64) bool {
		its := byGate[gate]
		from := sort.Search(len(its), func(i int) bool { return its[i].Sent >= e.Sent-1500e3 })
		to := sort.Search(len(its), func(i int) bool { return its[i].Sent > e.Got+100e3 })
		return to-from > 10 && slices.ContainsFunc(its[from:to], func(p *Event) bool { return p.Got < e.Sent+400e3 && p.Version >= token }) && !slices.ContainsFunc(its[from:to], func(p *Event) bool {
			return p.Status == 0 || p.Reason == "stale" || p.Version > 0 && p.Version < c.acks.before(p.Sent-400e3).Version
		})
	}
	c.judgeProxies(healthy)
	byWho := group(c.by["check"], func(e *Event) string { return e.Who })
	for _, client := range c.by["client"] {
		name := map[string]string{"go": "D57 the Go client ", "ts": "D58 the TypeScript client "}[client.Who[:2]]
		told := newFrontier(slices.Concat(byWho[client.Who], where(c.by["start"], func(e *Event) bool { return e.Who == client.Who })), versionOf)
		for _, e := range byWho[client.Who] {
			c.test(name+"fails no call while a listed gate is healthy", decided(e) || !slices.ContainsFunc(client.Names, func(g string) bool { return healthy(g, e, max(e.Min, told.before(e.Got).Version)) }), 0, "", e)
			if c.rolling(e) {
				c.test("D76 no call of a client library fails during an upgrade", decided(e), 0, "", e)
			}
			c.test(name+"ends a call within 2.2 s for each listed gate", e.Got-e.Sent < int64(len(client.Names))*2200e3, float64(e.Got-e.Sent), "", e)
		}
	}
}

func (c *checker) judgeLimits() {
	for key, calls := range group(c.by["check"], func(e *Event) string { return e.Key }) {
		var length int64
		if _, err := fmt.Sscanf(key, "lim-%d", &length); err != nil {
			continue
		}
		kind, writes := map[bool]string{true: " (under an hour)", false: " (an hour or more)"}[length < 3600], c.model["limit/"+tenantOf(key)]
		size := func(w write) int64 { n, _ := strconv.ParseInt(w.value, 10, 64); return n }
		windows := map[int64][]*Event{}
		for _, e := range calls {
			if e.Status == 200 {
				start, span := windowAt(length, e.Window*second)
				c.test("D17 an allow names a window that was open", e.Window*second == start && e.Window*second <= e.Got+25e3 && e.Sent-25e3 < e.Window*second+span, 0, "", e)
				windows[e.Window*second] = append(windows[e.Window*second], e)
			} else if start, span := windowAt(length, e.Sent); e.Status == 429 && e.Sent > start+50e3 && e.Got < start+span-50e3 {
				windows[start] = append(windows[start], e)
			}
		}
		for start, its := range windows {
			_, span := windowAt(length, start)
			kind := kind + c.begunInUpgrade(start)
			allows := where(its, func(e *Event) bool { return e.Status == 200 })
			var bound int64
			for i, w := range writes {
				if w.sent < start+span && (i+1 == len(writes) || writes[i+1].acked > start-2*second) {
					bound = max(bound, size(w))
				}
			}
			c.test("D15 D21 a window allows at most the highest limit that it has had"+kind, int64(len(allows)) <= bound, float64(len(allows))/float64(bound), fmt.Sprint(key, " ", clock(start), " allowed ", len(allows), " of ", bound))
			var surely, maybe []int64 // when units were surely spent by, and when they may have been spent from
			for _, e := range allows {
				surely = append(surely, e.Got)
			}
			for _, e := range calls {
				if (e.Status == 200 || e.Status == 0 && e.Reason != "unsent") && e.Sent < start+span+30e3 && (e.Got > start-30e3 || e.Status == 0 && e.Got > start-90*second) {
					maybe = append(maybe, e.Sent)
				}
			}
			slices.Sort(surely)
			count := func(times []int64, by int64) int64 { i, _ := slices.BinarySearch(times, by); return int64(i) }
			var told *Event // the first limit_reached since the limit was last edited
			lateAllows := map[uint64]int64{}
			for _, e := range its {
				w := c.at("limit/"+tenantOf(key), e.Version)
				limit, spent, most := size(w), count(surely, e.Sent), count(maybe, e.Got)
				c.test("D31 RateLimit-Policy gives the limit at the answer's version", e.Limit == limit, 0, "", e)
				crashed := c.struck("any gate", start-10*second, e.Got, "kill", "spoilt-units", "pause", "cut", "cut-in", "cut-out", "slow", "delay", "sever") || c.struck("any keeper", start-10*second, e.Got, "kill", "wipe", "restore", "pause", "stall") && length < 3600
				if told != nil && slices.ContainsFunc(writes[1:], func(w write) bool {
					return w.version > min(told.Version, e.Version) && w.version <= max(told.Version, e.Version)
				}) {
					told = nil
				}
				if *profile == "none" && e.Who == "spend" && (most < limit || e.Status == 200) {
					c.test("B9 with no fault, a call is allowed while its limit has room", e.Status == 200, float64(limit-most)/float64(limit), fmt.Sprint("at most ", most, " of ", limit, " were spent"), e)
				}
				if e.Status == 200 {
					note := fmt.Sprint("allow number ", spent+1, " or later, of a limit of ", limit, ", ", (e.Sent-w.acked)/1000, " ms after that was acknowledged")
					if e.Sent > w.acked+5*second {
						lateAllows[w.version]++
						c.test("B5 D22 no allow is over the limit that it names, 5 s after an edit"+kind, spent < limit, float64(spent)/float64(limit), note, e)
						c.test("D22 D23 at most the new limit more is allowed, 5 s after an edit"+kind, lateAllows[w.version] <= limit, float64(lateAllows[w.version])/float64(limit), note, e)
					}
					if told != nil && told.Got < e.Sent {
						c.test("D25 no allow follows limit_reached while the limit has room"+kind, most > limit, float64(e.Sent-told.Got), note, told, e)
					}
					if !crashed && most <= limit {
						c.test("D31 what RateLimit says remains is never too low, with no crash"+kind, e.Left >= limit-most, float64(limit-most-e.Left), fmt.Sprint("at least ", limit-most, " remain"), e)
					}
				} else if e.Reason == "limit_reached" {
					if told == nil {
						told = e
					}
					note := fmt.Sprint("at most ", most, " of ", limit, " were spent, ", (e.Sent-w.acked)/1000, " ms after that limit was acknowledged")
					name := map[bool]string{false: "D25 D20 limit_reached is said only of a spent window, with no crash", true: "B7 limit_reached is said only of a spent window, after a fault"}[crashed]
					if crashed && !c.struck("any gate", start-10*second, e.Got, "kill", "spoilt-units") {
						name += " that killed no gate"
					} else if crashed && limit-most > c.mostForfeited(calls, bound, start, span, e.Got) {
						name += " that cannot have lost so much"
					}
					lowering := func(next write) bool { return next.version > e.Version && next.sent < e.Got && size(next) <= most }
					if slices.ContainsFunc(writes, lowering) && !c.struck("any gate", 0, e.Got, "kill") {
						name = "B13 D25 limit_reached is true of the limit that it names, while a lowering is on its way"
					}
					c.test(name+kind, most >= limit, float64(limit-most)/float64(limit), note, e)
					end := start + span
					c.test("D25 its Retry-After is the end of the window", e.Got+e.RetryAfter*second >= end-25e3 && e.Sent+e.RetryAfter*second <= end+1100e3, 0, "", e)
				}
			}
		}
	}
	for _, e := range c.by["drained"] {
		c.test("D25 D29 with no fault, a client that retries gets its units or limit_reached within 25 s", e.Reason == "limit_reached" || e.Status == 200, 0, "", e)
	}
}

// counts bounds one tenant's bill, by what its client saw.
type counts struct {
	most  []*Event
	whole []*Event // the calls that no crash of their gate excuses
	last  int64
}

// covers reports whether a bill was asked for the tenant of a cell, which is written as the tenant and then any column but that of allows.
func covers(bill *Event, cell string) bool {
	tenant, _, _ := strings.Cut(cell, " ")
	return bill.Key == "" || bill.Key == tenant
}

func (c *checker) judgeHours(sent map[string]*counts) {
	if *profile == "clocks" {
		return
	}
	for _, row := range c.by["hour"] {
		start, span := windowAt(periods[cmp.Or(row.ID, "HOUR")], row.Window*second)
		inside := where(sent[row.Key].most, func(e *Event) bool { return e.Sent < start+span+25e3 && (e.Got > start-25e3 || e.Status == 0) })
		c.test("D51 each call counts in its own hour, day and month", start == row.Window*second && row.Limit <= int64(len(inside)), 0, fmt.Sprint(len(inside), " were made"), row)
	}
	for _, e := range where(c.by["ended-bill"], func(e *Event) bool { return e.Status == 200 }) {
		note := ""
		for cell, n := range sent {
			if made := len(where(n.whole, func(call *Event) bool { return call.Got < e.Window*second-25e3 })); e.Bill[cell] < made {
				note = fmt.Sprint(cell, " has ", e.Bill[cell], " of ", made)
			}
		}
		c.test("B7 a bill for an hour that has ended has every call, but for a killed gate's last 15 s", note == "", 0, note, e)
	}
}

func (c *checker) judgeBills() {
	sent := map[string]*counts{}
	for _, e := range where(c.by["check"], func(e *Event) bool { return e.Who == "bill" }) {
		for column, status := range map[string]int{"": 200, " denied": 403, " limited": 429} {
			n := cmp.Or(sent[tenantOf(e.Key)+column], new(counts))
			sent[tenantOf(e.Key)+column], n.last = n, max(n.last, e.Got)
			possible := map[int]bool{200: e.Path != "/shut", 403: e.Path == "/shut", 429: e.Path == scarce}[status]
			if e.Status == status || e.Status == 0 && e.Reason != "unsent" && possible {
				n.most = append(n.most, e)
			}
			if e.Status == status && !c.struck(e.Node, e.Sent, e.Got+15*second, "kill", "damage") {
				n.whole = append(n.whole, e)
			}
		}
	}
	c.judgeHours(sent)
	finals := where(c.by["last-bill"], func(e *Event) bool { return e.Status == 200 })
	if c.test("D55 every keeper gives a bill at the end", len(group(finals, func(e *Event) string { return e.Node })) == len(c.by["trail"]), 0, ""); len(finals) == 0 {
		return
	}
	// Hours and days are kept apart, so each kind of bill is compared with its own kind.
	byHour := func(e *Event) bool { return e.ID == "HOUR" }
	for _, hours := range []bool{false, true} {
		ofKind := func(e *Event) bool { return e.Status == 200 && byHour(e) == hours }
		if finals := where(finals, ofKind); len(finals) > 0 {
			c.judgeBillsOfOneKind(sent, where(c.by["bill"], ofKind), finals)
		}
	}
	for _, e := range where(finals, func(e *Event) bool { return byHour(e) != byHour(finals[0]) }) {
		c.test("D55 in the end the hours add up to the day", maps.Equal(e.Bill, finals[0].Bill), 0, "", finals[0], e)
	}
}

func (c *checker) judgeBillsOfOneKind(sent map[string]*counts, bills, finals []*Event) {
	final := finals[0].Bill
	for _, e := range finals {
		c.test("D55 all keepers agree at the end", maps.Equal(e.Bill, final), 0, "", finals[0], e)
	}
	for t, n := range sent {
		c.test("D52 D53 the last bill has every call that no crash excuses", final[t] >= len(n.whole), float64(len(n.whole)-final[t]), fmt.Sprint(t, " ending ", clock(n.last), " has ", final[t], " of ", len(n.whole)))
	}
	bills = append(bills, finals...)
	shown := map[string]int64{} // since when some bill has shown a tenant's final count
	for _, e := range bills {
		for t, n := range e.Bill {
			c.test("D51 no call is counted twice", sent[t] != nil && n <= len(sent[t].most), 0, fmt.Sprint(t, " has ", n), e)
			c.test("D55 no call that a bill has shown is lost", n <= final[t], float64(n-final[t]), fmt.Sprint(t, " had ", n, " and ends with ", final[t]), e)
			if n == final[t] && (shown[t] == 0 || e.Got < shown[t]) {
				shown[t] = e.Got
			}
		}
	}
	for _, its := range group(where(bills, func(e *Event) bool { return !e.Partial }), func(e *Event) string { return e.Node }) {
		highest := map[string]*Event{}
		for _, e := range its {
			short := ""
			for t, before := range highest {
				if covers(e, t) && before.Got < e.Sent && e.Bill[t] < before.Bill[t] {
					short = t
				}
			}
			if short == "" {
				c.test("D54 a bill lacks no call that an earlier bill of its keeper had", true, 0, "", e)
			} else {
				c.test("D54 a bill lacks no call that an earlier bill of its keeper had", false, float64(e.Sent-highest[short].Got), fmt.Sprint(short, " had ", highest[short].Bill[short], " and has ", e.Bill[short]), highest[short], e)
			}
			for t, n := range e.Bill {
				if highest[t] == nil || n > highest[t].Bill[t] {
					highest[t] = e
				}
			}
		}
	}
	for _, e := range where(bills, func(e *Event) bool { return !e.Partial }) {
		for t, n := range sent {
			if covers(e, t) && n.last+60*second < e.Sent {
				note := ""
				if e.Bill[t] < len(n.whole) {
					note = fmt.Sprint(t, " ending ", clock(n.last), " has ", e.Bill[t], " of ", len(n.whole))
				}
				c.test("B7 D53 a bill that succeeds has every call of over a minute ago, but for a killed gate's last 15 s"+c.begunInUpgrade(n.last), note == "", float64(len(n.whole)-e.Bill[t]), note, e)
			}
		}
	}
	for _, e := range bills {
		lacks, of := 0, 0
		for t, n := range final {
			if covers(e, t) && sent[t] != nil && sent[t].last+60*second < e.Sent && shown[t]+10*second < e.Sent {
				lacks, of = lacks+max(0, n-e.Bill[t]), of+n
			}
		}
		name := "D54 a bill that names no silent keeper"
		if len(e.Names) > 0 {
			name = "B7 B8 a bill that names a silent keeper"
		} else if e.Who == "tenant" {
			name = "B7 B8 a bill for a tenant's token"
		}
		if of > 0 && !e.Partial {
			c.test(name+" has every call that is over a minute old and that another bill showed 10 s ago", lacks == 0, float64(lacks), fmt.Sprint("it lacks ", lacks, " of ", of), e)
		}
	}
}
