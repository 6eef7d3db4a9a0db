package report

import (
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/verify"
)

// spans lists the parts of the run that are measured, each under the suffix that it gives a figure's
// name: the time after the warm-up, and every span that a bar names.
func (r *run) spans() map[string]scenario.Span {
	spans := map[string]scenario.Span{"": {From: r.Input.Scenario.WarmUp, To: scenario.Forever}}
	for _, name := range barFigures(r.Input.Scenario) {
		if figure, span, _ := scenario.CutSpan(name); span != nil {
			spans[strings.TrimPrefix(name, figure)] = *span
		}
	}
	return spans
}

// measureReplays compares each group with the central counter.
func (r *run) measureReplays(f figures) {
	for suffix, span := range r.spans() {
		sums := map[string]verify.Replay{}
		for at, replay := range r.Input.Verdict.Replays {
			group := at.Group
			if group == "" {
				group = scenario.Crowd
			}
			if t := time.Duration(at.Second-r.start/1e9) * time.Second; span.From <= t && t < span.To {
				sums[""], sums[group] = sums[""].Plus(replay), sums[group].Plus(replay)
				place := scoped(group, atHome)
				if at.Away {
					place = scoped(group, away)
				}
				sums[place] = sums[place].Plus(replay)
			}
		}
		for group, sum := range sums {
			if sum.Central > 0 {
				f[scoped(group, "of_central")+suffix] = float64(sum.Allowed) / float64(sum.Central)
				f[scoped(group, "refused")+suffix] = float64(sum.Refused)
				f[scoped(group, "lost_up")+suffix] = float64(max(sum.Central-sum.Allowed-sum.Down, 0))
			}
			if calls := sum.Central - sum.DownProbes; calls > 0 {
				f[scoped(group, "of_central_unprobed")+suffix] = float64(sum.Allowed) / float64(calls)
			}
		}
	}
}

// A meter is a counter that nodes export, and what each of its units stands for.
type meter struct {
	metric string
	worth  float64
}

// quotaMeters says where each cost of quota is read. The second meter is that of the first design
// (commit 85b82f1), which the lab still runs for comparison. In it each want had one answer.
var quotaMeters = map[string][]meter{
	"waits_per_second":           {{"tollgate_quota_waits_total", 1}, {"tollgate_gate_quota_waits_total", 1}},
	"log_records_per_second":     {{"tollgate_quota_log_records_total", 1}, {"tollgate_keeper_quota_moves_total", 1}},
	"region_records_per_second":  {{`tollgate_quota_records_total{scope="region"}`, 1}, {"tollgate_gate_quota_wants_total", 2}},
	"world_records_per_second":   {{`tollgate_quota_records_total{scope="world"}`, 1}},
	"quota_wan_bytes_per_second": {{`tollgate_quota_bytes_total{scope="world"}`, 1}},
}

func (r *run) measureQuota(f figures) {
	counters := cluster.Counters{}
	for _, p := range r.Processes {
		if len(p.Quota) > 0 {
			counters = p.Quota
		}
	}
	seconds := r.Seconds - r.Input.Scenario.WarmUp.Seconds()
	for name, meters := range quotaMeters {
		for _, m := range meters {
			if total, found := counters.Sum(m.metric); found {
				f[name] = total * m.worth / seconds
				break
			}
		}
	}
	var decided int64
	for _, cells := range r.calls.bySecond {
		decided += new(sum(cells[int(r.Input.Scenario.WarmUp.Seconds()):])).decided()
	}
	if waits, found := f["waits_per_second"]; found && decided > 0 {
		f["waited"] = waits * seconds / float64(decided)
	}
	if records, found := f["log_records_per_second"]; found {
		f["moves"] = records * seconds
	}
	f.busiestHolder(counters)
}

// busiestHolder finds the process that served the most waiting calls, as a multiple of the mean of
// those in its region that could have.
func (f figures) busiestHolder(counters cluster.Counters) {
	const (
		metric = "tollgate_quota_requests_served_total"
		name   = "busiest_holder"
		tooFew = 50 // for each process; chance alone divides fewer unevenly
	)
	type holders struct{ count, sum, most float64 }
	regions := map[string]holders{}
	for node, totals := range counters {
		if served, found := totals[metric]; found {
			h := regions[pki.Region(node)]
			regions[pki.Region(node)] = holders{h.count + 1, h.sum + served, max(h.most, served)}
		}
	}
	for _, h := range regions {
		f[name] = max(f[name], h.most/max(h.sum/h.count, tooFew))
	}
}
