package load

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/record"
)

// repeatAtTen repeats a full sample at the keepers k0 to k9, in virtual time. The change cN was saved at version N.
// serve says how long an attempt takes, and the version in its answer. It returns the attempts that were noted, by keeper and id.
func repeatAtTen(t *testing.T, serve func(keeper string, saved uint64, inFlight int64) (time.Duration, uint64)) (silent []string, noted map[string][]record.Attempt) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector can crash when several run one bubble's timers (go.dev/issue/78156)
	keepers, changes := make([]cluster.Keeper, 10), make([]record.Change, sampleSize)
	for i := range keepers {
		keepers[i].Name = fmt.Sprint("k", i)
	}
	versions := map[string]uint64{}
	for i := range changes {
		changes[i] = record.Change{ID: fmt.Sprint("c", i+1), Attempts: []record.Attempt{{Node: "first", Outcome: record.Saved}}}
		versions[changes[i].ID] = uint64(i + 1)
	}
	noted = map[string][]record.Attempt{}
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		note := func(c record.Change) {
			mu.Lock()
			defer mu.Unlock()
			for _, a := range c.Attempts {
				noted[a.Node+" "+c.ID] = append(noted[a.Node+" "+c.ID], a)
			}
		}
		var inFlight atomic.Int64
		silent = repeat(t.Context(), keepers, changes, note, func(ctx context.Context, k cluster.Keeper, c record.Change) record.Attempt {
			inFlight.Add(1)
			defer inFlight.Add(-1)
			time.Sleep(time.Millisecond) // so that all which were sent together are counted
			takes, version := serve(k.Name, versions[c.ID], inFlight.Load())
			if !clock.Sleep(ctx, min(takes, attemptTimeout)) || takes >= attemptTimeout {
				return record.Attempt{Node: k.Name}
			}
			return record.Attempt{Node: k.Name, Outcome: record.Saved, Version: version}
		})
	})
	if len(noted) != len(keepers)*len(changes) {
		t.Errorf("%d repeats were noted, and not each change at each keeper", len(noted))
	}
	return silent, noted
}

func unanswered(noted map[string][]record.Attempt) (repeats []string) {
	for name, attempts := range noted {
		if attempts[len(attempts)-1].Outcome == record.Unknown {
			repeats = append(repeats, name)
		}
	}
	return repeats
}

func TestRepeatsComeAllAtOnce(t *testing.T) {
	var flooded atomic.Bool
	silent, noted := repeatAtTen(t, func(_ string, saved uint64, inFlight int64) (time.Duration, uint64) {
		flooded.CompareAndSwap(false, inFlight == 10*sampleSize)
		return time.Second, saved
	})
	if left := unanswered(noted); len(silent) > 0 || len(left) > 0 || !flooded.Load() {
		t.Errorf("%v were silent, %d repeats got no answer, and whether all were in flight together is %v", silent, len(left), flooded.Load())
	}
}

func TestRepeatsFindAKeeperThatIsStuck(t *testing.T) {
	silent, noted := repeatAtTen(t, func(keeper string, saved uint64, _ int64) (time.Duration, uint64) {
		if keeper == "k3" {
			return time.Hour, 0
		}
		return time.Second, saved
	})
	if left := unanswered(noted); !slices.Equal(silent, []string{"k3"}) || len(left) != sampleSize {
		t.Errorf("%v were silent, and %d repeats got no answer", silent, len(left))
	}
}

// The verifier needs every answer, even if other changes never get one.
func TestRepeatsFindAChangeThatOneKeeperAppliesAgain(t *testing.T) {
	const again, hanging = 1000, 16
	_, noted := repeatAtTen(t, func(keeper string, saved uint64, _ int64) (time.Duration, uint64) {
		switch {
		case saved <= hanging:
			return time.Hour, 0
		case keeper == "k9" && saved == sampleSize:
			return time.Second, again
		}
		return time.Second, saved
	})
	if got := noted[fmt.Sprint("k9 c", sampleSize)]; len(got) != 1 || got[0].Version != again {
		t.Errorf("the attempts were %+v", got)
	}
	if left := unanswered(noted); len(left) != 10*hanging {
		t.Errorf("%d repeats got no answer", len(left))
	}
}

func TestAKeeperThatTakesNoNewChangeIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keepers, start := make([]cluster.Keeper, 2), time.Now()
		keepers[0].Name, keepers[1].Name = "slow", "stuck"
		stuck := takeNoChange(t.Context(), keepers, func(_ context.Context, k cluster.Keeper) (a record.Attempt) {
			if k.Name == "slow" && time.Since(start) > time.Minute {
				a.Outcome = record.Saved
			}
			return a
		})
		if !slices.Equal(stuck, []string{"stuck"}) {
			t.Errorf("%v took no change", stuck)
		}
	})
}
