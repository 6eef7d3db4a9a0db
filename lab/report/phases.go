package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/verify"
)

// A finish is how long one node took over a phase, in seconds.
type finish struct {
	use
	took float64
}

// phases says when half of the nodes, 90% and the last had finished each phase, and what set the last one apart.
func (r *run) phases(used []use) Table {
	var keepers, gates, settled, tails []finish
	for _, u := range used {
		if f := (finish{u, u.ready.Seconds()}); u.ready > 0 && slices.Contains(r.gates, u.name) {
			gates = append(gates, f)
		} else if u.ready > 0 {
			keepers = append(keepers, f)
		}
	}
	for gate, name := range r.gates {
		u := use{name: name}
		if i := slices.IndexFunc(used, func(u use) bool { return u.name == name }); i >= 0 {
			u = used[i]
		}
		if l := r.calls.legs[gate].whole; l != nil {
			settled, tails = append(settled, finish{u, r.settled(gate)}), append(tails, finish{u, l.at(99.9)})
		}
	}
	t := Table{Head: []string{"Phase", "Half of the nodes", "90%", "The last", "Which was last, and how it differed"}}
	add := func(phase string, all []finish, format func(float64) string, why func(last, typical use) string) {
		if len(all) == 0 {
			return
		}
		slices.SortStableFunc(all, func(a, b finish) int { return cmp.Compare(a.took, b.took) })
		at := func(share float64) finish { return all[int(math.Ceil(share*float64(len(all))))-1] }
		half, last, cause := at(0.5), at(1), "None stood out."
		if math.IsInf(half.took, 1) {
			cause = "Most never did."
		} else if never := slices.IndexFunc(all, func(f finish) bool { return math.IsInf(f.took, 1) }); never >= 0 && never < len(all)-1 {
			cause = fmt.Sprintf("%d never did, such as %s%s", len(all)-never, last.name, why(last.use, half.use))
		} else if last.took > 1.25*half.took {
			cause = last.name + why(last.use, half.use)
		}
		t.add(phase, format(half.took), format(at(0.9).took), format(last.took), cause)
	}
	untraced := func(use, use) string { return "" }
	add("A keeper is ready", keepers, wholeSeconds, untraced)
	add("A gate is ready", gates, wholeSeconds, untraced)
	add("A gate refuses under 1% for 3 s", settled, wholeSeconds, r.differences)
	add("A gate has answered 99.9% of its warm calls", tails, duration, r.differences)
	return t
}

func wholeSeconds(s float64) string {
	if math.IsInf(s, 1) {
		return "never"
	}
	return fmt.Sprintf("%.0f s", s)
}

// settled returns the first of three seconds in a row in which a gate failed under 1% of the calls that a central counter allowed.
func (r *run) settled(gate int) float64 {
	const inARow = 3
	good := 0
	for second := range int64(r.Seconds) {
		s := r.Input.Verdict.Served[verify.GateSecond{Gate: uint32(gate), Second: r.start/1e9 + second}]
		if good++; 100*s.Failed > s.Due {
			good = 0
		} else if good == inARow {
			return float64(second + 1 - inARow)
		}
	}
	return math.Inf(1)
}

// differences lists what was measured that can have made one gate later than a typical one.
func (r *run) differences(last, typical use) string {
	var found []string
	note := func(stands bool, format string, args ...any) {
		if stands {
			found = append(found, fmt.Sprintf(format, args...))
		}
	}
	const noticeable = 0.02 // cores
	struck := slices.ContainsFunc(r.events.Faults, func(f record.Fault) bool {
		return slices.ContainsFunc(f.Targets, func(target string) bool { return pki.Region(target) == pki.Region(last.name) })
	})
	slow := r.calls.legs[slices.Index(r.gates, last.name)].slow
	note(struck, "a fault in its region")
	note(last.calls > 1.25*typical.calls, "%.1f times the calls", last.calls/typical.calls)
	note(last.stolen > 1.5*typical.stolen+noticeable, "its host withheld %s cores, against %s", cores(last.stolen), cores(typical.stolen))
	note(last.queued > 1.5*typical.queued+noticeable, "it queued for %s cores, against %s", cores(last.queued), cores(typical.queued))
	note(slow[sentLate] > slow[slowCharged]+slow[slowDenied], "its generator made most of its slow calls")
	note(len(found) == 0, "not by its calls, a fault or its cores")
	return ": " + strings.Join(found, "; ")
}
