package check

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/gate/reporter"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
)

// tallies counts answers. One counter for all cores would be the only memory that checks share
// and write, so each Answer, which lives long and stays with a core, counts in one of many.
type tallies struct {
	checks     [64]tally
	dealt      atomic.Uint32
	verified   atomic.Uint64 // JWTs
	crowdedOut atomic.Uint64 // checks that would have been held, and found no place

	heldForUnits, heldAtEdge struct{ allowed, refused atomic.Uint64 }
}

type tally struct {
	byReason      [policy.Reasons]atomic.Uint64
	latency       [len(usage.Histogram{})]atomic.Uint64
	took          atomic.Uint64 // the sum of those latencies, in microseconds
	shadowed      atomic.Uint64 // the checks whose answer a shadow rule would have changed
	shadowLimited atomic.Uint64 // the checks that a shadow limit would have refused
	withRoom      atomic.Uint64 // the checks that were refused while their limit had room
	_             [64]byte
}

func (t *tallies) count(a *Answer) { t.of(a).byReason[a.Reason].Add(1) }

func (t *tallies) of(a *Answer) *tally {
	if a.tally == nil {
		a.tally = &t.checks[t.dealt.Add(1)%uint32(len(t.checks))]
	}
	return a.tally
}

// countAll counts the answers of a batch, by their reasons.
func (t *tally) countAll(answered *[policy.Reasons]uint8, took time.Duration) {
	all := 0
	for reason, n := range answered {
		if n > 0 {
			t.byReason[reason].Add(uint64(n))
			all += int(n)
		}
	}
	t.observe(took, all)
}

// observe counts the latency of so many calls.
func (t *tally) observe(took time.Duration, calls int) {
	t.latency[usage.LatencyBucket(took)].Add(uint64(calls))
	t.took.Add(uint64((max(took, 0)*time.Duration(calls) + time.Microsecond/2).Microseconds()))
}

// Totals returns the counts of all checks so far.
func (k *Checker) Totals() (sum reporter.Totals) {
	t := &k.tallies
	for i := range t.checks {
		for r := range sum.ByReason {
			sum.ByReason[r] += t.checks[i].byReason[r].Load()
		}
		for b := range sum.Latency {
			sum.Latency[b] += t.checks[i].latency[b].Load()
		}
		sum.Took += t.checks[i].took.Load()
	}
	sum.Adjusted = k.tickets.adjusted.Load()
	return sum
}

func latencyHistogram(t *reporter.Totals) prometheus.Metric {
	buckets, calls := map[float64]uint64{}, uint64(0)
	for i, bound := range usage.LatencyBounds {
		calls += t.Latency[i]
		buckets[bound.Seconds()] = calls
	}
	return prometheus.MustNewConstHistogram(latencyMetric, t.Latency.Calls(), float64(t.Took)/1e6, buckets)
}

// No label takes its values from a call, so the number of series is fixed by the config.
var (
	decisionsMetric    = metric("decisions_total", "Checks answered.", "decision", "reason")
	shadowMetric       = metric("quota_shadowed_total", "Checks that were allowed, and that a shadow limit would have refused.")
	withRoomMetric     = metric("refused_with_room_total", "Checks that got share_empty, apart from those of tenants that seem to be over their limit.")
	heldMetric         = metric("held_calls_total", "Checks that were held and not refused at once: for units, under a limit's waitMs, or for a window's edge to pass.", "until", "outcome")
	crowdedOutMetric   = metric("holds_refused_total", "Checks that would have been held, but their tenant or the gate had too many calls waiting.")
	shadowRuleMetric   = metric("rules_shadowed_total", "Checks whose answer a shadow rule would have changed.")
	verifiedMetric     = metric("jwts_verified_total", "JWTs that were not in the cache and took a turn to be verified, forged ones included.")
	droppedMetric      = metric("decision_log_dropped_total", "Sampled decisions that the log could not take.")
	exportedMetric     = metric("otlp_exported_total", "Spans and decision logs that the collector has accepted.", "signal")
	spansDroppedMetric = metric("spans_dropped_total", "Checks of sampled traces that got no span, because of otlp.spans_per_second.")
	waitingMetric      = metric("waiting_calls", "Calls that are waiting.")
	latencyMetric      = metric("decision_seconds", "How long checks took inside the gate, waits included. Checks that were shed or could not be read are left out.")
)

func metric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tollgate_gate_"+name, help, labels, nil)
}

// Collect reports the metrics of checks.
func (k *Checker) Collect(out chan<- prometheus.Metric) {
	counter := func(d *prometheus.Desc, n uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(n), labels...)
	}
	t, totals := &k.tallies, k.Totals()
	out <- latencyHistogram(&totals)
	out <- prometheus.MustNewConstMetric(waitingMetric, prometheus.GaugeValue, float64(k.waiting.Load()))
	for r := range policy.Reason(policy.Reasons) {
		counter(decisionsMetric, totals.ByReason[r], r.Decision(), cmp.Or(r.String(), "none"))
	}
	var shadowed, shadowLimited, withRoom uint64
	for i := range t.checks {
		shadowed += t.checks[i].shadowed.Load()
		shadowLimited += t.checks[i].shadowLimited.Load()
		withRoom += t.checks[i].withRoom.Load()
	}
	k.tickets.collect(counter)
	counter(shadowRuleMetric, shadowed)
	counter(shadowMetric, shadowLimited)
	counter(withRoomMetric, withRoom)
	counter(heldMetric, t.heldForUnits.allowed.Load(), "units", "allowed")
	counter(heldMetric, t.heldForUnits.refused.Load(), "units", "refused")
	counter(heldMetric, t.heldAtEdge.allowed.Load(), "edge", "allowed")
	counter(heldMetric, t.heldAtEdge.refused.Load(), "edge", "refused")
	counter(crowdedOutMetric, t.crowdedOut.Load())
	counter(verifiedMetric, t.verified.Load())
	if k.decisions != nil {
		counter(droppedMetric, k.decisions.dropped.Load())
	}
	if k.spans != nil {
		counter(spansDroppedMetric, k.spans.dropped.Load())
		counter(exportedMetric, k.spans.exporter.Spans.Load(), "spans")
		counter(exportedMetric, k.spans.exporter.Logs.Load(), "logs")
	}
}
