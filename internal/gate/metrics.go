package gate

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
	checks                   [64]tally
	dealt                    atomic.Uint32
	sessions                 tally
	snapshots                atomic.Uint64
	verified                 atomic.Uint64 // JWTs
	copyUsed                 atomic.Bool
	shadowLimited            atomic.Uint64 // checks that a shadow limit would have refused
	crowdedOut               atomic.Uint64 // checks that would have been held, and found no place
	heldForUnits, heldAtEdge struct{ allowed, refused atomic.Uint64 }
	started                  time.Time // when counting began
}

type tally struct {
	byReason [policy.Reasons]atomic.Uint64
	latency  [len(usage.Histogram{})]atomic.Uint64
	took     atomic.Uint64 // the sum of those latencies, in microseconds
	shadowed atomic.Uint64 // the checks whose answer a shadow rule would have changed
	withRoom atomic.Uint64 // the checks that were refused while their limit had room
	_        [64]byte
}

func (t *tallies) count(a *Answer) { t.of(a).byReason[a.Reason].Add(1) }

func (t *tallies) of(a *Answer) *tally {
	if a.tally == nil {
		a.tally = &t.checks[t.dealt.Add(1)%uint32(len(t.checks))]
	}
	return a.tally
}

// observe counts the latency of so many calls.
func (t *tally) observe(took time.Duration, calls int) {
	t.latency[usage.LatencyBucket(took)].Add(uint64(calls))
	t.took.Add(uint64((max(took, 0)*time.Duration(calls) + time.Microsecond/2).Microseconds()))
}

func (t *tallies) totals() (sum reporter.Totals) {
	for i := range t.checks {
		for r := range sum.ByReason {
			sum.ByReason[r] += t.checks[i].byReason[r].Load()
		}
		for b := range sum.Latency {
			sum.Latency[b] += t.checks[i].latency[b].Load()
		}
		sum.Took += t.checks[i].took.Load()
	}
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

func (t *tallies) countSession(a *Answer) { t.sessions.byReason[a.Reason].Add(1) }

// No label takes its values from a call, so the number of series is fixed by the config.
var (
	decisionsMetric    = metric("decisions_total", "Checks answered.", "decision", "reason")
	sessionsMetric     = metric("session_requests_total", "Requests to start or end a session that were answered.", "decision", "reason")
	shadowMetric       = metric("quota_shadowed_total", "Checks that were allowed, and that a shadow limit would have refused.")
	withRoomMetric     = metric("refused_with_room_total", "Checks that got share_empty, apart from those of tenants that seem to be over their limit.")
	heldMetric         = metric("held_calls_total", "Checks that were held and not refused at once: for units, under a limit's waitMs, or for a window's edge to pass.", "until", "outcome")
	crowdedOutMetric   = metric("holds_refused_total", "Checks that would have been held, but their tenant or the gate had too many calls waiting.")
	shadowRuleMetric   = metric("rules_shadowed_total", "Checks whose answer a shadow rule would have changed.")
	verifiedMetric     = metric("jwts_verified_total", "JWTs that were not in the cache and took a turn to be verified, forged ones included.")
	snapshotsMetric    = metric("snapshots_total", "Snapshots loaded.")
	copyUsedMetric     = metric("copy_used", "1 if the gate started from the copy of the policy on its disk.")
	copyKeptMetric     = metric("copy_current", "1 while the gate has a whole and current copy of the policy on its disk.")
	droppedMetric      = metric("decision_log_dropped_total", "Sampled decisions that the log could not take.")
	exportedMetric     = metric("otlp_exported_total", "Spans and decision logs that the collector has accepted.", "signal")
	spansDroppedMetric = metric("spans_dropped_total", "Checks of sampled traces that got no span, because of otlp.spans_per_second.")
	readyMetric        = metric("ready", "1 while the gate holds a lease.")
	leaseMetric        = metric("lease_seconds", "What is left of the lease, of 1.9 s. At zero the gate refuses.")
	versionMetric      = metric("version", "The version applied.")
	waitingMetric      = metric("waiting_calls", "Calls that are waiting.")
	savingMetric       = metric("saving_sessions", "Sessions that are waiting for a keeper.")
	chosenMetric       = metric("keeper_chosen", "1 for the keeper that the gate follows.", "keeper")
	proofAgeMetric     = metric("proof_age_seconds", "Time since the newest proof was asked for, for each keeper that gives proofs.", "keeper")
	latencyMetric      = metric("decision_seconds", "How long checks took inside the gate, waits included. Checks that were shed or could not be read are left out.")
	unreportedMetric   = metric("usage_unreported_seconds", "For how long the gate has had counts of usage that no keeper would take.")
)

func metric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tollgate_gate_"+name, help, labels, nil)
}

// Describe makes a Gate a prometheus.Collector, of the kind whose series come and go.
func (g *Gate) Describe(chan<- *prometheus.Desc) {}

// Collect reports the gate's metrics.
func (g *Gate) Collect(out chan<- prometheus.Metric) {
	counter := func(d *prometheus.Desc, n uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(n), labels...)
	}
	gauge := func(d *prometheus.Desc, v float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, v, labels...)
	}
	checks := g.tallies.totals()
	out <- latencyHistogram(&checks)
	gauge(unreportedMetric, g.reporter.StuckFor().Seconds())
	for r := range policy.Reason(policy.Reasons) {
		reason := cmp.Or(r.String(), "none")
		counter(decisionsMetric, checks.ByReason[r], r.Decision(), reason)
		counter(sessionsMetric, g.tallies.sessions.byReason[r].Load(), r.Decision(), reason)
	}
	g.collectBank(counter, gauge)
	counter(shadowMetric, g.tallies.shadowLimited.Load())
	var shadowed, withRoom uint64
	for i := range g.tallies.checks {
		shadowed += g.tallies.checks[i].shadowed.Load()
		withRoom += g.tallies.checks[i].withRoom.Load()
	}
	counter(withRoomMetric, withRoom)
	counter(heldMetric, g.tallies.heldForUnits.allowed.Load(), "units", "allowed")
	counter(heldMetric, g.tallies.heldForUnits.refused.Load(), "units", "refused")
	counter(heldMetric, g.tallies.heldAtEdge.allowed.Load(), "edge", "allowed")
	counter(heldMetric, g.tallies.heldAtEdge.refused.Load(), "edge", "refused")
	counter(crowdedOutMetric, g.tallies.crowdedOut.Load())
	counter(shadowRuleMetric, shadowed)
	counter(verifiedMetric, g.tallies.verified.Load())
	counter(snapshotsMetric, g.tallies.snapshots.Load())
	if g.decisions != nil {
		counter(droppedMetric, g.decisions.dropped.Load())
	}
	if g.spans != nil {
		counter(spansDroppedMetric, g.spans.dropped.Load())
		counter(exportedMetric, g.spans.exporter.Spans.Load(), "spans")
		counter(exportedMetric, g.spans.exporter.Logs.Load(), "logs")
	}
	g.certs.Collect(out)
	gauge(copyUsedMetric, oneIf(g.tallies.copyUsed.Load()))
	if g.copy != nil {
		gauge(copyKeptMetric, oneIf(g.copy.Current()))
	}
	gauge(readyMetric, oneIf(g.Ready()))
	gauge(leaseMetric, g.LeaseLeft().Seconds())
	gauge(versionMetric, float64(g.mirror.version()))
	gauge(waitingMetric, float64(g.waiting.Load()))
	gauge(savingMetric, float64(g.sessions.saving.Load()))
	chosen, _ := g.keepers.choice()
	for _, k := range g.keepers.all {
		gauge(chosenMetric, oneIf(k == chosen), k.Name)
		if s := k.seen(); s.proofs {
			gauge(proofAgeMetric, (g.clock.Now().Mono - s.askedMono).Seconds(), k.Name)
		}
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
