package subject

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestANewRateHoldsFromItsEditThoughNoCallComes(t *testing.T) {
	for _, rates := range [][]uint64{{600, 6}, {6, 600}, {600, 6, 600}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			r := newRegion(t, 1)
			id, gained := r.limit(perKey("acme", rates[0], 60, 1000)), 0
			r.mustSpend(1000, grant.Reached, item(id, 1))
			for _, rate := range rates {
				r.put(id, perKey("acme", rate, 60, 1000))
				r.run(30 * time.Second)
				gained += int(rate / 2)
			}
			r.mustSpend(gained, grant.Reached, item(id, 1))
		})
	}
}

func TestARateThatIsLoweredWhileItsGateIsDownHolds(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 600, 60, 1000))
	r.mustSpend(1000, grant.Reached, item(id, 1))
	disk := r.gates[0].bequeath()
	r.put(id, perKey("acme", 6, 60, 1000))
	r.run(30 * time.Second)
	if err := r.start("eu/again").inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(31 * time.Second)
	r.mustSpend(6, grant.Reached, item(id, 1))
}

// In each case a bucket is emptied, gains two a second for 20 s, and then 20 a second for 10 s.
func TestTimeRefillsAtTheRateThatThenHeld(t *testing.T) {
	restart := func(r *region, disk []*nodev1.SubjectParcel) {
		if err := r.start("eu/again").inherit(disk); err != nil {
			r.Fatal(err)
		}
	}
	for name, around := range map[string]func(r *region, raiseLater func()){
		"its gate hears nothing until the raise": func(r *region, raiseLater func()) {
			r.gates[0].paused = true
			raiseLater()
			r.gates[0].paused = false
		},
		"its gate is killed and replaced": func(r *region, raiseLater func()) {
			r.gates[0].kill()
			restart(r, nil)
			raiseLater()
		},
		"and that one is restarted after the raise": func(r *region, raiseLater func()) {
			r.gates[0].kill()
			restart(r, nil)
			raiseLater()
			restart(r, r.gates[0].bequeath())
		},
		"its rows lie on a disk": func(r *region, raiseLater func()) {
			disk := r.gates[0].bequeath()
			raiseLater()
			restart(r, disk)
		},
	} {
		for _, beforeFormat10 := range []bool{false, true} {
			r := newRegionIn(t, beforeFormat10, 1)
			id := r.limit(perKey("acme", 2, 1, 600))
			r.mustSpend(600, grant.Reached, item(id, 1))
			around(r, func() {
				r.run(20 * time.Second)
				r.put(id, perKey("acme", 20, 1, 600))
			})
			r.run(10 * time.Second)
			due, mayLose := 240, 10 // a crash costs some seconds
			if beforeFormat10 {     // the earlier rate is taken to be one
				mayLose += 20
			}
			if paid, _ := r.spend(item(id, 1)); paid > due || paid < due-mayLose {
				t.Errorf("%s (before format 10: %v): %d calls were paid, of %d", name, beforeFormat10, paid, due)
			}
		}
	}
}

func TestALoweringThatIsUndoneWhileItsGateIsDownHolds(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 600, 60, 1000))
	r.mustSpend(1000, grant.Reached, item(id, 1))
	disk := r.gates[0].bequeath()
	r.put(id, perKey("acme", 6, 60, 1000))
	r.feed = r.feed[:len(r.feed)-1] // as in a snapshot, which has only the latest terms
	r.run(30 * time.Second)
	r.put(id, perKey("acme", 600, 60, 1000))
	if err := r.start("eu/again").inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(10 * time.Second)
	r.mustSpend(102, grant.Reached, item(id, 1)) // a hand-over costs the refill of two clocks' tolerance
}

func TestEditsAfterACrashHasHealedCostNothing(t *testing.T) {
	for _, beforeFormat10 := range []bool{false, true} {
		r := newRegionIn(t, beforeFormat10, 1)
		id := r.limit(perKey("acme", 1, 60, 300))
		r.put(id, perKey("acme", 3000, 60, 300))
		r.gates[0].kill()
		r.start("eu/again")
		r.run(20 * time.Second)
		for subject, rate := range []uint64{3600, 1, 3000} {
			r.put(id, perKey("acme", rate, 60, 300))
			r.run(time.Second)
			r.mustSpend(300, grant.Reached, item(id, uint64(subject)))
		}
	}
}

func TestTheEndOfAnUpgradeBackdatesNoRaise(t *testing.T) {
	r := newRegionIn(t, true, 1)
	id := r.limit(perKey("acme", 1, 1, 1500))
	r.mustSpend(1500, grant.Reached, item(id, 1))
	r.gates[0].kill()
	r.start("eu/again")
	r.run(40 * time.Second)
	r.put(id, perKey("acme", 20, 1, 1500))
	r.run(time.Second)
	r.entry.BeforeFormat10 = false
	r.put(id, perKey("acme", 21, 1, 1500))
	r.run(time.Second)
	if paid, _ := r.spend(item(id, 1)); paid > 40+20+21 {
		t.Errorf("%d calls were paid", paid)
	}
}

func TestABurstThatIsLoweredAndPutBackForgivesNothing(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 1, 1, 500))
	r.mustSpend(500, grant.Reached, item(id, 1))
	r.put(id, perKey("acme", 1, 1, 3))
	r.work()
	disk := r.gates[0].bequeath()
	for _, burst := range []uint64{4, 500} {
		r.run(7 * time.Second)
		r.put(id, perKey("acme", 1, 1, burst))
	}
	if err := r.start("eu/again").inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(6100 * time.Millisecond)
	r.mustSpend(20, grant.Reached, item(id, 1))
}

func TestPuttingALimitAgainChangesNothingAfterACrash(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 1, 1, 300))
	r.gates[0].kill()
	r.start("eu/again")
	for range 5 {
		r.run(8 * time.Second)
		r.put(id, perKey("acme", 20, 1, 300))
	}
	r.work()
	r.mustSpend(300, grant.Reached, item(id, 1))
}

func TestABurstThatIsRaisedTwiceIsWholeLongAfterACrash(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, twice bool) {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 50, 1, 100))
		r.gates[0].kill()
		r.start("eu/again")
		if r.run(40 * time.Second); twice {
			r.put(id, perKey("acme", 50, 1, 150))
		}
		r.run(time.Second)
		r.put(id, perKey("acme", 50, 1, 1500))
		r.work()
		r.mustSpend(1500, grant.Reached, item(id, 1))
	})
}

func TestABurstThatIsPutBackAfterACrashGivesNoRefillTwice(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 1, 1, 500))
	r.mustSpend(500, grant.Reached, item(id, 1))
	r.put(id, perKey("acme", 1, 1, 10))
	r.gates[0].kill()
	r.start("eu/again")
	spent := 0
	for _, burst := range []uint64{10, 10, 10, 10, 10, 500} {
		r.run(10 * time.Second)
		r.put(id, perKey("acme", 1, 1, burst))
		r.work()
		paid, _ := r.spend(item(id, 1))
		spent += paid
	}
	if spent > 60 || spent < 40 {
		t.Errorf("%d calls were paid in 60 s", spent)
	}
}
