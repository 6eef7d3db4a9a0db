// Package report measures a run from its record, holds the figures against the
// scenario's bars, and writes the result for programs, for a browser and for a
// terminal. Whether the promises held is for package verify to say.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/flood"
	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/load"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
	"github.com/tollgate/tollgate/lab/wan"
)

// Input is all that a report is made from.
type Input struct {
	Scenario     *scenario.Scenario
	Data         *data.Set
	Record       string
	Floors       []string // records of calls to a server that does nothing
	Processes    []Process
	Verdict      *verify.Report
	Crashes      error
	Machines     []host.Condition // of each that took part
	PromisesOnly bool
}

// Process is what one process of the generator leaves beside its calls.
type Process struct {
	Gates   []string // whose clients it played
	Start   int64
	Effort  load.Effort
	Usage   []Sample
	Quota   cluster.Counters           // how far they rose after the warm-up
	Silent  []string                   // keepers that took no change after the run, though every fault was repaired
	Flooded *flood.Delays              // nil unless it sent a flood
	Callers map[string][]time.Duration // the latency of each call, by the name of its callers
	Library *LibraryCalls              // nil unless it sent any
	Garbage load.Garbage
	Pauses  []load.Pause
	// WitnessQueued is set if the witness of those pauses had no real-time priority.
	WitnessQueued bool
}

// Sample is what had been used by some time.
type Sample struct {
	At int64
	cluster.Usage
	Lab host.Use // of the generator's own process
}

// Report is the result of a run. Times in it are seconds from Start, unless they are the verifier's.
type Report struct {
	Scenario string           `json:"scenario"`
	About    string           `json:"about"`
	Seed     uint64           `json:"seed"`
	DataSeed uint64           `json:"data_seed"`
	Scale    float64          `json:"scale"`
	Start    time.Time        `json:"start"`
	Seconds  float64          `json:"seconds"`
	WarmUp   float64          `json:"warm_up"` // seconds
	Setting  string           `json:"setting"`
	Passed   bool             `json:"passed"`
	Failures []string         `json:"failures"` // why not
	Void     []string         `json:"void"`     // faults of the machine, for which the run neither passed nor failed
	Warnings []string         `json:"warnings"`
	Bars     []Bar            `json:"bars"`
	Figures  map[string]Value `json:"figures"`
	Answers  map[string]int64 `json:"answers"` // by reason

	Generator     load.Effort    `json:"generator"`
	MachinePauses []MachinePause `json:"machine_pauses"`
	Verdict       *verify.Report `json:"verdict"`
	Faults        []Mark         `json:"faults"`
	Regions       []Timeline     `json:"regions"`
	Floor         *Timeline      `json:"floor,omitempty"`
	Spending      []Spending     `json:"spending"`
	Usage         Usage          `json:"usage"`
	Time          TimeTable      `json:"time"`
}

// Bar is how one of the scenario's bars fared.
type Bar struct {
	Bar   scenario.Bar `json:"bar"`
	Got   string       `json:"got"`
	Met   bool         `json:"met"`
	Binds bool         `json:"binds"` // on the verdict
}

// Mark is a fault, a repair or a scripted change.
type Mark struct {
	At   float64 `json:"at"`
	What string  `json:"what"`
	Harm bool    `json:"harm"`
}

// Watched lists the tenants whose windows the verifier is to report.
func Watched(d *data.Set) []string {
	ids := d.Samples()
	for _, g := range d.Groups {
		ids = append(ids, d.Members(&g)...)
	}
	return ids
}

// Groups maps each named tenant's id to its name in the scenario.
func Groups(d *data.Set) map[string]string {
	names := map[string]string{}
	for _, g := range d.Groups {
		for _, id := range d.Members(&g) {
			names[id] = g.Name
		}
	}
	return names
}

// Homes maps each named tenant's id to its first home region.
func Homes(d *data.Set) map[string]string {
	homes := map[string]string{}
	for _, g := range d.Groups {
		for i, id := range d.Members(&g) {
			homes[id] = wan.Regions[g.Callers.HomeOf(i, 0)]
		}
	}
	return homes
}

// run is a run as it has been measured.
type run struct {
	Input
	*Report
	start                       int64
	gates                       []string
	calls, floor                *tally
	events                      *record.Events
	changes, revocations, visit *latencies // how long an acknowledgement took
}

// Build reads the record and judges the run.
func Build(in Input) (*Report, error) {
	s := in.Scenario
	r := &run{Input: in, start: in.Processes[0].Start, Report: &Report{
		Scenario: s.Name, About: s.About, Seed: s.Seed, DataSeed: in.Data.Seed, Scale: s.Scale,
		Seconds: s.Duration.Seconds(), WarmUp: s.WarmUp.Seconds(), Verdict: in.Verdict, Failures: []string{},
	}}
	r.Start = time.Unix(0, r.start).UTC()
	for _, p := range in.Processes {
		r.Generator.Add(p.Effort)
	}
	r.Usage = usageOf(in.Processes, r.start)
	if err := r.read(); err != nil {
		return nil, err
	}
	r.Spending, r.Faults = r.spending(), r.marks()
	r.Report.Verdict.Windows = nil // Spending has their sums, and thousands of tenants would swell the files
	r.measure()
	r.Time = r.timeTable()
	r.judge()
	return r.Report, nil
}

func (r *run) read() error {
	setup, err := record.ReadSetup(r.Record)
	if err != nil {
		return err
	}
	s := r.Input.Scenario
	r.Setting = fmt.Sprintf("%s keys, %s tenants, %s rules, %s sessions; %d gates asked over %s; judged on %d cores",
		Count(float64(s.Data.Keys)), Count(float64(s.Data.Tenants)), Count(float64(s.Data.Rules)), Count(float64(s.Data.Sessions)),
		len(setup.Gates), s.Clients.Protocol, runtime.NumCPU())
	if r.calls, err = r.count(setup.Gates, r.Record); err != nil {
		return err
	}
	r.gates, r.Regions, r.Answers = setup.Gates, r.calls.timelines(), r.calls.answers()
	if len(r.Floors) > 0 {
		if r.floor, err = r.count([]string{"floor/idle"}, r.Floors...); err != nil {
			return err
		}
		r.Floor = &r.floor.timelines()[0]
	}
	if r.events, err = record.ReadEvents(r.Record); err != nil {
		return err
	}
	r.timeAcknowledgements()
	return nil
}

// timeAcknowledgements times the run's changes and sessions. One that was never acknowledged is late.
func (r *run) timeAcknowledgements() {
	r.changes, r.revocations, r.visit = newLatencies(), newLatencies(), newLatencies()
	add := func(to *latencies, first, last record.Attempt) {
		if t := r.seconds(first.Sent); t >= 0 && t < r.Seconds && last.Outcome != record.Rejected {
			to.add(last.Answered-first.Sent, last.Outcome != record.Saved)
		}
	}
	for _, c := range r.events.Changes {
		add(r.changes, c.Attempts[0], c.Attempts[len(c.Attempts)-1])
		if len(c.Edits) > 0 && c.Edits[0].GetRevokeKey() != nil {
			add(r.revocations, c.Attempts[0], c.Attempts[len(c.Attempts)-1])
		}
	}
	for _, s := range r.events.Sessions {
		if !s.Forged {
			add(r.visit, s.Attempt, s.Attempt)
		}
	}
}

func (r *run) seconds(t int64) float64 { return time.Duration(t - r.start).Seconds() }

func (r *run) marks() []Mark {
	marks := []Mark{}
	for _, f := range r.events.Faults {
		what := f.Verb
		for _, target := range f.Targets {
			what += " " + target
		}
		if at := r.seconds(f.Began); at < r.Seconds {
			marks = append(marks, Mark{at, what, scenario.Repairs[cluster.Verb(f.Verb)] != ""})
		}
	}
	for _, e := range r.Input.Scenario.Changes.Events {
		marks = append(marks, Mark{At: e.At.Seconds(), What: map[bool]string{true: "revoke ", false: "limit "}[e.Revoke] + e.Tenant})
	}
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.At, b.At) })
	return marks
}

const missedBar = "it missed the bar"

func (r *run) hold(bar scenario.Bar) Bar {
	c, _ := bar.Parse() // the scenario is valid
	v, measured := r.Figures[c.Figure]
	got := cmp.Or(v.Text, "not measured")
	if other, known := r.Figures[c.Against]; c.Bound == nil {
		c.Bound, measured, got = new(scenario.Number(other.Value)), measured && known, got+" against "+r.Text(c.Against)
	}
	return Bar{bar, got, measured && c.Holds(v.Value, float64(*c.Bound)), !r.PromisesOnly}
}

func (r *run) judge() {
	fail := func(format string, args ...any) { r.Failures = append(r.Failures, fmt.Sprintf(format, args...)) }
	warn := func(format string, args ...any) { r.Warnings = append(r.Warnings, fmt.Sprintf(format, args...)) }
	verdict := r.Input.Verdict
	for _, promise := range verdict.Broken() {
		fail("the promise %q was broken", promise)
	}
	if r.Crashes != nil {
		fail("%v", r.Crashes)
	}
	if verdict.Decided == 0 {
		fail("no call was decided, so nothing was tested")
	}
	for _, bar := range r.Input.Scenario.AllBars() {
		b := r.hold(bar)
		if r.Bars = append(r.Bars, b); b.Binds && !b.Met {
			fail("%s %q: %s", missedBar, bar, b.Got)
		}
	}
	if g := r.Generator; !g.KeptUp() {
		warn("The generator could not keep up: it came to %s of the calls over 2 ms late, and to one %s late. The latencies include that.",
			percent(float64(g.Behind)/float64(g.Calls)), duration(g.WorstLag.Seconds()))
	}
	if r.Figures["machine_paused"].Value > 0.0005 { // half of what a p99.9 leaves out
		warn("The machine paused for %s of the run, so the tail says little about the cluster. The latencies include that.", r.Text("machine_paused"))
	}
	if r.Figures["lab_collections"].Value > 0 {
		warn("The generator ran short of memory, and collected garbage %s times during the traffic.", r.Text("lab_collections"))
	}
	if n := r.Generator.Skipped; n > 0 {
		warn("%d changes and sessions were left out, because too many were waiting for an answer.", n)
	}
	for _, p := range r.Processes {
		if len(p.Silent) > 0 {
			fail("%v still took no change, minutes after the last repair", p.Silent)
		}
		if p.WitnessQueued && len(p.Pauses) > 0 {
			warn("The lab may not use real-time priority, so the machine's pauses include the witness's waits for a core.")
		}
	}
	if verdict.UnexplainedAllows > 0 {
		fail("%d allows were wrong under every outcome of the unacknowledged changes that the verifier had time to try", verdict.UnexplainedAllows)
	}
	if verdict.Unjudged > 0 {
		warn("%d answers were not judged, because they hung on too many changes of unknown outcome.", verdict.Unjudged)
	}
	for _, machine := range r.Machines {
		r.Void = append(r.Void, machine.Faults()...)
	}
	if len(r.Failures) == 1 && verdict.Starved { // that failure is "local"
		r.Void = append(r.Void, "the machine was starved: its stalls held up the answers that were slow, so no gate can be blamed for them")
	}
	r.Passed = len(r.Failures) == 0 && len(r.Void) == 0
}

// Voided is an error that says why the run is void, or nil if it is not.
func (r *Report) Voided() error {
	if len(r.Void) == 0 {
		return nil
	}
	return errors.New("the run is void: " + strings.Join(r.Void, "; "))
}

// LibraryCalls counts the calls that went through the Go client, and those of them that were not allowed.
type LibraryCalls struct{ Sent, Failed int }
