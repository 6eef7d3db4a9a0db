package verify

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Promise names one of Tollgate's eight promises.
type Promise string

// The promises.
const (
	Saved      Promise = "saved"
	Forward    Promise = "forward"
	Revoked    Promise = "revoked"
	Bounded    Promise = "bounded"
	Sessions   Promise = "sessions"
	SameAnswer Promise = "same answer"
	Local      Promise = "local"
	CaughtUp   Promise = "caught up"
)

// Promises lists them in their usual order.
var Promises = []Promise{Saved, Forward, Revoked, Bounded, Sessions, SameAnswer, Local, CaughtUp}

// Report is the verdict on a record, with the measures that bars are set on.
// Times are Unix nanoseconds, and durations nanoseconds.
type Report struct {
	Promises []Finding `json:"promises"`
	// Starved is set if Local was broken, but only by calls that a stall of the machine had held up.
	Starved bool `json:"starved,omitempty"`

	Calls         int64 `json:"calls"`
	Decided       int64 `json:"decided"` // answers that named a version
	WrongAllows   int64 `json:"wrong_allows"`
	WrongRefusals int64 `json:"wrong_refusals"`
	// Unjudged answers hung on so many changes of unknown outcome that the
	// verifier gave up on them.
	Unjudged       int64 `json:"unjudged"`
	unjudgedAllows int64
	// UnexplainedAllows are the unjudged ones that were wrong under every combination that was tried. They fail a run.
	UnexplainedAllows int64 `json:"unexplained_allows"`
	UnknownChanges    int   `json:"unknown_changes"`

	Admission Admission              `json:"admission"`
	ByWindow  map[int64]Admission    `json:"admission_by_window"` // by length in seconds; a call counts under its shortest
	ByTenant  map[string]Admission   `json:"admission_by_tenant"` // of Options.Watch
	ByTime    map[Period]Admission   `json:"-"`                   // calls that no limit matches are in none
	Windows   []WindowUse            `json:"windows"`             // of Options.Watch, in order of time
	Replays   map[Moment]Replay      `json:"-"`
	Served    map[GateSecond]Service `json:"-"`

	Usage *UsageTotals `json:"usage,omitempty"` // if the record has usage

	Revocation Revocation `json:"revocation"`
	Stale      Stale      `json:"stale"`
	// LongestPause is the longest that changes were waiting with none acknowledged.
	LongestPause time.Duration `json:"longest_pause"`
	Pauses       []Pause       `json:"pauses"` // those of a second or more
	Recoveries   []Recovery    `json:"recoveries"`
}

// Finding says how one promise fared.
type Finding struct {
	Promise    Promise  `json:"promise"`
	Checked    int64    `json:"checked"` // the cases that could have broken it; zero means that the run did not test it
	Violations int64    `json:"violations"`
	Stories    []string `json:"stories,omitempty"` // the first few of each kind
}

// Admission compares the cluster with one central counter that is handed the
// same calls, those that the policy allows, in the order in which they were sent.
// A window is over its limit if that counter had to refuse a call for it.
type Admission struct {
	Within  int64 `json:"within"`  // calls in no window that was over
	Allowed int64 `json:"allowed"` // of those, the allowed
	Limited int64 `json:"limited"` // of those, the 429s; the rest got a 503 or no answer
	Down    int64 `json:"down"`    // of the rest, those that a gate which was down left unanswered or found stale

	Owed int64 `json:"owed"` // units that the counter granted in windows that were over
	Got  int64 `json:"got"`  // units that the cluster granted in them
}

// FirstTime is the share of within-limit calls that were allowed, or 1 if there were none.
func (a Admission) FirstTime() float64 { return share(a.Allowed, a.Within) }

// FirstTimeUp is FirstTime, on the gates that were up.
func (a Admission) FirstTimeUp() float64 { return share(a.Allowed, a.Within-a.Down) }

// OverShare is how much of their limit the tenants over it got, or 1 if there were none.
func (a Admission) OverShare() float64 { return share(a.Got, a.Owed) }

func share(part, whole int64) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

func (a Admission) plus(b Admission) Admission {
	return Admission{a.Within + b.Within, a.Allowed + b.Allowed, a.Limited + b.Limited, a.Down + b.Down, a.Owed + b.Owed, a.Got + b.Got}
}

// WindowUse is one window of one limit, in units.
type WindowUse struct {
	Tenant  string `json:"tenant"`
	Name    string `json:"name"`
	Start   int64  `json:"start"` // Unix seconds
	Seconds int64  `json:"seconds"`
	Limit   int64  `json:"limit"` // the highest that could apply to it
	Demand  int64  `json:"demand"`
	Central int64  `json:"central"` // what one central counter granted
	Spent   int64  `json:"spent"`   // what the cluster granted
}

// Revocation counts the calls that were sent with a key after its revocation
// was acknowledged.
type Revocation struct {
	Calls      int64           `json:"calls"`
	Allows     int64           `json:"allows"`
	After100ms int64           `json:"allows_after_100ms"`
	After2s    int64           `json:"allows_after_2s"`
	WorstLag   time.Duration   `json:"worst_lag"`
	Lags       []RevocationLag `json:"lags"` // for each change that revoked keys, in order of version
}

// RevocationLag is how long after one acknowledgement the last allow was sent.
type RevocationLag struct {
	Change       string        `json:"change"`
	Acknowledged int64         `json:"acknowledged"`
	Lag          time.Duration `json:"lag"` // zero if there was none
}

// Stale counts the answers with that reason. A region is touched from a fault
// on any of its nodes until, after the repair, the gate has decided again.
type Stale struct {
	Total     int64            `json:"total"`
	Untouched int64            `json:"untouched"`
	Up        int64            `json:"up"` // at gates that no fault had struck themselves
	ByRegion  map[string]int64 `json:"by_region"`
}

// Pause is a time in which changes were waiting and none was acknowledged.
type Pause struct {
	From   int64         `json:"from"`
	Length time.Duration `json:"length"`
}

// Recovery is how long a gate took to decide again after a repair, to 10 ms.
// A gate that was sent no call after the repair has none.
type Recovery struct {
	Gate  string        `json:"gate"`
	Verb  string        `json:"verb"`
	At    int64         `json:"at"`
	Took  time.Duration `json:"took"`
	Never bool          `json:"never"` // Took is then the time to the last call that it was sent
	// Unready is for how much longer, after a start, its clients waited for it to pass /readyz.
	Unready time.Duration `json:"unready"`
}

// Held reports whether every promise held.
func (r *Report) Held() bool { return len(r.Broken()) == 0 }

// Broken lists the promises that did not hold.
func (r *Report) Broken() (broken []Promise) {
	for _, f := range r.Promises {
		if f.Violations > 0 {
			broken = append(broken, f.Promise)
		}
	}
	return broken
}

// Print writes the verdict for a person to read.
func (r *Report) Print(w io.Writer) {
	for _, f := range r.Promises {
		switch {
		case f.Violations > 0:
			fmt.Fprintf(w, "%-12s BROKEN    %d violations in %d cases\n", f.Promise, f.Violations, f.Checked)
		case f.Checked == 0:
			fmt.Fprintf(w, "%-12s untested\n", f.Promise)
		default:
			fmt.Fprintf(w, "%-12s held      %d cases\n", f.Promise, f.Checked)
		}
		for _, story := range f.Stories {
			fmt.Fprintf(w, "  - %s\n", strings.ReplaceAll(story, "\n", "\n    "))
		}
	}
	fmt.Fprintf(w, "\n%d calls, %d decided: %d wrongful allows, %d wrongful refusals, %d not judged; %d changes of unknown outcome\n",
		r.Calls, r.Decided, r.WrongAllows, r.WrongRefusals, r.Unjudged, r.UnknownChanges)
	a, v := r.Admission, r.Revocation
	fmt.Fprintf(w, "admission: %.3f%% of %d within-limit calls allowed (%d limited); tenants over their limit got %.2f%% of %d units\n",
		100*a.FirstTime(), a.Within, a.Limited, 100*a.OverShare(), a.Owed)
	fmt.Fprintf(w, "revocation: of %d calls sent after it, %d allowed, %d after 100 ms, %d after 2 s; the last after %v\n",
		v.Calls, v.Allows, v.After100ms, v.After2s, v.WorstLag.Round(time.Millisecond))
	fmt.Fprintf(w, "stale: %d, %d of them where no fault was; longest pause in changes: %v\n",
		r.Stale.Total, r.Stale.Untouched, r.LongestPause.Round(time.Millisecond))
	for _, rec := range r.Recoveries {
		outcome := "decided again after"
		if rec.Never {
			outcome = "had still not decided after"
		}
		fmt.Fprintf(w, "%s of %s: %s %v", rec.Verb, rec.Gate, outcome, rec.Took.Round(time.Millisecond))
		if rec.Unready > 0 {
			fmt.Fprintf(w, ", and its clients were back %v later", rec.Unready)
		}
		fmt.Fprintln(w)
	}
}

// A Period is the start and the end of a window, in Unix seconds.
type Period struct{ Start, End int64 }
