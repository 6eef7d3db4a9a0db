package keeper

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/admin"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// metrics are labelled by region at most: never by tenant, key or gate.
type metrics struct {
	registry  *prometheus.Registry
	proofs    prometheus.Histogram
	snapshots prometheus.Counter

	quotaEntries, quotaRecords prometheus.Counter
}

func newMetrics(k *keeper) *metrics {
	r := prometheus.NewRegistry()
	r.MustRegister(k.certs, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		k.measureSelf(out)
		isRetired := func(g *tollgatev1.GateStatus) bool { return k.store.Regions().Retires(g.Region) }
		measureGates(out, slices.DeleteFunc(k.cluster.Gates(), isRetired))
	}))
	return &metrics{
		registry: r,
		proofs: promauto.With(r).NewHistogram(prometheus.HistogramOpts{
			Name: "tollgate_keeper_proof_seconds", Help: "Time from a gate's ask to its proof.",
			Buckets: []float64{.05, .1, .2, .3, .5, .75, 1, 1.5, 2},
		}),
		snapshots: promauto.With(r).NewCounter(prometheus.CounterOpts{
			Name: "tollgate_keeper_snapshots_total", Help: "Snapshots sent to gates.",
		}),
		quotaEntries: promauto.With(r).NewCounter(prometheus.CounterOpts{
			Name: "tollgate_quota_log_entries_total", Help: "Log entries that this keeper has written for quota.",
		}),
		quotaRecords: promauto.With(r).NewCounter(prometheus.CounterOpts{
			Name: "tollgate_quota_log_records_total", Help: "Draws, deposits, reports, seals, deals and appointments in those entries.",
		}),
	}
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

func (k *keeper) measureSelf(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tollgate_keeper_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	self, now := k.status(), k.clock.Now().Mono
	proven, _ := k.log.Proven()
	_, version := k.store.Tail().Latest()
	gauge("version", "The version applied.", float64(version))
	gauge("proof_age_seconds", "The age of the latest proof. Past 1.9, its gates need another keeper.", (now - proven).Seconds())
	gauge("current", "1 once it has caught up since it started.", oneIf(self.Standing == "current"))
	gauge("leader", "1 if it leads the log.", oneIf(self.Leader == k.cfg.Name))
	gauge("has_leader", "1 if it hears a leader.", oneIf(self.Leader != ""))
	voters, current := countVoters(k.log.Status().Members)
	gauge("voters", "Keepers that vote.", voters)
	gauge("voters_current", "Those of them that it hears and that are current, itself included.", current)
	gauge("clock_stray_seconds", "How far the system clock is ahead of the believed time.", k.clock.Stray().Seconds())
	logTime := admin.DescribeTime(k.store.Position())
	gauge("log_time_held", "1 while the log will not follow a leap of the keepers' clocks without an operator's word.", oneIf(logTime.GetHeld()))
	gauge("log_time_ahead_seconds", "How far the log's time is ahead of the keepers' clocks.", logTime.GetAhead().AsDuration().Seconds())
	gauge("log_time_unsettled_seconds", "The size of the leaps that the log's time has made in the last half hour.", logTime.GetUnsettled().AsDuration().Seconds())
	gauge("state_bytes", "The size of the state on disk.", float64(self.DiskBytes))

	var totals *tollgatev1.Totals
	k.store.View(func(v *store.View) error { totals = v.Totals(); return nil }) // a failure stops the keeper
	gauge("tenants", "Tenants.", float64(totals.GetTenants()))
	gauge("rules", "Rules.", float64(totals.GetRules()))
	gauge("rule_weight", "The weight of all rules. Past 1.2 billion, tenants' own tokens have less room.", float64(k.store.RuleWeight()))
	gauge("limits", "Limits.", float64(totals.GetLimits()))
	gauge("keys", "Keys, roughly.", float64(totals.GetKeys()))
	gauge("unknown_revocations", "Ids that named no key when they were revoked.", float64(totals.GetUnknownRevocations()))
	gauge("sessions", "Sessions, with those that expired in the last two minutes.", float64(totals.GetSessions()))
}

func countVoters(members []replica.MemberStatus) (voters, current float64) {
	for _, m := range members {
		voters += oneIf(m.Voter)
		current += oneIf(m.Voter && m.InTouch && m.Standing == nodev1.Standing_STANDING_CURRENT)
	}
	return voters, current
}

// measureGates reports the weakest gate of each region, among those that use this keeper now.
func measureGates(out chan<- prometheus.Metric, gates []*tollgatev1.GateStatus) {
	type weakest struct{ gates, leaseAgeMs, lagMs int64 }
	regions := map[string]weakest{}
	for _, g := range gates {
		if g.HeardMs < lease.Length.Milliseconds() {
			w := regions[g.Region]
			regions[g.Region] = weakest{w.gates + 1, max(w.leaseAgeMs, lease.Length.Milliseconds()-g.LeaseMs), max(w.lagMs, g.LagMs)}
		}
	}
	for region, w := range regions {
		gauge := func(name, help string, value float64) {
			desc := prometheus.NewDesc("tollgate_region_"+name, help, []string{"region"}, nil)
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, region)
		}
		gauge("gates", "Gates of the region that ask this keeper for proofs.", float64(w.gates))
		gauge("lease_age_seconds", "The oldest lease among them. At 1.9 a gate refuses.", float64(w.leaseAgeMs)/1000)
		gauge("lag_seconds", "The longest that one of them has lacked a version.", float64(w.lagMs)/1000)
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
