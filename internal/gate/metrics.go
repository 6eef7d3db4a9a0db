package gate

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/policy"
)

// tallies counts what the gate does besides checks.
type tallies struct {
	sessions  [policy.Reasons]atomic.Uint64
	snapshots atomic.Uint64
	copyUsed  atomic.Bool
	started   time.Time // when counting began
}

func (t *tallies) countSession(a *Answer) { t.sessions[a.Reason].Add(1) }

// No label takes its values from a call, so the number of series is fixed by the config.
var (
	sessionsMetric   = metric("session_requests_total", "Requests to start or end a session that were answered.", "decision", "reason")
	snapshotsMetric  = metric("snapshots_total", "Snapshots loaded.")
	copyUsedMetric   = metric("copy_used", "1 if the gate started from the copy of the policy on its disk.")
	copyKeptMetric   = metric("copy_current", "1 while the gate has a whole and current copy of the policy on its disk.")
	readyMetric      = metric("ready", "1 while the gate holds a lease.")
	leaseMetric      = metric("lease_seconds", "What is left of the lease, of 1.9 s. At zero the gate refuses.")
	versionMetric    = metric("version", "The version applied.")
	savingMetric     = metric("saving_sessions", "Sessions that are waiting for a keeper.")
	chosenMetric     = metric("keeper_chosen", "1 for the keeper that the gate follows.", "keeper")
	proofAgeMetric   = metric("proof_age_seconds", "Time since the newest proof was asked for, for each keeper that gives proofs.", "keeper")
	unreportedMetric = metric("usage_unreported_seconds", "For how long the gate has had counts of usage that no keeper would take.")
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
	g.Checker.Collect(out)
	gauge(unreportedMetric, g.reporter.StuckFor().Seconds())
	for r := range policy.Reason(policy.Reasons) {
		counter(sessionsMetric, g.tallies.sessions[r].Load(), r.Decision(), cmp.Or(r.String(), "none"))
	}
	if !g.bankHangs() { // these would wait for it, and a gate that is stuck needs its other metrics most
		g.collectBank(counter, gauge)
		gauge(versionMetric, float64(g.mirror.version()))
	}
	counter(snapshotsMetric, g.tallies.snapshots.Load())
	g.certs.Collect(out)
	gauge(copyUsedMetric, oneIf(g.tallies.copyUsed.Load()))
	if g.copy != nil {
		gauge(copyKeptMetric, oneIf(g.copy.Current()))
	}
	gauge(readyMetric, oneIf(g.Ready()))
	gauge(leaseMetric, g.LeaseLeft().Seconds())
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
