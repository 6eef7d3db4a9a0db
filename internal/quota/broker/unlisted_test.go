package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// stopUnlisted starts a gate while the log has no leader, has it allow so many calls of each tenant, and stops it before there is one.
func (w *world) stopUnlisted(name string, calls int) {
	w.stalledUntil = w.mono + time.Hour
	g := w.startGate(name)
	w.run(time.Second)
	for tenant := range tenants {
		g.calls(tenant, calls)
	}
	w.disks[name] = g.Leave()
	g.kill()
	w.run(time.Second)
	w.stalledUntil = 0
}

func (w *world) wantSpent(want int64) {
	for id := range uint32(tenants) {
		if got := w.Ledger.Long().Account(id + 1).Spent(day.At(w.now())); got != want {
			w.Fatalf("the log has counted %d calls of tenant %d, and not %d", got, id, want)
		}
	}
}

func TestTheCallsOfAGateThatWasNeverListedAreCountedOnceFromAnyDisk(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, seed, day, 2, 1)
		w.piecemeal = seed%2 == 1
		for tenant := range tenants {
			w.put(tenant, terms{limit: 100, shadow: true})
		}
		w.stopUnlisted("east/gate-1", 30)
		disk := slices.Clone(w.disks["east/gate-1"])
		w.loss, w.disorder = 0.05, 0.4
		for _, name := range []string{"east/gate-1", "west/gate-1", "east/gate-2"} {
			w.disks[name] = disk
			w.startGate(name)
			w.run(w.upTo(2 * time.Second))
			w.reload()
		}
		w.run(10 * time.Second)
		w.loss, w.disorder = 0, 0
		w.run(10 * time.Second)
		w.wantSpent(30)
		w.put(0, terms{limit: 100})
		w.run(5 * time.Second)
		w.gates[0].spends(70)
	}
}

func TestAnOldDiskIsNotCountedAgainAfterManyOtherReports(t *testing.T) {
	const gates = 40
	w := newWorld(t, 1, day, 2, 1)
	for tenant := range tenants {
		w.put(tenant, terms{limit: 100, shadow: true})
	}
	for i := range gates {
		name := fmt.Sprintf("east/gate-%d", i+1)
		w.stopUnlisted(name, 1)
		g := w.startGate(name)
		w.run(2 * time.Second)
		g.kill() // which leaves its disk as it was
	}
	w.startGate("east/gate-1")
	w.run(5 * time.Second)
	w.wantSpent(gates)
}

// shadowWorld returns two regions, in which every tenant has a shadow limit.
func shadowWorld(t *testing.T) *world {
	w := newWorld(t, 1, day, 2, 1)
	for tenant := range tenants {
		w.put(tenant, terms{limit: 100, shadow: true})
	}
	return w
}

// forgeUnlisted sends the log a report of no calls, for some incarnation.
func (g *process) forgeUnlisted(incarnation uint64) {
	use := &nodev1.UnlistedUse{Incarnation: incarnation, Epoch: g.w.epoch, Time: int64(g.w.Ledger.Long().Time), Marks: make([]*nodev1.Mark, tenants)}
	g.Submit(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{Unlisted: use}})
	g.w.run(2 * commitDelay)
}

func TestAGateCannotReportForAnotherThatWasNeverListed(t *testing.T) {
	w := shadowWorld(t)
	w.stopUnlisted("east/gate-1", 30)
	w.run(time.Second)
	w.named("east/gate-0").forgeUnlisted(w.disks["east/gate-1"][0].Stopped)
	w.startGate("east/gate-1")
	w.run(5 * time.Second)
	w.wantSpent(30)
}

// reportBehind has a gate's report reach the log after 33 later ones from some region.
func reportBehind(t *testing.T, region string) {
	w := shadowWorld(t)
	w.stopUnlisted("east/gate-1", 30)
	w.run(time.Second)
	for i := range uint64(33) {
		w.named(region + "/gate-0").forgeUnlisted(i + 1)
	}
	w.startGate("east/gate-1")
	w.run(5 * time.Second)
	w.wantSpent(30)
}

func TestAnotherRegionsReportsDoNotCrowdOutAGateThatWasNeverListed(t *testing.T) {
	reportBehind(t, "west")
}

func TestItsOwnRegionsReportsDoNotCrowdOutAGateThatWasNeverListed(t *testing.T) {
	reportBehind(t, "east")
}

// The broker's command says what the region has spent in all, and was made before the broker heard of the report.
func TestTheCallsOfAGateThatWasNeverListedAddToThoseThatAreOnTheirWayToTheLog(t *testing.T) {
	for lead := time.Duration(0); lead < 6*time.Second; lead += commitDelay * 2 / 3 {
		w := shadowWorld(t)
		w.stopUnlisted("east/gate-1", 30)
		w.run(5 * time.Second)
		for tenant := range tenants {
			w.named("east/gate-0").calls(tenant, 5)
		}
		w.run(lead)
		w.startGate("east/gate-1")
		w.run(15 * time.Second)
		w.wantSpent(35)
	}
}

// The gates all know the same time of the log, and the first name's disk ends with 40 reports.
func TestEveryGateThatStopsInOneStallIsCounted(t *testing.T) {
	const gates = 40
	w := shadowWorld(t)
	for i := range gates {
		w.stopUnlisted("east/gate-1", 1)
		w.stopUnlisted(fmt.Sprintf("east/gate-%d", i+2), 1)
	}
	for i := range gates + 1 {
		w.startGate(fmt.Sprintf("east/gate-%d", i+1))
	}
	w.run(20 * time.Second)
	w.wantSpent(2 * gates)
}

func TestAThiefsReportsFillOnlyItsOwnRoom(t *testing.T) {
	w := shadowWorld(t)
	w.stopUnlisted("east/gate-1", 30)
	before := len(w.Save())
	for i := range uint64(20_000) {
		use := &nodev1.UnlistedUse{Sender: "east/gate-0", Incarnation: i + 1, Epoch: w.epoch}
		w.commit(w.keepers[0], quotasim.Applying(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{Unlisted: use}}))
	}
	if grown := len(w.Save()) - before; grown > 1100 {
		t.Errorf("one gate has made the ledger hold %d more rows", grown)
	}
	w.startGate("east/gate-1")
	w.run(5 * time.Second)
	w.wantSpent(30)
}

// A month's report must outlast the hour for which any is kept, and a later report then takes only the place of one that has lapsed.
func TestAReportIsRememberedUntilItsWindowsAreOver(t *testing.T) {
	w := newWorld(t, 1, account.Month, 2, 1)
	w.put(0, terms{limit: 100, shadow: true})
	w.stopUnlisted("east/gate-1", 30)
	w.named("east/gate-0").forgeUnlisted(1)
	for range 3 {
		g := w.startGate("east/gate-1")
		w.run(3 * time.Second)
		g.kill() // which leaves its disk as it was
		w.leap(w.now().Add(72 * time.Hour))
		w.named("east/gate-0").forgeUnlisted(w.Uint64())
		w.reload()
		w.compact()
	}
	if got := w.Ledger.Long().Account(1).Spent(account.Month.At(w.now())); got != 30 {
		t.Errorf("the log has counted %d calls, and not 30", got)
	}
	if rows := len(w.snapshot().Long.Unlisted); rows != 2 {
		t.Errorf("the ledger has %d rows of reports, where 2 would do", rows)
	}
}
