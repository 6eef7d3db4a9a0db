package report

import (
	"strings"
	"time"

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

// quotaMeters names the counter from which each cost of quota is read.
var quotaMeters = map[string]string{
	"waits_per_second":           "tollgate_quota_waits_total",
	"log_records_per_second":     "tollgate_quota_log_records_total",
	"region_records_per_second":  `tollgate_quota_records_total{scope="region"}`,
	"world_records_per_second":   `tollgate_quota_records_total{scope="world"}`,
	"quota_wan_bytes_per_second": `tollgate_quota_bytes_total{scope="world"}`,
}

func (r *run) measureQuota(f figures) {
	counters := cluster.Counters{}
	for _, p := range r.Processes {
		if len(p.Quota) > 0 {
			counters = p.Quota
		}
	}
	seconds := r.Seconds - r.Input.Scenario.WarmUp.Seconds()
	for name, metric := range quotaMeters {
		if total, found := counters.Sum(metric); found {
			f[name] = total / seconds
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
}
