package quota_test

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

type bucket struct{ limit, seconds, burst int }

func (b bucket) rate() float64 { return float64(b.limit) / float64(b.seconds) }

// A centralBucket is the exact one that a bucket is compared with. It begins full.
type centralBucket struct {
	bucket
	lacks float64
	at    time.Duration
}

func (c *centralBucket) take(now time.Duration) bool {
	if c.lacks, c.at = max(c.lacks-c.rate()*(now-c.at).Seconds(), 0), now; c.lacks+1 > float64(c.burst)+1e-9 {
		return false
	}
	c.lacks++
	return true
}

func (b bucket) create(w *world) uint32 {
	return w.create(account.TermsOf(&tollgatev1.Limit{Limit: uint64(b.limit), WindowSeconds: uint32(b.seconds), Burst: uint64(b.burst)}))
}

// percent returns how much of what a central bucket allows some tenants get. It panics if they get what that would refuse.
func (b bucket) percent(use float64, where place) float64 {
	const enoughCalls = 6000
	warm := 20*time.Second + seconds(float64(b.burst)/b.rate())
	end, w := warm+max(30*time.Second, seconds(60/b.rate())), newWorld(2, &tuning.Default, 1)
	w.runTo(time.Second)
	var calls []call
	var accounts []uint32
	var central, audit []centralBucket
	for i := 0; i < 10 || len(calls) < enoughCalls; i++ {
		calls = append(calls, tenant{period: 1, rate: use * b.rate(), place: where}.calls(w.rand, i, 2*time.Second, end)...)
		accounts, central, audit = append(accounts, b.create(w)), append(central, centralBucket{bucket: b}), append(audit, centralBucket{bucket: b})
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	owed, got := 0.0, 0.0
	for _, c := range calls {
		if w.runTo(c.at); central[c.tenant].take(c.at) && c.at >= warm {
			owed++
		}
		w.gates[c.region][w.rand.IntN(2)].call(accounts[c.tenant], func(outcome grant.Outcome) {
			if outcome == grant.Paid && !audit[c.tenant].take(w.now) {
				panic(fmt.Sprintf("%+v was overspent at %v", b, w.now))
			} else if outcome == grant.Paid && c.at >= warm {
				got++
			}
		})
	}
	return 100 * got / owed
}

// bursts sends a full bucket its whole burst in one region, and sends what is refused again each second.
// It returns how many calls have been allowed after the first try and after the third, on average.
func (b bucket) bursts() (first, third float64) {
	const tenants = 20
	w := newWorld(2, &tuning.Default, 1)
	w.runTo(time.Second)
	for range tenants {
		account, region, allowed := b.create(w), w.rand.IntN(regions), 0
		w.runTo(w.now + 5*time.Second + seconds(w.rand.Float64()))
		for try := range 3 {
			for range b.burst - allowed {
				w.gates[region][w.rand.IntN(2)].call(account, func(outcome grant.Outcome) {
					if outcome == grant.Paid {
						allowed++
					}
				})
			}
			if w.runTo(w.now + time.Second); try == 0 {
				first += float64(allowed) / tenants
			}
		}
		third += float64(allowed) / tenants
	}
	return first, third
}

// Like the table of windows, this is a golden file.
func TestTheTableOfBuckets(t *testing.T) {
	const path = "testdata/buckets.txt"
	buckets := []bucket{{100, 1, 1000}, {100, 1, 300}, {100, 1, 200}, {25, 1, 125}, {10, 1, 50}, {10, 1, 20}, {60, 60, 60}, {10, 60, 20}, {10, 60, 5}, {10, 60, 1}}
	columns := []struct {
		use   float64
		where place
	}{{0.5, even}, {0.8, even}, {1.5, even}, {0.8, home}, {1.5, home}, {0.8, moving}, {0.8, clumps}}
	cells := make([][8]string, len(buckets))
	var running sync.WaitGroup
	for i, b := range buckets {
		for j, c := range columns {
			running.Go(func() { cells[i][j] = fmt.Sprintf("%11.1f", b.percent(c.use, c.where)) })
		}
		running.Go(func() {
			first, third := b.bursts()
			cells[i][len(columns)] = fmt.Sprintf("%8.1f%8.1f", first, third)
		})
	}
	running.Wait()

	got := "Percent of what one central bucket allows, in virtual time, with two gates a region and no retries.\n" +
		"Then the calls allowed of a whole burst in one region, at once and after two retries.\n\n" + fmt.Sprintf("%-10s%6s", "limit", "burst")
	for _, c := range columns {
		got += fmt.Sprintf("%11s", fmt.Sprintf("%s %.0f%%", c.where, 100*c.use))
	}
	got += "   first   third\n"
	for i, b := range buckets {
		got += fmt.Sprintf("%-10s%6d%s\n", fmt.Sprintf("%d/%ds", b.limit, b.seconds), b.burst, strings.Join(cells[i][:], ""))
	}
	if *update {
		if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, _ := os.ReadFile(path); got != string(want) && runtime.GOARCH == "amd64" {
		t.Errorf("the table has changed. If that is meant, run this test with -update.\n%s", got)
	}
}

// A client that obeys Retry-After calls once a second, so the rounds of a count are far apart.
func TestAPatientClientIsToldThatABucketIsEmpty(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(2, &tuning.Default, seed)
		w.slowness = time.Duration(seed%4) * 75 * time.Millisecond
		w.runTo(time.Second)
		account, g := bucket{1000, 86400, 20}.create(w), w.gates[w.rand.IntN(regions)][w.rand.IntN(2)]
		w.runTo(5 * time.Second)
		allowed, lastAllowed, outcome := 0, w.now, grant.Paid
		for outcome != grant.Reached && w.now-lastAllowed < 10*time.Second {
			g.call(account, func(o grant.Outcome) { outcome = o })
			if w.runTo(w.now + 110*time.Millisecond); outcome == grant.Paid {
				allowed, lastAllowed = allowed+1, w.now
			} else {
				w.runTo(w.now + time.Second)
			}
		}
		left, terms := int64(0), w.Ledger.Account(account)
		for _, g := range slices.Concat(w.gates[:]...) {
			g.Holder.Work(g.Now(), 0) // which tells the table the time
			left += g.Table.Holding(account, terms.Period.At(w.time())).Units
		}
		if allowed < 19 || outcome != grant.Reached || left >= terms.Cost { // units dwindle as they move, so the last call may lack a little
			t.Errorf("with seed %d, the client got %d calls of 20, and then outcome %v with %d left", seed, allowed, outcome, left/terms.Cost)
		}
	}
}
