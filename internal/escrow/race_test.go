package escrow

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// A race is two keepers of one region, whose every activity has a goroutine, in quickened time.
type race struct {
	keepers [2]*bench
	elapsed atomic.Int64
	over    atomic.Bool
	running sync.WaitGroup

	mu      sync.Mutex
	waiting [2][]*nodev1.Moves // for the log
	lent    map[string]int64   // by account and window
}

const raceLimits = 2 * stride

// The simulations call a holder from one goroutine, and so never get in where it lets go of its lock.
func TestTheBoundHoldsUnderRealConcurrency(t *testing.T) {
	r := &race{lent: map[string]int64{}}
	var puts []*tollgatev1.Change
	for n := range raceLimits {
		l := &tollgatev1.Limit{Tenant: fmt.Sprint(n), Name: "api", Limit: benchLimit, WindowSeconds: 1}
		puts = append(puts, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
	}
	for n := range r.keepers {
		r.keepers[n] = &bench{Holder: NewHolder(NewLedger()), t: t, rows: map[string][]byte{}}
	}
	r.commit(0, nil)
	r.commit(1, nil)
	for n, k := range r.keepers {
		k.Edit(puts)
		r.repeat(func() { r.tick(n) })
		r.repeat(func() { r.serve(k) })
		r.repeat(func() { r.consult(k, r.keepers[1-n]) })
	}
	bequests := 0
	for step, began := 0, time.Now(); (step < 120 || bequests < 4) && time.Since(began) < time.Minute; step++ {
		bequests += r.step(step)
	}
	r.over.Store(true)
	r.running.Wait()

	full := 0
	for window, units := range r.lent {
		if units > benchLimit {
			t.Fatalf("%d units of %d were lent of %s", units, benchLimit, window)
		} else if units == benchLimit {
			full++
		}
	}
	if t.Logf("%d full windows, %d bequests", full, bequests); full == 0 || bequests < 4 {
		t.Error("the bound was not put to the test")
	}
}

func (r *race) now() clock.Instant {
	d := r.elapsed.Load()
	return clock.Instant{Mono: fuzzNow.Mono + time.Duration(d), Wall: fuzzNow.Wall + d}
}

func (r *race) repeat(do func()) {
	r.running.Go(func() {
		for ; !r.over.Load(); runtime.Gosched() {
			do()
		}
	})
}

// step lets a tick of time pass, and commits what each keeper has proposed. Sometimes one takes a snapshot.
func (r *race) step(step int) (bequests int) {
	r.elapsed.Add(int64(TickEvery))
	r.mu.Lock()
	waiting := r.waiting
	r.waiting = [2][]*nodev1.Moves{}
	r.mu.Unlock()
	for n, moves := range waiting {
		r.commit(n, nil)
		for _, m := range moves {
			r.commit(n, m)
			bequests += len(m.Bequests)
		}
	}
	if k := r.keepers[step/10%2]; step%10 == 0 {
		k.Install(k.snapshot())
	}
	runtime.Gosched()
	return bequests
}

func (r *race) commit(by int, m *nodev1.Moves) {
	e := Entry{History: 1, Member: fmt.Sprint("a/", by), Run: uint64(by + 1), Time: r.now().Wall / 1e6}
	for n, k := range r.keepers {
		e.Mine = n == by
		if k.Hear(e); m != nil {
			k.Apply(e.Run, m)
		}
		k.save()
	}
}

func (r *race) tick(n int) {
	moves := r.keepers[n].Tick(r.now())
	r.keepers[n].Windows("0", r.now().Wall)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting[n] = append(r.waiting[n], moves...)
}

// serve has a greedy gate come, ask for this window or one of the next, and go.
func (r *race) serve(k *bench) {
	g := k.Connect(true)
	defer k.Disconnect(g)
	for seq := range uint64(20) {
		m := &nodev1.Wants{Seq: seq + 1}
		for range stride {
			id, start := NewID(fmt.Sprint(rand.IntN(raceLimits)), "api", 1), r.now().Wall/1e9+rand.Int64N(3)
			m.Wants = append(m.Wants, &nodev1.Want{Account: string(id), Start: start, Limit: benchLimit, More: true, Need: 3, Rate: 20})
		}
		units := k.Serve(g, m, r.now()).GetUnits()
		r.mu.Lock()
		for i, w := range m.Wants {
			r.lent[fmt.Sprint(w.Account, " at ", w.Start)] += units[i]
		}
		r.mu.Unlock()
	}
}

// consult fails for part of every two seconds, so that the heir inherits from the living.
func (r *race) consult(k, heir *bench) {
	if will := k.Will(r.now()); will != nil && r.now().Mono%(2*time.Second) < 1400*time.Millisecond {
		k.Consent(heir.Witness(will, r.now()), r.now())
	}
}
