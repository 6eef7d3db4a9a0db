package e2e

import (
	"cmp"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/wan"
)

// sweep covers every minority; in its 60 trials no surviving gate gave any answer but an allow. It is off because it
// takes five times as many trials. Turn it on to measure failover again. See journal/decisions/lab-network.md.
var sweep = flag.Bool("sweep", false, "lose all 15 minorities, counted from the leader, and not only the worst three")

var repairs = map[cluster.Verb]cluster.Verb{cluster.Cut: cluster.Heal, cluster.Kill: cluster.Start}

func TestLosingAMinorityDisturbsNobodyElse(t *testing.T) {
	t.Parallel()
	for _, profile := range []wan.Profile{wan.Normal, wan.Harsh} {
		for _, verb := range []cluster.Verb{cluster.Cut, cluster.Kill} {
			t.Run(fmt.Sprint(profile, "-", verb), func(t *testing.T) {
				w := up(t, cluster.Options{WAN: profile})
				for _, ranks := range minorities() {
					var lost []string
					for _, rank := range ranks {
						lost = append(lost, w.nearest(w.leaderRegion())[rank])
					}
					if !w.step(fmt.Sprint(ranks, strings.Join(lost, "+")), func(w world) { loseRegions(w, verb, lost) }) {
						return
					}
				}
			})
		}
	}
}

// minorities names regions by their nearness to the leader, whose own is 0.
func minorities() (all [][]int) {
	if !*sweep {
		return [][]int{{0}, {0, 1}, {1, 2}}
	}
	for a := range wan.Regions {
		all = append(all, []int{a})
		for b := range a {
			all = append(all, []int{b, a})
		}
	}
	return all
}

func (w world) nearest(to string) []string {
	return slices.SortedFunc(slices.Values(w.besides()), func(a, b string) int {
		return cmp.Compare(wan.Normal.RoundTrip(to, a), wan.Normal.RoundTrip(to, b))
	})
}

func loseRegions(w world, verb cluster.Verb, lost []string) {
	survivors := w.besides(lost...)
	tenant, key := w.customer()
	stolen := newKey()
	w.publish(putKey(tenant, stolen))
	s := w.session(lost[0], key, 900)
	w.everywhere(as(key).in(s), allow)
	honest, thief, cutOff := w.watch(as(key).in(s), survivors...), w.watch(as(stolen), w.besides()...), w.watch(as(key), lost...)

	w.fault(verb, lost...)
	began := time.Now()
	version := w.apply(survivors[0], revokeKey(stolen))
	acknowledged := time.Now()
	w.Logf("a change was acknowledged %v after the %s", acknowledged.Sub(began).Round(time.Millisecond), verb)
	time.Sleep(bound + 500*time.Millisecond)
	if records := cutOff(); verb == cluster.Cut {
		w.every(records, "a cut region refuses within 2 s", func(a answer) bool {
			return a.verdict == "stale" || a.verdict == allow && a.sent.Before(began.Add(bound))
		})
		if w.gate(lost[0]).Ready(w.Context()) {
			w.Error("a gate with no lease says that it is ready")
		}
	}

	w.fault(repairs[verb], lost...)
	repaired := time.Now()
	w.everywhere(as(stolen), "key_revoked")
	w.Logf("every gate decided %v after the %s", time.Since(repaired).Round(time.Millisecond), repairs[verb])
	w.whole()
	w.everywhere(as(key).in(s), allow)
	w.undisturbed(honest())
	w.revoked(thief(), version, acknowledged)
}

func TestACutRegionNeverGuesses(t *testing.T) {
	w := up(t, cluster.Options{})
	tenant, key := w.customer()
	leader := w.leaderRegion()
	far, newcomer := w.nearest(leader)[4], newKey()
	w.fault(cluster.Cut, far)

	// While its lease lasts it decides by itself, but not on what it has not seen.
	w.want(w.check(w.gate(far), as(key)), allow)
	version := w.apply(leader, putKey(tenant, newcomer))
	w.want(w.decide(w.gate(leader), as(newcomer).at(version)), allow)
	s := w.session(leader, newcomer, 900)
	for ahead, c := range map[string]call{"version_ahead": as(newcomer).at(version), "session_ahead": as(newcomer).in(s)} {
		if a := w.check(w.gate(far), c); a.verdict != ahead && a.verdict != "stale" {
			w.Errorf("got %v, want %s or stale", a, ahead)
		}
	}

	id := rand.Text()
	if o := w.try(w.keeper(far), id, revokeKey(key)); o.Status != 503 || o.Code != "unavailable" {
		w.Errorf("a change in the cut region got %+v", o)
	}
	if a := createSession(w.gate(far), as(key), `{"ttl_seconds": 60}`); a.status != 503 {
		w.Errorf("a new session in the cut region got %v", a)
	}
	saved := w.settle(leader, id, revokeKey(key))
	w.fault(cluster.Heal, far)
	if again := w.settle(far, id, revokeKey(key)); saved.Status != 200 || again != saved {
		w.Errorf("the change of unknown outcome then got %+v elsewhere and %+v there", saved, again)
	}
	w.everywhere(as(key).at(saved.Version), "key_revoked")
	w.everywhere(as(newcomer).in(s), allow)
}

func TestWithoutAMajorityEveryRegionRefuses(t *testing.T) {
	w := up(t, cluster.Options{})
	_, key := w.customer()
	stop := w.watch(as(key), w.besides()...)
	w.fault(cluster.Cut, w.besides()[:3]...)
	began := time.Now()
	time.Sleep(bound + 500*time.Millisecond)
	w.every(stop(), "no region allows", func(a answer) bool { return a.verdict == "stale" || a.sent.Before(began.Add(bound)) })
	w.fault(cluster.Heal, cluster.All)
	w.everywhere(as(key), allow)
	w.everywhere(as(key).at(w.apply("ap-east", revokeKey(key))), "key_revoked")
}

func TestAGateOutlivesItsKeeper(t *testing.T) {
	w := up(t, cluster.Options{})
	for verb, repair := range map[cluster.Verb]cluster.Verb{cluster.Kill: cluster.Start, cluster.Stop: cluster.Start, cluster.Pause: cluster.Resume} {
		w.step(string(verb), func(w world) {
			tenant, key := w.customer()
			stolen, region := newKey(), w.leaderRegion()
			w.publish(putKey(tenant, stolen))
			honest := w.watch(as(key), w.besides()...)
			w.fault(verb, w.keeper(region).Name)
			w.apply(w.besides(region)[0], revokeKey(stolen))
			time.Sleep(bound)
			w.want(w.check(w.gate(region), as(stolen)), "key_revoked")
			w.everywhere(as(key).in(w.session(region, key, 900)), allow)
			w.fault(repair, w.keeper(region).Name)
			w.whole()
			w.undisturbed(honest())
		})
	}
}

func TestAPausedRegionWakesToTheTruth(t *testing.T) {
	w := up(t, cluster.Options{})
	_, key := w.customer()
	region := w.leaderRegion()
	w.fault(cluster.Pause, region)
	w.apply(w.besides(region)[0], revokeKey(key))
	time.Sleep(bound)

	// These wait in the gate's sockets, and are the first thing that it sees.
	const calls = 20
	answers := make(chan answer, calls)
	for range calls {
		go func() { answers <- w.check(w.gate(region), as(key)) }()
	}
	time.Sleep(200 * time.Millisecond)
	w.fault(cluster.Resume, region)
	for range calls {
		if a := <-answers; a.verdict != "stale" && a.verdict != "key_revoked" {
			w.Errorf("on waking it answered %v", a)
		}
	}
	w.everywhere(as(key), "key_revoked")
}

// In each of these the leader is the one with bad links, and three regions
// still reach each other both ways.
func TestLopsidedCuts(t *testing.T) {
	w := up(t, cluster.Options{})
	cut := func(a, b string) cluster.Fault { return cluster.Fault{Verb: cluster.Cut, Target: a, Peer: b} }
	for name, faults := range map[string]func(r []string) []cluster.Fault{
		"mute": func(r []string) []cluster.Fault { return []cluster.Fault{{Verb: cluster.CutOut, Target: r[0]}} },
		"deaf": func(r []string) []cluster.Fault { return []cluster.Fault{{Verb: cluster.CutIn, Target: r[0]}} },
		"a bridge": func(r []string) []cluster.Fault {
			return []cluster.Fault{cut(r[0], r[3]), cut(r[0], r[4]), cut(r[1], r[3]), cut(r[1], r[4])}
		},
		"one friend": func(r []string) []cluster.Fault {
			return []cluster.Fault{cut(r[0], r[2]), cut(r[0], r[3]), cut(r[0], r[4])}
		},
	} {
		w.step(name, func(w world) {
			tenant, key := w.customer()
			stolen, regions := newKey(), w.nearest(w.leaderRegion())
			w.publish(putKey(tenant, stolen))
			honest, thief := w.watch(as(key), regions[2:]...), w.watch(as(stolen), regions...)
			for _, f := range faults(regions) {
				_, err := w.Inject(w.Context(), f)
				w.must(err)
			}
			version := w.apply(regions[4], revokeKey(stolen))
			acknowledged := time.Now()
			time.Sleep(bound + 500*time.Millisecond)
			w.fault(cluster.Heal, cluster.All)
			w.whole()
			w.everywhere(as(stolen), "key_revoked")
			w.undisturbed(honest())
			w.revoked(thief(), version, acknowledged)
		})
	}
}

func TestARegionThatSaysItIsReadyHasQuota(t *testing.T) {
	w := up(t, cluster.Options{})
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", 1_000_000, 60))
	for _, region := range w.besides()[:3] {
		w.fault(cluster.Kill, region)
		w.fault(cluster.Start, region)
		w.eventually(func() error {
			if !w.gate(region).Ready(t.Context()) {
				return errors.New(region + " is not ready")
			}
			return nil
		})
		w.want(w.check(w.gate(region), as(key)), allow)
		w.whole()
	}
}
