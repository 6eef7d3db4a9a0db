package broker_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

var months = flag.Uint64("months", 1, "how many months of each length of window TestAMonthOfDeploys plays")

// TestAMonthOfDeploys has a deploy every day, and on most days something worse. The judge watches every call.
// A daily limit must be spendable each evening, and a monthly one on the last. Nothing may grow with the days.
func TestAMonthOfDeploys(t *testing.T) {
	for seed := range 2 * *months {
		period := []account.Period{day, account.Month}[seed%2]
		t.Run(fmt.Sprint(period.Duration(), "/", seed), func(t *testing.T) {
			a := &adversary{world: newWorld(t, seed, period, 3, 2), tell: func(string) {}, down: map[string]bool{}}
			a.putPlan(1, terms{limit: 20000})
			a.join(0, 1)
			a.put(1, terms{limit: 1000})
			a.put(idleTenant, terms{limit: 6000})
			var sizes []footprint
			for today := range 31 {
				a.leap(firstDay.Add(time.Duration(today*24+12) * time.Hour))
				a.playDay(today)
				if period == day || today == 30 {
					a.checkIdleTenant(t)
					a.spendEverything()
				}
				sizes = append(sizes, a.footprint())
			}
			checkFootprints(t, sizes)
		})
	}
}

// idleTenant makes one call a day.
const idleTenant = 2

func (a *adversary) playDay(today int) {
	calls := func() {
		for tenant := range idleTenant {
			a.gate().calls(tenant, 1+a.IntN(3))
		}
		a.run(300 * time.Millisecond)
	}
	a.run(2 * time.Second)
	a.gate().ask(idleTenant)
	a.run(4 * time.Second)
	for _, p := range slices.Concat(a.gates, a.keepers) { // the deploy
		calls()
		p.stop()
		a.runUntil(time.Minute, func() bool { return p.ended })
		if p.IsGate() { // its last deposit says this, and these gates make none
			a.commit(a.keepers[0], quotasim.Applying(&nodev1.QuotaCommand{Farewells: []uint64{p.Self().Incarnation}}))
		}
		a.startNamed(p.name)
		a.run(time.Second)
	}
	calls()
	switch today % 7 {
	case 0: // scaling up, and down again
		extra := a.startGate(fmt.Sprintf("east/gate-%d", 100+today))
		a.run(2 * time.Second)
		extra.calls(0, 40)
		calls()
		extra.stop()
	case 1:
		a.killGate()
	case 2:
		a.killKeeper()
	case 3:
		a.cutRegion()
	case 4:
		a.putPlan(1, terms{limit: one[int64](a, 10000, 20000, 30000)})
		a.put(1, terms{limit: one[int64](a, 500, 1000, 2000)})
	case 5: // a crash loop
		for name := a.gate().name; a.IntN(6) > 0; a.run(2 * time.Second) {
			a.kill(a.named(name))
			a.startOne()
		}
	}
	for range 10 {
		calls()
	}
	a.calm()
}

func (a *adversary) checkIdleTenant(t *testing.T) {
	limit, r := a.policy().limits[idleTenant].limit, a.record(idleTenant, a.period.At(a.now()))
	if r.lost > limit*3/100 {
		t.Errorf("an idle tenant has lost %d of its %d units", r.lost, limit)
	}
}

// A footprint counts what a cluster keeps, by kind.
type footprint map[string]int

func (w *world) footprint() footprint {
	f := footprint{}
	for _, row := range w.Save() {
		f["rows"], f["bytes in rows"] = f["rows"]+1, f["bytes in rows"]+len(row)
	}
	for region := range account.MaxRegions {
		f["spenders in the log"] += len(w.Ledger.Long().Region(region).GetSpenders())
	}
	for _, p := range slices.Concat(w.gates, w.keepers) {
		f["hand-overs on disks"] += len(w.disks[p.name])
		p.AddFootprint(f)
	}
	return f
}

// checkFootprints holds each day to what six gates and three limits need. Old rosters are dropped 64 at a time,
// so the rows rise and fall. A month makes over 400 rosters.
func checkFootprints(t *testing.T, days []footprint) {
	const gates = 6
	most := footprint{
		"rows": 128 + 80, "bytes in rows": 64 << 10, "spenders in the log": gates, "spenders at brokers": gates,
		"hand-overs on disks": 2 * gates, "hand-overs in memory": 0, "marks at brokers": 2 * tenants * gates,
	}
	for today, f := range days {
		for kind, n := range f {
			if n > most[kind] {
				t.Errorf("on day %d there are %d %s, where %d should do", today+1, n, kind, most[kind])
			}
		}
	}
	t.Logf("on the last day: %v", days[len(days)-1])
}
