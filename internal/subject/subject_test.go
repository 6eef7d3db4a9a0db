package subject

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

func TestEachSubjectHasTheWholeWindow(t *testing.T) {
	r := newRegion(t, 3)
	id := r.limit(perKey("acme", 5, 60, 0))
	if line := r.mustPay(2, item(id, 0)).Lines[0]; line.Remaining != 3 || line.Limit != 5 || int64(line.Window.Start) != midnight.Milliseconds() {
		t.Errorf("after two calls the line is %+v", line)
	}
	if bill := r.mustSpend(3, grant.Reached, item(id, 0)); bill.RetryAfter != 52 || len(bill.Lines) != 1 || bill.Lines[0].Remaining != 0 {
		t.Errorf("8 s into the window the refusal is %+v", bill)
	}
	r.mustSpend(5, grant.Reached, item(id, 1))
	r.run(52*time.Second - time.Microsecond)
	r.mustSpend(0, grant.Reached, item(id, 0))
	r.run(time.Microsecond)
	r.mustSpend(5, grant.Reached, item(id, 0))
}

func TestABucketStartsFullAndRefillsSteadily(t *testing.T) {
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 7, 60, 20))
	if line := r.mustPay(1, item(id, 1)).Lines[0]; line.Remaining != 19 || line.Limit != 20 || line.RefillSeconds != 60 || line.NextRefill != 9 {
		t.Errorf("after one call the line is %+v", line)
	}
	if bill := r.mustSpend(19, grant.Reached, item(id, 1)); bill.RetryAfter != 9 {
		t.Errorf("a call is due in 8.6 s, and it is told to retry after %d", bill.RetryAfter)
	}
	r.run(time.Minute - time.Microsecond)
	r.mustSpend(6, grant.Reached, item(id, 1))
	r.run(time.Microsecond)
	r.mustSpend(1, grant.Reached, item(id, 1))
	r.run(time.Hour)
	r.mustSpend(20, grant.Reached, item(id, 1))
}

func TestAClockThatJumpsRefillsNothing(t *testing.T) {
	r := newRegion(t, 1)
	id, g := r.limit(perKey("acme", 100, 1, 6)), r.gates[0]
	r.mustSpend(6, grant.Reached, item(id, 1))
	g.skew = tolerance
	r.mustSpend(0, grant.Reached, item(id, 1))
	ahead := &nodev1.SubjectShard{Number: uint32(r.ledger.Account(id).Shard), Clock: (r.now + 2*tolerance).Microseconds()}
	if err := g.Take(&nodev1.SubjectParcel{Epoch: 1, Region: "eu", Shards: []*nodev1.SubjectShard{ahead}}, g.clock()); err != nil {
		t.Fatal(err)
	}
	r.mustSpend(0, grant.Reached, item(id, 1))
}

func TestTheLargestFiguresDoNotOverflow(t *testing.T) {
	r := newRegion(t, 1)
	costing := func(id uint32, cost int64) grant.Item {
		return grant.Item{Account: id, PerSubject: true, OwnCost: true, Cost: cost}
	}
	slow, fast := r.limit(perKey("acme", 1, 86400, 11_574_074)), r.limit(perKey("acme", 500_000_000_000, 1, 1_000_000_000_000))
	r.mustSpend(0, grant.Reached, costing(slow, 1<<31-1))
	r.mustSpend(11, grant.Reached, costing(slow, 1_000_000))
	for range 40 { // the table's marks wrap round twice
		r.mustSpend(500, grant.Reached, costing(fast, 2_000_000_000))
		r.run(2 * time.Second)
	}
}

func TestACallThatOneLimitRefusesIsChargedToNone(t *testing.T) {
	r := newRegion(t, 1)
	byKey, byAddress := r.limit(perKey("acme", 3, 60, 0)), r.limit(perKey("acme", 6, 60, 5))
	tenant := grant.Item{Account: r.limit(&tollgatev1.Limit{Tenant: "acme", Limit: 7, WindowSeconds: 60})}
	for i, line := range r.mustPay(1, item(byKey, 1), tenant, item(byAddress, 1)).Lines {
		if want := []int64{2, 6, 4}[i]; line.Index != i || line.Remaining != want {
			t.Errorf("line %d is %+v, and should have %d remaining", i, line, want)
		}
	}
	r.mustSpend(2, grant.Reached, item(byKey, 1), tenant, item(byAddress, 1))
	r.mustSpend(2, grant.Reached, item(byKey, 2), tenant, item(byAddress, 1))
	r.mustSpend(2, grant.Reached, item(byKey, 3), tenant, item(byAddress, 2))
	r.mustSpend(1, grant.Reached, item(byKey, 2))
	r.mustSpend(1, grant.Reached, item(byKey, 3))
	r.mustSpend(3, grant.Reached, item(byAddress, 2))
}

func TestLimitsMayHaveBeenMadeInAnyOrder(t *testing.T) {
	r := newRegion(t, 1)
	ordinary := &tollgatev1.Limit{Tenant: "acme", Limit: 100, WindowSeconds: 60}
	older, each, newer := grant.Item{Account: r.limit(ordinary)}, r.limit(perKey("acme", 3, 60, 0)), grant.Item{Account: r.limit(ordinary)}
	r.mustSpend(3, grant.Reached, newer, item(each, 1), older)
	r.mustSpend(0, grant.Unavailable, newer, item(each, 2), newer)
}

func TestAShadowCountsAndNeverRefuses(t *testing.T) {
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 3, 60, 0))
	shadow := item(id, 1)
	shadow.Shadow = true
	for i := range 5 {
		if bill := r.mustPay(1, shadow); bill.Shadowed != (i >= 3) || len(bill.Lines) > 0 {
			t.Errorf("call %d has the bill %+v", i+1, bill)
		}
	}
	for _, g := range r.gates {
		if bill := g.charge(shadow); bill.Outcome != grant.Paid {
			t.Errorf("%s refuses for a shadow: %+v", g.name, bill)
		}
	}
	r.mustSpend(0, grant.Reached, item(id, 1)) // once it is enforced, what it has counted stays spent
}

func TestAnEditResetsNothing(t *testing.T) {
	r := newRegion(t, 1)
	window, bucket := r.limit(perKey("acme", 5, 60, 0)), r.limit(perKey("acme", 100, 1, 300))
	edit := func(id uint32, l *tollgatev1.Limit) { r.put(id, l); r.work() }
	r.mustPay(4, item(window, 1))
	edit(window, perKey("acme", 2, 60, 0))
	r.mustSpend(0, grant.Reached, item(window, 1))
	edit(window, perKey("acme", 10, 60, 0))
	r.mustSpend(6, grant.Reached, item(window, 1))

	r.mustSpend(300, grant.Reached, item(bucket, 1))
	edit(bucket, perKey("acme", 1, 1, 300))
	r.mustSpend(0, grant.Reached, item(bucket, 1))
	r.run(3 * time.Second)
	r.mustSpend(3, grant.Reached, item(bucket, 1))
}

// tenants gives so many tenants a daily limit and a slow bucket of 100 each, that every gate counts some.
func (r *region) tenants() (ids []uint32) {
	for i := range 40 {
		ids = append(ids, r.limit(perKey(fmt.Sprint("t", i), 100, 86400, 0)), r.limit(perKey(fmt.Sprint("t", i), 24, 86400, 100)))
	}
	return ids
}

func TestJoinsAndCleanStopsCostNothing(t *testing.T) {
	r := newRegion(t, 1)
	ids, rounds := r.tenants(), 0
	callFor := func(seconds int) {
		for range seconds {
			for _, id := range ids {
				r.mustPay(1, item(id, 7))
			}
			rounds++
			r.run(time.Second)
		}
	}
	for i := range 5 {
		r.start(fmt.Sprint("eu/new-", i))
		callFor(3 + i) // some of the new gates are still apprentices when the old one goes
		if old := r.gates[0]; i != 1 {
			old.listed = false
			r.announce()
			if callFor(3); !old.Relieved(old.clock()) {
				t.Fatalf("%s cannot stop", old.name)
			}
			old.kill()
		}
	}
	callFor(8)
	for _, id := range ids {
		r.mustSpend(100-rounds, grant.Reached, item(id, 7))
	}
	for _, g := range r.gates {
		if g.dial(); !g.Settled() {
			t.Errorf("%s still looks for heirs", g.name)
		}
	}
	r.check()
}

func TestAHandOverCostsABucketNoRefill(t *testing.T) {
	r := newRegion(t, 4)
	id, began := r.limit(perKey("acme", 100, 1, 5000)), r.now
	r.mustSpend(5000, grant.Reached, item(id, 1))
	for range 3 {
		r.owner(id).stop()
	}
	r.mustSpend(int((r.now-began)/(10*time.Millisecond)), grant.Reached, item(id, 1))
}

func TestCountsDoNotGoToAGateThatIsAboutToStop(t *testing.T) {
	r := newRegion(t, 3)
	ids, first, second := r.tenants(), r.gates[0], r.gates[1]
	for _, g := range []*gate{first, second} {
		g.listed = false
		r.announce()
		r.run(500 * time.Millisecond)
	}
	r.now += 1100 * time.Millisecond
	first.catchUp()
	for _, l := range first.lanes {
		first.step(l) // its last parcels are made in the second gate's turn, and come after that
	}
	first.paused = true
	r.run(time.Second)
	if r.work(); !second.Relieved(second.clock()) {
		t.Fatal("the second gate cannot stop")
	}
	first.paused = false
	for _, l := range first.lanes {
		first.step(l)
	}
	second.kill()
	r.run(time.Millisecond)
	for _, id := range ids {
		r.mustPay(1, item(id, 1))
	}
}

func TestARegionThatStopsWholeKeepsItsCountsOnItsDisks(t *testing.T) {
	for _, inTouch := range []bool{true, false} {
		r := newRegion(t, 2)
		ids := r.tenants()
		for _, id := range ids {
			r.mustPay(30, item(id, 7))
		}
		disks := [][]*nodev1.SubjectParcel{r.gates[0].bequeath(), r.gates[0].bequeath()}
		if inTouch {
			r.announce()
		}
		for i, disk := range disks {
			r.run(20 * time.Second)
			if err := r.start(fmt.Sprint("eu/again-", i)).inherit(disk); err != nil {
				t.Fatal(err)
			}
		}
		r.run(3 * time.Second)
		for _, id := range ids {
			r.mustSpend(70, grant.Reached, item(id, 7))
		}
	}
}

func TestARegionKeepsItsCountsWhileTheLogDropsOldRosters(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 100, 86400, 0))
	r.mustPay(30, item(id, 7))
	disk := r.gates[0].bequeath()
	for range 70 { // another region's deploy
		g := r.start("us/gate")
		r.seal()
		r.now += 5 * time.Second
		g.kill()
	}
	if err := r.start("eu/again").inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(3 * time.Second)
	r.mustSpend(70, grant.Reached, item(id, 7))
}

func TestACrashCostsTheRestOfTheWindowAndABucketsUnits(t *testing.T) {
	r := newRegion(t, 2)
	window, bucket := r.limit(perKey("acme", 5, 60, 0)), r.limit(perKey("acme", 6, 60, 5))
	r.owner(window).kill()
	r.announce()
	r.run(4 * time.Second)
	if bill := r.mustSpend(0, grant.Empty, item(window, 1)); bill.RetryAfter != 48 {
		t.Errorf("the window has 48 s left, and a call is told to retry after %d", bill.RetryAfter)
	}
	r.mustSpend(0, grant.Empty, item(bucket, 1))
	r.run(10 * time.Second)
	r.mustSpend(1, grant.Empty, item(bucket, 1))
	r.mustSpend(5, grant.Reached, item(r.limit(perKey("acme", 5, 60, 0)), 1)) // the dead gate never had this one
	r.run(time.Minute)
	r.mustSpend(5, grant.Reached, item(window, 1))
	r.mustSpend(5, grant.Reached, item(bucket, 1))
}

func TestAGateThatWasOnlyPausedEndsTheDoubtWhenItWakes(t *testing.T) {
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 5, 60, 0))
	r.mustPay(2, item(id, 1))
	sleeper := r.owner(id)
	sleeper.paused, sleeper.listed = true, false
	r.announce()
	r.run(4 * time.Second)
	r.mustSpend(0, grant.Empty, item(id, 1))
	if bill := sleeper.charge(item(id, 1)); bill.Outcome != grant.Unavailable {
		t.Errorf("before it has heard from the log, it gives the bill %+v", bill)
	}
	sleeper.paused = false
	r.work()
	r.mustSpend(3, grant.Reached, item(id, 1))
}

func TestACallWaitsForCountsThatAreOnTheirWay(t *testing.T) {
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 5, 60, 0))
	r.owner(id).listed = false
	r.announce()
	r.run(1990 * time.Millisecond)
	r.now += 30 * time.Millisecond
	if bill := r.call(item(id, 1)); bill.Outcome != grant.Unavailable || bill.RetryIn != AskAgainIn {
		t.Errorf("the bill is %+v", bill)
	}
	r.work()
	r.mustSpend(5, grant.Reached, item(id, 1))
}

func TestLateCountsAreExpectedOnlyWhileTheirSenderIsThere(t *testing.T) {
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 5, 60, 0))
	old := r.owner(id)
	old.listed, old.paused = false, true
	r.announce()
	r.run(3 * time.Second)
	want := func(when string, outcome grant.Outcome) {
		if bill := r.call(item(id, 1)); bill.Outcome != outcome {
			t.Errorf("%s, the bill is %+v", when, bill)
		}
	}
	ended := r.owner(id).Expect()
	want("with a hand-over under way", grant.Unavailable)
	ended()
	want("with none", grant.Empty)
	r.owner(id).Expect()
	r.run(3 * time.Second)
	want("with one that never ends", grant.Empty)
}

func TestALargeTableIsCopiedBeforeTheTurnEnds(t *testing.T) {
	const many = 50_000
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", 2, 60, 0))
	old := r.owner(id)
	for subject := range uint64(many) {
		old.charge(item(id, subject))
	}
	old.listed = false
	r.announce()
	r.run(1990 * time.Millisecond)
	old.charge(item(id, 5))
	r.now += 30 * time.Millisecond
	if old.step(old.lanes[0]); proto.Size(old.lanes[0].parcel) > 50_000 {
		t.Errorf("calls wait for a parcel of %d bytes", proto.Size(old.lanes[0].parcel))
	}
	r.work()
	heir := r.owner(id)
	for subject := range uint64(many) {
		if bill := heir.charge(item(id, subject)); (bill.Outcome == grant.Paid) == (subject == 5) || bill.Lines[0].Remaining != 0 {
			t.Fatalf("subject %d has the bill %+v", subject, bill)
		}
	}
	r.check()
}

func TestAGateWithMillionsCopiesThemBeforeItAsksToLeave(t *testing.T) {
	for _, gates := range []int{2, 12} {
		r := newRegion(t, gates)
		id := r.limit(perKey("acme", 2, 60, 0))
		old := r.owner(id)
		for subject := range uint64(20_000) {
			old.charge(item(id, subject))
		}
		old.memory.used.Add(copiedInTime) // as if it had more
		if old.PrepareToLeave() {
			t.Fatal("it is ready before it has copied anything")
		} else if r.work(); !old.PrepareToLeave() {
			t.Fatal("it is never ready")
		}
		old.listed = false
		r.announce()
		r.seal()
		r.now += 3 * time.Second
		old.catchUp()
		if old.step(old.lanes[0]); old.lanes[0].to != r.owner(id).table.Incarnation() || proto.Size(old.lanes[0].parcel) > 50_000 {
			t.Errorf("with %d gates, the rows are copied again", gates)
		}
		r.work()
		r.mustSpend(1, grant.Reached, item(id, 5))
	}
}

func TestARestoreClosesOpenWindowsUntilAnOperatorReopensThem(t *testing.T) {
	r := newRegion(t, 1)
	minute, day := r.limit(perKey("acme", 5, 60, 0)), r.limit(perKey("acme", 5, 86400, 0))
	r.restore()
	r.run(10 * time.Second)
	r.mustSpend(0, grant.Empty, item(minute, 1))
	r.run(time.Minute)
	r.mustSpend(5, grant.Reached, item(minute, 1))
	r.mustSpend(0, grant.Empty, item(day, 1))
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	r.work()
	r.mustSpend(5, grant.Reached, item(day, 1))
}

func TestFloodsStayInTheirMemoryAndResetAndCrowdOutNobody(t *testing.T) {
	r := newRegion(t, 0)
	r.memory = 2 << 20
	g := r.start("eu/gate")
	r.run(time.Second)
	for i := range 8 {
		id, paid := r.limit(perKey(fmt.Sprint("flooded-", i), 3, 60, 0)), 0
		r.mustPay(2, item(id, 0))
		for subject := range uint64(45_000) {
			if g.charge(item(id, 1+subject)).Outcome == grant.Paid {
				paid++
			}
		}
		if i == 0 && (paid < 25_000 || paid == 45_000) {
			t.Errorf("a third of the memory holds 43,000 rows, and %d subjects were let in", paid)
		}
		r.mustSpend(1, grant.Reached, item(id, 0))
	}
	quiet := r.limit(perKey("quiet", 3, 60, 0))
	for subject := range uint64(1000) {
		r.mustPay(1, item(quiet, subject))
	}
	if stats := g.Stats(); stats.Bytes > r.memory || stats.CrowdedOut == 0 {
		t.Errorf("with %d bytes to use, it has %+v", r.memory, stats)
	}
	r.check()

	r.run(time.Minute)
	for subject := range uint64(1000) {
		r.mustPay(1, item(1, 1<<40+subject)) // the next window has room again
	}
	if g.Tidy(g.clock()); g.Stats().Bytes > 200_000 {
		t.Errorf("after the floods it keeps %d bytes", g.Stats().Bytes)
	}
	r.check()
}

func TestRowsAgreeWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rows, debts := newRows(&memory{most: 1 << 30, seed: 3}, 4), map[uint64]int64{}
	rows.paid, rows.top = ^uint64(100), ^uint64(100)
	for _, subjects := range []uint64{3, 300, 30_000, 300, 3000, 30} {
		for range 4 {
			for range subjects {
				subject := random.Uint64N(subjects) << 32
				p, debt := rows.find(subject)
				if debt != debts[subject] {
					t.Fatalf("subject %x owes %d, and has %d", subject, debts[subject], debt)
				}
				p, _ = rows.makeRoom(p, subject, false)
				debts[subject] += 2 + 2*random.Int64N(10) // even, so that no mark is zero
				rows.set(p, subject, debts[subject])
			}
			rows.forgive(12)
			for subject := range debts {
				debts[subject] = max(debts[subject]-12, 0)
			}
			for i := range rows.segments {
				rows.shrink(&rows.segments[i])
			}
			if err := rows.check(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestCallsThatRaceWithAHandOverAreAllCounted(t *testing.T) {
	const limit, subjects = 1000, 16
	r := newRegion(t, 2)
	id := r.limit(perKey("acme", limit, 60, 0))
	old := r.owner(id)
	old.listed = false
	r.announce()
	var paid [subjects]atomic.Int64
	var callers sync.WaitGroup
	for now := old.clock(); now.Mono < old.clock().Mono+4; now.Mono++ {
		callers.Go(func() {
			var bill grant.Bill
			for i := range uint64(subjects * limit / 5) {
				if old.Charge([]grant.Item{item(id, i%subjects)}, now, false, &bill); bill.Outcome == grant.Paid {
					paid[i%subjects].Add(1)
				}
				if i%100 == 0 {
					old.Tidy(now)
				}
			}
		})
	}
	r.run(3 * time.Second)
	callers.Wait()
	for subject := range uint64(subjects) {
		r.mustSpend(limit-int(paid[subject].Load()), grant.Reached, item(id, subject))
	}
}

func TestAChargeAllocatesNothing(t *testing.T) {
	r := newRegion(t, 1)
	items := []grant.Item{item(r.limit(perKey("acme", 50, 60, 0)), 1), item(r.limit(perKey("acme", 60, 60, 60)), 1)}
	if allocated := testing.AllocsPerRun(100, func() { r.gates[0].charge(items...) }); allocated > 0 {
		t.Errorf("it allocates %v times", allocated)
	}
}

// FuzzTake offers a gate any parcel. That may spoil its counts, and may not stop it.
func FuzzTake(f *testing.F) {
	begin := func(t testing.TB) (*region, []grant.Item) {
		r := newRegion(t, 1)
		items := []grant.Item{item(r.limit(perKey("acme", 5, 60, 0)), 1), item(r.limit(perKey("acme", 6, 60, 5)), 1)}
		r.mustPay(1, items...)
		return r, items
	}
	r, _ := begin(f)
	for _, p := range r.gates[0].bequeath() {
		p.Shards = p.Shards[:min(len(p.Shards), 1)]
		data, _ := proto.Marshal(p)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p := new(nodev1.SubjectParcel); proto.Unmarshal(data, p) == nil {
			r, items := begin(t)
			_ = r.gates[0].Take(p, r.gates[0].clock())
			if paid, _ := r.spend(items...); paid > 4 {
				t.Errorf("%d more calls were paid", paid)
			}
			r.check()
			r.gates[0].bequeath()
		}
	})
}

func TestShardsThatHaveCountsAreHandedOverAheadOfTheEmptyOnes(t *testing.T) {
	r := newRegion(t, 1)
	r.mustPay(1, item(r.limit(perKey("acme", 5, 60, 0)), 1))
	parcels := r.gates[0].bequeath()
	if first := parcels[0].Shards; len(first) != 1 || len(first[0].Rows) != 1 || len(first[0].Known) == 0 {
		t.Fatalf("the first parcel has %d shards, and should have the whole of one", len(first))
	}
	if rest := len(parcels[1].Shards); rest != account.Shards-1 {
		t.Errorf("the second has %d shards", rest)
	}
}
