package e2e

import (
	"sync"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

// A record is every answer that one gate gave to one call, in order.
type record struct {
	gate    string
	answers []answer
}

// watch sends a call to the first gate of each region, a hundred times a
// second, until the function that it returns is called.
func (w world) watch(c call, regions ...string) func() []record {
	records, done := make([]record, len(regions)), make(chan struct{})
	var all sync.WaitGroup
	for i, region := range regions {
		all.Go(func() { records[i] = w.record(w.gate(region), c, done) })
	}
	stop := sync.OnceValue(func() []record {
		close(done)
		all.Wait()
		return records
	})
	w.Cleanup(func() { stop() })
	return stop
}

func (w world) record(g cluster.Gate, c call, done <-chan struct{}) record {
	r := record{gate: g.Name}
	for tick := time.Tick(10 * time.Millisecond); ; {
		r.answers = append(r.answers, w.check(g, c))
		select {
		case <-tick:
		case <-done:
			return r
		}
	}
}

// every wants each answer in the records to be good, and tells of each gate's
// first that is not. A refusal that a stall of the machine forced is excused.
func (w world) every(records []record, promise string, good func(answer) bool) {
	w.Helper()
	forced := clustertest.Forced(w)
	for _, r := range records {
		var bad []answer
		excused := 0
		for _, a := range r.answers {
			switch {
			case good(a):
			case forced(a.refusal()) && (!a.lackedOnlyUnits() || good(a.asAllowed())):
				excused++
			default:
				bad = append(bad, a)
			}
		}
		if excused > 0 && excused == len(r.answers) {
			w.Errorf("%s: stalls forced %s to refuse all %d calls, so nothing was judged", promise, r.gate, excused)
		} else if excused > 0 {
			clustertest.Excuse(w, "stalls forced %s to refuse %d of %d calls", r.gate, excused, len(r.answers))
		}
		if len(bad) > 0 {
			const clock = "15:04:05.000"
			w.Errorf("%s: %s broke it in %d of %d answers, sent from %s to %s; the first was %v",
				promise, r.gate, len(bad), len(r.answers), bad[0].sent.Format(clock), bad[len(bad)-1].sent.Format(clock), bad[0])
		}
	}
}

// undisturbed wants nothing but allows, at versions that only rise.
func (w world) undisturbed(records []record) {
	w.Helper()
	w.every(records, "every call is allowed", func(a answer) bool { return a.verdict == allow })
	for i := range records {
		var highest uint64
		w.every(records[i:i+1], "versions only rise", func(a answer) bool {
			highest = max(highest, a.version)
			return a.verdict != allow || a.version == highest
		})
	}
}

// revoked wants no allow at or after a revocation's version, or of a call sent
// 2 s after it was acknowledged.
func (w world) revoked(records []record, version uint64, acknowledged time.Time) {
	w.Helper()
	w.every(records, "a revoked key is not allowed", func(a answer) bool {
		return a.verdict != allow || a.version < version && a.sent.Before(acknowledged.Add(bound))
	})
}
