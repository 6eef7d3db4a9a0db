package limiter

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A bench is a limiter without lanes. The test says what arrives, and when.
type bench struct {
	testing.TB
	quota *Limiter
	gate  *fakeGate
	creds *pki.Credentials
}

// A fakeGate's feed is in chapter 100 of history 1, once it has reached any entry.
type fakeGate struct {
	index, lostAfter uint64
	keepers          []string
}

func (g *fakeGate) Place() (history, chapter, index uint64) {
	if g.index == 0 {
		return 0, 0, 0
	}
	return 1, 100, g.index
}

func (g *fakeGate) Lacks(_, _, index uint64) (lost, known bool) {
	known = g.index != 0 && g.index >= index
	return known && index > g.lostAfter, known
}

func (g *fakeGate) Withhold(bool)            {}
func (g *fakeGate) LeaseLeft() time.Duration { return 0 }
func (g *fakeGate) Ranked() []string         { return g.keepers }
func (g *fakeGate) Chosen() string           { return "" }
func (g *fakeGate) Proving(string) bool      { return false }

func (g *fakeGate) ServeCharges(context.Context, *link.Conn) {}
func (g *fakeGate) Reaches(uint64) bool                      { return true }

func newBench(t testing.TB, cfg config.Gate) bench {
	cfg.Name = "home/gate"
	cfg = cfg.WithDefaults()
	b := bench{TB: t, gate: new(fakeGate)}
	ca, err := pki.NewAuthority()
	b.must(err)
	b.creds, err = ca.Issue(pki.Identity{Name: cfg.Name, Role: pki.Gate})
	b.must(err)
	b.quota = New(cfg, Host{
		Start: 1001, Clock: clock.NewWary(cfg.ClockTolerance), Credentials: b.creds, Log: slog.New(slog.DiscardHandler), Mirror: b.gate, Keepers: b.gate, Charges: b.gate,
	})
	return b
}

func inVirtualTime(t *testing.T, test func(bench)) {
	synctest.Test(t, func(t *testing.T) { test(newBench(t, config.Gate{})) })
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b bench) Now() clock.Instant { return b.quota.clock.Now() }

// reach brings the feed to an index, in a past that has chapter 100 only up to lostAfter.
func (b bench) reach(index, lostAfter uint64) { b.gate.index, b.gate.lostAfter = index, lostAfter }

func (b bench) lease(d time.Duration) { b.quota.leasedUntil.Store(int64(b.Now().Mono + d)) }

// starveOfUnits makes account 1 and spends this gate's part of it. The holder is a neighbour that never answers.
func (b bench) starveOfUnits() {
	const neighbour = 2 // a gate's own incarnation is odd
	var owned ledger.ShardSet
	owned.Add(0)
	q := b.quota
	q.Apply(&nodev1.LedgerUpdate{
		Epoch:    &nodev1.EpochRow{Epoch: 1},
		Accounts: []*nodev1.AccountRow{{Id: 1, Epoch: 1, Seconds: 60, Limit: 1000, Cost: 1, Grain: 1}},
		Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 2, Gates: []*nodev1.GateRow{
			{Incarnation: q.table.Incarnation(), Name: "home/gate", Number: 1},
			{Incarnation: neighbour, Name: "home/neighbour", Number: 2, Shards: owned.Bytes()},
		}}},
	}, true)
	synctest.Wait()
	q.WithHolder(func(h *holder.Holder) { h.SetLink(neighbour, true, false) })
	time.Sleep(time.Second) // away from the window's edge
	b.lease(time.Hour)
	far := account.TimeOf(b.Now().Wall).Add(time.Hour)
	q.table.SetHorizon(grant.Horizon{Epoch: 1, Deal: far, Lease: far})
	for bill := new(grant.Bill); bill.Outcome == grant.Paid; {
		q.table.Charge([]uint32{1}, b.Now(), false, bill)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}
