package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

const (
	day            = 24 * time.Hour
	callsPerWindow = 50 // both limits in a clockWorld allow so many
)

// A clockWorld is a cluster whose clocks can be stepped, with a session to keep. Two tenants, with limits
// by the second and by the day, try for the whole test to overspend them.
type clockWorld struct {
	world
	key, limitedKey string
	old             session
}

func upWithClocks(t *testing.T) clockWorld {
	w := clockWorld{world: up(t, cluster.Options{Clocks: true})}
	_, w.key = w.customer()
	var limited string
	limited, w.limitedKey = w.customer()
	daily, dailyKey := w.customer()
	w.publish(putLimit(limited, "second", callsPerWindow, 1), putLimit(daily, "day", callsPerWindow, 86400))
	w.old = w.session("eu-west", w.key, 900)
	w.limitsWork()
	w.overspend(w.limitedKey)
	w.overspend(dailyKey)
	time.Sleep(2 * time.Second) // so that there are spent windows to go back to
	return w
}

// overspend calls every gate until the test ends, and then checks each window against the limit.
func (w clockWorld) overspend(key string) {
	var mu sync.Mutex
	var callers sync.WaitGroup
	allowed := map[string]int{}
	for _, g := range w.Gates() {
		callers.Go(func() {
			for ; w.Context().Err() == nil; time.Sleep(time.Second / callsPerWindow) {
				if a := w.check(g, as(key)); a.verdict == allow {
					mu.Lock()
					allowed[a.Get("Tollgate-Window")]++
					mu.Unlock()
				}
			}
		})
	}
	w.Cleanup(func() {
		callers.Wait()
		if len(allowed) == 0 {
			w.Error("nothing was allowed, so this test proves nothing")
		}
		for window, calls := range allowed {
			if calls > callsPerWindow {
				w.Errorf("%d calls were allowed in the window %s, of %d", calls, window, callsPerWindow)
			}
		}
	})
}

func (w clockWorld) skew(by time.Duration) {
	w.Helper()
	_, err := w.Inject(w.Context(), cluster.Fault{Verb: cluster.Skew, Target: cluster.All, By: by})
	w.must(err)
}

// outage stops every node, and starts them again with their clocks so far from true.
func (w clockWorld) outage(by time.Duration) {
	w.Helper()
	w.fault(cluster.Kill, cluster.All)
	w.skew(by)
	w.fault(cluster.Start, cluster.All)
	w.whole()
}

// statusSays waits until `tollgate status` has some words, or with none, until it is silent on the log's time.
func (w clockWorld) statusSays(words string) {
	w.Helper()
	w.eventually(func() error {
		status := w.statusIn("us-west")
		if !strings.Contains(status, words) || words == "" && strings.Contains(status, "log's time") {
			return fmt.Errorf("status should say %q:\n%s", words, status)
		}
		return nil
	})
}

func (w clockWorld) measures(line string) {
	w.Helper()
	w.eventually(func() error {
		if !strings.Contains(send(http.MethodGet, w.keeper("ap-east").Admin+"/metrics", nil, "").body, "\n"+line) {
			return fmt.Errorf("the metrics lack %q", line)
		}
		return nil
	})
}

// limitsWork waits until every gate has allowed a call of the limited tenant.
func (w clockWorld) limitsWork() {
	w.Helper()
	for _, g := range w.Gates() {
		w.eventually(func() error { return w.check(g, as(w.limitedKey)).unless(allow) })
	}
}

// sessionsWork makes a session, and wants it and some others honoured by gates that have since loaded a snapshot.
func (w clockWorld) sessionsWork(others ...session) {
	w.Helper()
	sessions := append(others, w.session("ap-south", w.key, 900))
	for _, g := range w.Gates() {
		w.fault(cluster.Kill, g.Name)
	}
	w.fault(cluster.Start, cluster.All)
	for _, s := range sessions {
		w.everywhere(as(w.key).in(s), allow)
	}
}

func inTime(d time.Duration) string { return time.Now().Add(d).UTC().Format(time.RFC3339) }

func TestClocksThatWereOnceAheadLeaveNoHarm(t *testing.T) {
	w := upWithClocks(t)
	for name, harm := range map[string]func(time.Duration){"stepped": w.skew, "started": w.outage} {
		t.Log("the clocks are", name, "30 days ahead")
		harm(30 * day)
		w.statusSays("HELD")
		w.measures("tollgate_keeper_log_time_held 1")
		w.refused(w.operator("us-east", "time", "confirm", "now"), "set them right first")
		w.publish(putTenant("meanwhile", true))
		for _, g := range w.Gates() {
			w.eventually(func() error { return w.check(g, as(w.limitedKey)).unless("quota_unavailable") })
			w.want(w.decide(g, as(w.key)), allow)
		}
		w.whole()

		w.skew(0)
		w.measures("tollgate_keeper_log_time_held 0")
		w.limitsWork()
		w.sessionsWork(w.old)
	}
}

func TestSmallStepsOfTheClocksOpenNoWindowTwice(t *testing.T) {
	w := upWithClocks(t)
	for _, by := range []time.Duration{-2 * time.Second, 0, 8 * time.Second, 0} {
		w.skew(by)
		time.Sleep(2 * time.Second)
	}
	time.Sleep(8 * time.Second) // through the windows that were spent early
	w.limitsWork()
	w.sessionsWork(w.old)
}

func TestSmallStepsOfTheClocksAddUp(t *testing.T) {
	w := upWithClocks(t)
	for step := range time.Duration(6) {
		w.skew(step * 20 * time.Second)
		time.Sleep(time.Second)
	}
	w.statusSays("HELD")
	w.output(w.operator("us-east", "time", "confirm", "now")) // it is within ten minutes
	w.limitsWork()
}

func TestAnOutageOfAWeekNeedsNoOperator(t *testing.T) {
	w := upWithClocks(t)
	w.outage(7 * day)
	w.limitsWork()
	w.sessionsWork()
	w.everywhere(as(w.key).in(w.old), "session_invalid")
	w.statusSays("has leapt by 7 days")
}

func TestALeapThatWasWronglyConfirmedIsPutBack(t *testing.T) {
	w := upWithClocks(t)
	change := w.settle("us-east", "once", putTenant("once", true))
	w.outage(30 * day)
	w.statusSays("HELD")
	w.output(w.operator("us-east", "time", "confirm", inTime(30*day)))
	w.limitsWork()
	stepped := time.Now()
	w.sessionsWork()

	w.skew(0)
	w.statusSays("AHEAD by 30 days")
	w.measures("tollgate_keeper_log_time_ahead_seconds 2.59")
	meanwhile := w.session("us-west", w.key, 900)
	w.refused(w.operator("us-east", "time", "confirm", "now"), "putting it back")
	w.output(w.operator("us-east", "time", "confirm", "now", "--put-back"))
	w.statusSays("")
	w.limitsWork()
	w.sessionsWork(w.old, meanwhile)
	if again := w.settle("us-east", "once", putTenant("once", true)); again.Version != change.Version {
		t.Errorf("an id that was saved at version %d is now at %d", change.Version, again.Version)
	}

	// The 30 days then really pass, and the windows that were spent early come round again.
	again := 30*day - time.Since(stepped) - 5*time.Second
	w.skew(again)
	w.statusSays("HELD")
	w.output(w.operator("us-east", "time", "confirm", inTime(again)))
	time.Sleep(5 * time.Second)
	w.limitsWork()
}

func TestABackupFromTheFutureIsPutBack(t *testing.T) {
	w := upWithClocks(t)
	w.outage(2 * day) // which the log cannot tell from a real outage
	w.statusSays("has leapt")
	file := filepath.Join(t.TempDir(), "backup")
	w.output(w.operator("eu-west", "backup", file))

	w.fault(cluster.Wipe, cluster.All)
	w.skew(0)
	w.output(w.command("tollgate", "restore", file, "--none-missing", "--config", w.keeper("ap-east").Config))
	w.fault(cluster.Start, cluster.All)
	w.whole()
	w.statusSays("AHEAD")
	w.output(w.operator("us-east", "time", "confirm", "now", "--put-back"))
	w.statusSays("")
	w.limitsWork()
	w.sessionsWork(w.old)
}

// Clocks that are behind make sessions that have already expired by the log's time.
func TestASessionThatCannotBeKeptIsNotAcknowledged(t *testing.T) {
	w := upWithClocks(t)
	w.skew(-time.Hour)
	w.statusSays("AHEAD")
	var acknowledged []session
	for _, g := range w.Gates() {
		w.eventually(func() error {
			if a := createSession(g, as(w.key), `{"ttl_seconds": 900}`); a.status != 503 || !strings.Contains(a.body, "a clock is wrong") {
				return fmt.Errorf("%s answered %v", g.Name, a)
			}
			return nil
		})
		acknowledged = append(acknowledged, w.session(g.Name, w.key, 7200))
	}
	w.skew(0)
	w.statusSays("")
	w.limitsWork()
	w.sessionsWork(append(acknowledged, w.old)...)
}
