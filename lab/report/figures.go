package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
	"github.com/tollgate/tollgate/lab/wan"
)

// Value is a figure, in seconds, bytes, or parts of one, and as a person would write it.
// A figure that the run gave nothing to measure by is absent, and misses any bar.
type Value struct {
	Value float64 `json:"value"`
	Text  string  `json:"text"`
}

// The figures that bars can be set on, each with its way of being written.
// lab/scenario/README.md says what they mean.
var (
	ofRun = map[string]func(float64) string{
		"rate": Count, "per_cpu_second": Count, "cores": cores, "lab_cores": cores,
		worstSecond: duration, worstCalmSecond: duration, "allowed_tail": duration, "allowed_cold_tail": duration,
		"behind": percent, "lab_collections": Count, "lab_garbage": size,
		"machine_paused": percent, "machine_pauses": Count, "longest_machine_pause": duration,
		"allows_after_revocation": Count, "allows_after_100ms": Count, "calls_after_revocation": Count,
		"first_time_up": percent, "stale": Count, "stale_up": Count, "stale_elsewhere": Count, "pause": duration, "recovery": duration,
		"change_p99": duration, "revocation_p99": duration, "session_p99": duration, "sessions_per_second": Count,
		"revocation_saved": duration, "revocation_applied": duration, "revocation_enforced": duration,
		"gate_memory": size, "keeper_memory": size, "wan_bytes_per_second": size,
		"moves": Count, "log_records_per_second": Count, "region_records_per_second": Count, "world_records_per_second": Count,
		"quota_wan_bytes_per_second": size, "waited": percent,
		"library_calls": Count, "library_failed": Count, "counts": yesOrNo, "edge_p99": duration, "edge_p99_excess": duration,
	}
	ofCalls     = map[string]func(float64) string{"p50": duration, "p99": duration, "p99.9": duration, "late": percent}
	ofAdmission = map[string]func(float64) string{"first_time": percent, "over_share": percent}
	ofSpan      = map[string]func(float64) string{"of_central": percent, "of_central_unprobed": percent, "lost_up": Count, "refused": Count, "worst_window": percent}
	ofTenant    = map[string]func(float64) string{"later_windows": percent, "refused_for": duration}
)

const (
	floor           = "floor"
	atHome, away    = "home", "away"
	worstSecond     = "worst_second_p99"
	worstCalmSecond = "worst_calm_second_p99"
)

var percentiles = map[string]float64{"p50": 50, "p99": 99, "p99.9": 99.9}

var windowNames = map[int64]string{1: "1s", 10: "10s", 60: "1m", 3600: "1h", 86400: "24h", 31 * 86400: "month"}

// catalogue lists every figure that a run of a scenario can have.
func catalogue(s *scenario.Scenario) map[string]func(float64) string {
	all := map[string]func(float64) string{}
	add := func(scope string, families ...map[string]func(float64) string) {
		for _, family := range families {
			for name, format := range family {
				all[scoped(scope, name)] = format
			}
		}
	}
	add("", ofRun, ofCalls, ofAdmission, ofSpan)
	add(scenario.Crowd, ofCalls, ofAdmission, ofSpan)
	add(floor, ofCalls)
	add(warm, ofCalls, ofAdmission, ofWarmth)
	add(scoped(warm, floor), ofCalls)
	add(warmSeconds, ofAdmission)
	for name := range percentiles {
		all[scoped(warmSockets, name)] = duration
	}
	for _, region := range wan.Regions {
		add(region, ofCalls, ofLoad)
		all[scoped(region, worstSecond)], all[scoped(region, worstCalmSecond)] = duration, duration
	}
	for _, window := range windowNames {
		add(window, ofAdmission)
	}
	for _, t := range s.Tenants {
		add(t.Name, ofCalls, ofAdmission, ofSpan, ofTenant)
		add(scoped(t.Name, atHome), ofSpan)
		add(scoped(t.Name, away), ofSpan)
	}
	for _, c := range s.Callers {
		add(c.Name, ofCallers)
	}
	for _, name := range barFigures(s) {
		if figure, span, _ := scenario.CutSpan(name); span != nil && all[figure] != nil {
			scope, last := figure[:max(strings.LastIndex(figure, "."), 0)], figure[strings.LastIndex(figure, ".")+1:]
			ofRegion := slices.Contains(wan.Regions, scope) && (last == "late" || last == "p99" || ofLoad[last] != nil)
			if ofSpan[last] != nil || ofRegion || ofAdmission[figure] != nil {
				all[name] = all[figure]
			}
		}
	}
	return all
}

// barFigures lists the figures that the scenario's bars name.
func barFigures(s *scenario.Scenario) (names []string) {
	for _, bar := range s.AllBars() {
		c, malformed := bar.Parse()
		if malformed != nil {
			continue
		}
		if names = append(names, c.Figure); c.Bound == nil {
			names = append(names, c.Against)
		}
	}
	return names
}

func scoped(scope, name string) string { return strings.TrimPrefix(scope+"."+name, ".") }

// CheckBars refuses bars on figures that do not exist.
func CheckBars(s *scenario.Scenario) (err error) {
	known := catalogue(s)
	for _, name := range barFigures(s) {
		if known[name] == nil {
			err = errors.Join(err, fmt.Errorf("a bar names %s, and there is no such figure: lab/scenario/README.md lists them", name))
		}
	}
	return err
}

// figures gathers values by name.
type figures map[string]float64

func (r *run) measure() {
	f := figures{}
	r.measureCalls(f)
	r.measureFloor(f)
	r.measureMachine(f)
	r.measureAdmission(f)
	r.measureAdmissionSpans(f)
	r.measureWarm(f)
	r.measureChanges(f)
	r.measureReplays(f)
	r.measureQuota(f)
	r.measureEdges(f)
	r.measureRefusals(f)
	r.measureFlood(f)
	r.measureCallers(f)
	r.countLibraryCalls(f)
	if u := r.Usage; u.cpu > 0 {
		f["per_cpu_second"] = f["rate"] * r.Seconds / u.cpu.Seconds()
		f["cores"], f["lab_cores"] = u.cpu.Seconds()/r.Seconds, u.lab.Seconds()/r.Seconds
		f["gate_memory"], f["keeper_memory"] = u.peakMemory("gate"), u.peakMemory("keeper")
		f["wan_bytes_per_second"] = float64(u.bytes) / r.Seconds
	}
	r.Figures = map[string]Value{}
	for name, format := range catalogue(r.Input.Scenario) {
		if v, ok := f[name]; ok {
			r.Figures[name] = Value{v, format(v)}
		}
	}
}

// calls sets the latencies of the worst of some cells, and the late share of them all.
func (f figures) calls(scope string, cells ...cell) {
	for _, c := range cells {
		for name, percentile := range percentiles {
			if name = scoped(scope, name); c.latencies != nil {
				f[name] = max(f[name], c.at(percentile))
			}
		}
	}
	if all := sum(cells); all.latencies != nil {
		f[scoped(scope, "late")] = float64(all.late()) / float64(all.TotalCount())
	}
}

func (r *run) measureCalls(f figures) {
	regions := r.calls.byRegion()
	f.calls("", regions...)
	for i, c := range regions {
		f.calls(r.calls.regions[i], c)
		f["rate"] += float64(c.decided()) / r.Seconds
		r.measureLoad(f, i)
	}
	for group := range len(r.Data.Groups) + 1 {
		name, cells := scenario.Crowd, []cell{}
		if group < len(r.Data.Groups) {
			name = r.Data.Groups[group].Name
		}
		for _, groups := range r.calls.byGroup {
			cells = append(cells, groups[group])
		}
		f.calls(name, cells...)
	}
	f["behind"] = float64(r.Generator.Behind) / float64(max(1, r.Generator.Calls))
}

func (f figures) admission(scope string, a verify.Admission) {
	if a.Within > 0 {
		f[scoped(scope, "first_time")] = a.FirstTime()
	}
	if a.Owed > 0 {
		f[scoped(scope, "over_share")] = a.OverShare()
	}
}

// plus is a with b added to it so many times.
func plus(a, b verify.Admission, times int64) verify.Admission {
	return verify.Admission{Within: a.Within + times*b.Within, Allowed: a.Allowed + times*b.Allowed, Owed: a.Owed + times*b.Owed, Got: a.Got + times*b.Got}
}

// Limiting everybody is fast and keeps every promise, so a run's speed counts only if it admitted this much after its warm-up.
const (
	countsFirstTime = 0.998
	countsOverShare = 0.95
)

func (r *run) measureAdmission(f figures) {
	v := r.Input.Verdict
	if f.admission("", v.Admission); v.Admission.Within > 0 {
		f["first_time_up"] = v.Admission.FirstTimeUp()
	}
	for seconds, name := range windowNames {
		f.admission(name, v.ByWindow[seconds])
	}
	crowd := v.Admission
	for _, g := range r.Data.Groups {
		var group verify.Admission
		for _, id := range r.Data.Members(&g) {
			group = plus(group, v.ByTenant[id], 1)
		}
		f.admission(g.Name, group)
		crowd = plus(crowd, group, -1)
	}
	f.admission(scenario.Crowd, crowd)

	spans := r.spans()
	harm := slices.IndexFunc(r.Faults, func(m Mark) bool { return m.Harm })
	for _, s := range r.Spending {
		for _, w := range s.Windows {
			if w.Central == 0 || r.seconds(w.Start*1e9) >= r.Seconds { // only stragglers fall after the end
				continue
			}
			share := float64(w.Spent) / float64(w.Central)
			begins := time.Duration(w.Start*1e9 - r.start)
			for suffix, span := range spans {
				if begins < span.To && begins+time.Duration(w.Seconds)*time.Second > span.From {
					f.least(scoped(s.Tenant, "worst_window")+suffix, share)
				}
			}
			if harm >= 0 && r.seconds(w.Start*1e9) >= r.Faults[harm].At+10 {
				f.least(scoped(s.Tenant, "later_windows"), share)
			}
		}
	}
}

func (r *run) countLibraryCalls(f figures) {
	for _, p := range r.Processes {
		if p.Library != nil {
			f["library_calls"], f["library_failed"] = float64(p.Library.Sent), float64(p.Library.Failed)
		}
	}
}

func (r *run) measureFlood(f figures) {
	for _, p := range r.Processes {
		if d := p.Flooded; d != nil && d.Enforced > 0 {
			f["revocation_saved"] = d.Saved.Seconds()
			f["revocation_applied"] = d.Applied.Seconds()
			f["revocation_enforced"] = d.Enforced.Seconds()
		}
	}
}

// measureRefusals finds, for each tenant, the longest time from a harm to a refusal, with no other harm between.
func (r *run) measureRefusals(f figures) {
	for group, g := range r.Data.Groups {
		longest := 0.0
		for n := range r.calls.refusals[group] {
			at := float64((n+1)*tenth) / 1e9
			for _, m := range slices.Backward(r.Faults) {
				if m.Harm && m.At < at {
					longest = max(longest, at-m.At)
					break
				}
			}
		}
		f[scoped(g.Name, "refused_for")] = longest
	}
}

func (f figures) most(name string, v float64) { f[name] = max(f[name], v) }

func (f figures) least(name string, v float64) {
	if old, ok := f[name]; !ok || v < old {
		f[name] = v
	}
}

func (r *run) measureChanges(f figures) {
	v := r.Input.Verdict
	if f["calls_after_revocation"] = float64(v.Revocation.Calls); v.Revocation.Calls > 0 {
		f["allows_after_revocation"], f["allows_after_100ms"] = float64(v.Revocation.Allows), float64(v.Revocation.After100ms)
	}
	maps.Copy(f, figures{"stale": float64(v.Stale.Total), "stale_up": float64(v.Stale.Up), "stale_elsewhere": float64(v.Stale.Untouched)})
	for _, recovery := range v.Recoveries {
		if f["recovery"] = max(f["recovery"], (recovery.Took + recovery.Unready).Seconds()); recovery.Never {
			f["recovery"] = Late
		}
	}
	if r.changes.TotalCount() > 0 {
		f["change_p99"], f["pause"] = r.changes.at(99), v.LongestPause.Seconds()
	}
	if r.revocations.TotalCount() > 0 {
		f["revocation_p99"] = r.revocations.at(99)
	}
	if n := r.visit.TotalCount(); n > 0 {
		f["session_p99"], f["sessions_per_second"] = r.visit.at(99), float64(n)/r.Seconds
	}
}

// Count writes a number to four digits, with k for thousands and M for millions.
func Count(n float64) string {
	switch {
	case n >= 999_950:
		return fmt.Sprintf("%.4gM", n/1e6)
	case n >= 10_000:
		return fmt.Sprintf("%.4gk", n/1e3)
	}
	return fmt.Sprintf("%.0f", n)
}

func cores(n float64) string { return fmt.Sprintf("%.2f", n) }

func times(n float64) string { return fmt.Sprintf("%.2f times", n) }

func yesOrNo(n float64) string { return map[bool]string{true: "yes", false: "no"}[n != 0] }

func percent(share float64) string { return fmt.Sprintf("%.3f%%", 100*share) }

func duration(seconds float64) string {
	switch {
	case seconds >= Late:
		return "late"
	case seconds >= 1:
		return fmt.Sprintf("%.2f s", seconds)
	}
	return fmt.Sprintf("%.3g ms", seconds*1e3)
}

func size(bytes float64) string {
	switch {
	case bytes >= 1<<30:
		return fmt.Sprintf("%.2f GiB", bytes/(1<<30))
	case bytes >= 1<<20:
		return fmt.Sprintf("%.1f MiB", bytes/(1<<20))
	}
	return fmt.Sprintf("%.1f KiB", bytes/(1<<10))
}
