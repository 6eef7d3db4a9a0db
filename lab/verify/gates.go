package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

const (
	// tick is the grain of a gate's timeline.
	tick = int64(10 * time.Millisecond)
	// trip is a little less than the shortest round trip between regions.
	trip = int64(50 * time.Millisecond)
	// largeFrom is how many gates make a region large. In a build that the lab compares with, such gates charge each other.
	largeFrom = 9
	// behind is how late a call was sent if the generator's own machine was struggling.
	behind = int64(10 * time.Millisecond)
)

// gate is what clients saw of one gate.
type gate struct {
	name, region string
	regionNumber int32    // that of the region's first gate
	forwards     bool     // it is a front or in a large region, so any charge that times out may stay spent
	outages      []outage // of any node in its region
	starts       []int64  // when it was told to start

	mu        sync.Mutex
	sightings map[sightingKey]*sighting
	timeline  map[int64]moment // by tick of sending
	paces     paces
}

// sighting is the calls that found one run of a gate at one version or, for
// refusals, at no later version.
type sighting struct {
	sightingKey
	gate                    *gate
	firstAnswered, lastSent int64
}

type sightingKey struct {
	run     int
	version uint64
	refusal bool
}

type moment struct{ decided, stale, unready int64 }

// hadNoLease reports whether a gate decided no call from 2 s before one was sent until it was answered,
// and said stale of one that was sent over a second before.
func (g *gate) hadNoLease(sent, answered int64) (wasStale bool) {
	for t := answered / tick; t >= (sent-grace)/tick; t-- {
		m := g.timeline[t]
		if m.decided > 0 {
			return false
		}
		wasStale = wasStale || m.stale > 0 && t < (sent-grace/2)/tick
	}
	return wasStale
}

// paces counts, for each kind of call, how many took as long as a trip to another region.
type paces [2 * kinds]pace

type pace struct {
	calls, slow int64
	stalled     int64 // of the slow calls, those that a stall of the machine explains
}

// fewestCalls is how many calls of a kind it takes to judge their pace.
const fewestCalls = 20

func nearlyAll(part, whole int64) bool { return part*10 >= whole*9 }

// slowByItself reports whether the calls that no stall explains are enough to blame the gate.
func (p pace) slowByItself() bool {
	slow, rest := p.slow-p.stalled, p.calls-p.stalled
	enoughToJudge := rest >= fewestCalls || 2*rest > p.calls
	return enoughToJudge && nearlyAll(slow, rest)
}

var kindNames = [...]string{"allows", "allows under a limit", "allows with a session", "denials", "429s", "calls with a token", "429s, beyond their limit's wait,"}

const kinds, heldKind = len(kindNames), len(kindNames) - 1

func kindOf(c *record.Call) int {
	switch {
	case c.Token != 0:
		return 5
	case c.Status == 429:
		return 4
	case c.Status != 200:
		return 3
	case c.Session != 0:
		return 2
	}
	return min(1, len(c.Windows))
}

// watcher gathers one judge's view of a gate. Neighbouring calls mostly share
// their version and their tick, so it seldom needs the gate's lock.
type watcher struct {
	*gate
	sighting sighting
	tick     int64
	moment   moment
	pace     paces
}

// note takes in a call, which was decided no sooner than from.
func (w *watcher) note(c *record.Call, decided bool, from int64) {
	if c.Sent/tick != w.tick {
		w.flushMoment()
		w.tick = c.Sent / tick
	}
	if c.Unready || decided && c.Probe {
		w.moment.unready++
	}
	if decided {
		w.moment.decided++
		w.saw(c, from, c.Version, false)
	} else if c.Reason == record.Stale {
		w.moment.stale++
	}
}

func (w *watcher) saw(c *record.Call, from int64, version uint64, refusal bool) {
	run, _ := slices.BinarySearch(w.starts, c.Sent)
	if run < len(w.starts) && w.starts[run] <= c.Answered {
		return // either run may have answered
	}
	if key := (sightingKey{run, version, refusal}); w.sighting.gate == nil || key != w.sighting.sightingKey {
		w.flushSighting()
		w.sighting = sighting{key, w.gate, never, 0}
	}
	w.sighting.widen(c.Answered, from)
}

func (s *sighting) widen(answered, sent int64) {
	s.firstAnswered, s.lastSent = min(s.firstAnswered, answered), max(s.lastSent, sent)
}

// notePace takes in a call whose limits may hold it for some time.
func (w *watcher) notePace(c *record.Call, decided bool, hold int64, stalls stalls) {
	if c.Sent-c.Scheduled > behind || c.MaxWait != 0 && (c.Token != 0 || c.Session != 0) {
		return
	}
	usual, took := kindOf(c), c.Answered-c.Sent
	switch {
	case hold == 0, c.Status == 401, c.Status == 403: // nearly every denial comes before any hold
	case c.Status == 429:
		usual, took = heldKind, took-hold
	default:
		return
	}
	kind := usual
	for i := range w.outages {
		switch o := &w.outages[i]; {
		case c.Answered < o.from || c.Sent > o.repair.Done:
		case o.undo == "heal":
			kind = usual + kinds
		case o.mine:
			return
		}
	}
	// A gate that is cut off owes prompt refusals too. Elsewhere, they are slow when the machine is.
	if decided || kind >= kinds {
		if w.pace[kind].calls++; took >= trip {
			w.pace[kind].slow++
			if stalls.explain(c.Sent, c.Answered, took-trip) {
				w.pace[kind].stalled++
			}
		}
	}
}

func (w *watcher) flushSighting() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := w.sighting; w.sightings[s.sightingKey] != nil {
		w.sightings[s.sightingKey].widen(s.firstAnswered, s.lastSent)
	} else if s.gate != nil {
		first := s
		w.sightings[s.sightingKey] = &first
	}
}

func (w *watcher) flushMoment() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if m := w.timeline[w.tick]; w.tick != 0 {
		w.timeline[w.tick] = moment{m.decided + w.moment.decided, m.stale + w.moment.stale, m.unready + w.moment.unready}
	}
	w.moment = moment{}
}

func (w *watcher) finish() {
	w.flushSighting()
	w.flushMoment()
	for kind, p := range w.pace {
		w.paces[kind].calls += p.calls
		w.paces[kind].slow += p.slow
		w.paces[kind].stalled += p.stalled
	}
}

func (v *verifier) checkGates(r *Report) {
	r.Stale.ByRegion = map[string]int64{}
	blamed := false
	for _, g := range v.gates {
		v.checkForward(g)
		blamed = v.checkLocal(g) || blamed
		g.measure(r)
	}
	r.Starved = v.of[Local].Violations > 0 && !blamed
}

// checkForward checks that no call found a lower version than one that the same
// run of the gate had shown before the call was sent.
func (v *verifier) checkForward(g *gate) {
	seen := slices.SortedFunc(maps.Values(g.sightings), func(a, b *sighting) int {
		return cmp.Or(a.run-b.run, cmp.Compare(b.version, a.version))
	})
	v.checked(Forward, int64(len(seen)))
	var higher *sighting // of all the higher versions, the one that was shown first
	for i, s := range seen {
		if higher != nil && higher.run != s.run {
			higher = nil
		}
		if higher != nil && higher.version > s.version && higher.firstAnswered+v.skew < s.lastSent {
			v.tellBackward(higher, s)
		}
		// A refusal at this same version may come next, and must meet the higher ones.
		if i+1 < len(seen) && seen[i+1].version == s.version && seen[i+1].run == s.run {
			continue
		}
		if shown := g.sightings[sightingKey{s.run, s.version, false}]; shown != nil && (higher == nil || shown.firstAnswered < higher.firstAnswered) {
			higher = shown
		}
	}
}

func (v *verifier) tellBackward(higher, s *sighting) {
	promise, headline, answer := Forward, "A gate's version went backward.", fmt.Sprintf("was decided at version %d", s.version)
	if s.refusal {
		promise, headline, answer = SameAnswer, "A gate refused a token that it had caught up with.", fmt.Sprintf("was told to wait for version %d", s.version+1)
	}
	v.broke(promise, headline, func() []string {
		return []string{
			fmt.Sprintf("%s %s answered at version %d", clock(higher.firstAnswered), s.gate.name, higher.version),
			fmt.Sprintf("%s a call was sent to it or still held there, %v later, and %s", clock(s.lastSent), span(higher.firstAnswered, s.lastSent), answer),
		}
	})
}

// checkLocal looks for a kind of call that nearly always takes as long as a
// trip to another region. One slow answer proves nothing on a busy machine.
// It reports whether it found one that the machine's stalls do not explain.
func (v *verifier) checkLocal(g *gate) (blamed bool) {
	for kind, p := range g.paces {
		if p.calls < fewestCalls {
			continue
		}
		if v.checked(Local, p.calls); nearlyAll(p.slow, p.calls) {
			blamed = blamed || p.slowByItself()
			v.broke(Local, "A gate's answers took as long as a trip to another region.", func() []string {
				when := [...]string{"", " while it was cut off"}[kind/kinds]
				return []string{fmt.Sprintf("at %s%s, %d of %d %s took %v or more, though none asked to wait; stalls of the machine explain %d",
					g.name, when, p.slow, p.calls, kindNames[kind%kinds], time.Duration(trip), p.stalled)}
			})
		}
	}
	return blamed
}
