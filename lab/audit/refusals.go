package main

import (
	"regexp"
	"slices"
	"sort"
	"strconv"
	"time"
)

const (
	reachedWhenSpent = "bounded: with no fault, limit_reached is said only of a spent window"
	reachedIsFinal   = "bounded: no allow follows limit_reached while the window has room"
	waitsToTheEnd    = "contract: the Retry-After of limit_reached is the end of the window"
	remainsNotLow    = "contract: with no fault, RateLimit never says that too little remains"

	// edge is how near to its edge a gate's clock must be for it to charge a call to both windows.
	edge = 25 * time.Millisecond
)

// A charge is a call that a limit applied to, and that may have been decided in one of its windows.
type charge struct {
	*call
	limit limit
}

// spending is the calls that may have been paid from one window, in order of sending.
type spending struct {
	allows []charge
	upTo   []int64 // the running sum of their costs
}

// by returns the most that can have been spent by an instant.
func (s spending) by(at instant) int64 {
	if i := sort.Search(len(s.allows), func(i int) bool { return s.allows[i].Sent > at }); i > 0 {
		return s.upTo[i-1]
	}
	return 0
}

// refusals judges what answers say of a window's room. It leaves out buckets, and windows whose limit was edited.
func (j court) refusals() {
	if j.Stepped {
		return
	}
	slack := newModel(j.record).slack
	spent, told, edits := map[window]spending{}, map[window][]charge{}, limitEdits(j.record)
	replay(j.record, func(m *model, c *call) {
		if c.Status != 200 && c.reason() != "limit_reached" {
			return
		}
		limits := m.enforced(c)
		if c.Status != 200 {
			if limits = slices.DeleteFunc(limits, func(l limit) bool { return !describes(c, l) }); len(limits) != 1 {
				return // any of those that it lists may be the one that is spent
			}
		}
		for _, l := range slices.DeleteFunc(limits, func(l limit) bool { return l.Burst > 0 }) {
			w, last := windowAt(l, c.Sent-slack-edge), windowAt(l, c.Got+slack+edge)
			if w == last {
				told[w] = append(told[w], charge{c, l})
			}
			for ; c.Status == 200 && w.Start <= last.Start; w = windowAt(l, w.end()) {
				spent[w] = spending{allows: append(spent[w].allows, charge{c, l})}
			}
		}
	})
	for w, answers := range told {
		if !wasEdited(edits[w.Tenant], w, answers) {
			j.roomOf(w, spent[w].summed(), answers, slack)
		}
	}
}

func (w window) end() instant {
	if w.Seconds == 0 {
		return instant(time.Unix(w.Start, 0).UTC().AddDate(0, 1, 0).UnixNano())
	}
	return instant(w.Start+w.Seconds) * time.Second
}

func (s spending) summed() spending {
	sort.Slice(s.allows, func(a, b int) bool { return s.allows[a].Sent < s.allows[b].Sent })
	sum := int64(0)
	for _, a := range s.allows {
		sum += max(a.limit.Cost, 1)
		s.upTo = append(s.upTo, sum)
	}
	return s
}

// wasEdited reports whether a limit was changed, after it was first put, from 2 s before a window until its last answer.
func wasEdited(edits []*edit, w window, answers []charge) bool {
	var last instant
	for _, a := range answers {
		last = max(last, a.Got)
	}
	put := false
	for _, e := range edits {
		for _, c := range e.Changes {
			for _, l := range []*limit{c.PutLimit, c.DeleteLimit} {
				if l == nil || l.Name != w.Name {
					continue
				}
				if put && e.sent() <= last && e.ack().Got+revocationBound > instant(w.Start)*time.Second {
					return true
				}
				put = true
			}
		}
	}
	return false
}

var remaining = regexp.MustCompile(`("[^"]*");r=(\d+)`)

func (j court) roomOf(w window, spent spending, answers []charge, slack time.Duration) {
	var lastAllow charge
	for _, a := range answers {
		if a.Status == 200 && (lastAllow.call == nil || a.Sent > lastAllow.Sent) {
			lastAllow = a
		}
	}
	for _, a := range answers {
		room := a.limit.Limit - spent.by(a.Got)
		if a.Status == 200 {
			for _, item := range remaining.FindAllStringSubmatch(a.Header["RateLimit"], -1) {
				if said, _ := strconv.ParseInt(item[2], 10, 64); j.Calm && item[1] == strconv.Quote(w.Name) {
					j.hold(remainsNotLow, said >= room, a.call, room)
				}
			}
			continue
		}
		full := room < max(a.limit.Cost, 1)
		if j.Calm {
			j.hold(reachedWhenSpent, full, a.call, room)
		}
		if !j.isOfEarlierBuild(a.call) { // which broke this promise, and cannot be mended here
			j.hold(reachedIsFinal, full || lastAllow.call == nil || lastAllow.Sent <= a.Got, a.call, lastAllow.call)
		}
		if seconds, err := strconv.Atoi(a.Header["Retry-After"]); err == nil {
			wait := time.Duration(seconds) * time.Second
			j.hold(waitsToTheEnd, a.Got+slack+wait >= w.end() && a.Sent-slack+wait <= w.end()+time.Second+edge, a.call, w)
		}
	}
}

// isOfEarlierBuild reports whether an answer came before its gate could have started on the build that is being audited.
// An upgrade only stops a node, and the next start runs the new build.
func (j court) isOfEarlierBuild(c *call) bool {
	isUpgraded := false
	for _, f := range j.Faults {
		if !slices.Contains([]string{"all", regionOf(c.Node), c.Node}, f.Args[1]) {
			continue
		}
		if isUpgraded = isUpgraded || f.Args[0] == "upgrade"; isUpgraded && f.Args[0] == "start" {
			return j.Earlier && c.Got < f.Began
		}
	}
	return j.Earlier
}
