package replog

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/lab/virtual"
)

// However long the keepers take over an entry, their gates keep their leases. It is the entry's author who waits.
func TestProofsGoOnWhileEveryKeeperAppliesACostlyEntry(t *testing.T) {
	if virtual.Runs(t, TestProofsGoOnWhileEveryKeeperAppliesACostlyEntry) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	c.save(c.keepers[0], 1)
	c.holds(c.keepers...)

	var reached sync.WaitGroup
	var finish []func()
	for _, k := range c.keepers {
		finished := make(chan struct{})
		finish = append(finish, sync.OnceFunc(func() { close(finished) }))
		defer finish[len(finish)-1]()
		reached.Add(1)
		k.tape.applying.Store(new(sync.OnceFunc(func() { reached.Done(); <-finished })))
	}
	pending := must(c.keepers[0].Submit([]byte("costly")))
	reached.Wait()
	for _, k := range c.keepers {
		c.await(k, "heard that all have it committed on disk", func(s Status) bool {
			return !slices.ContainsFunc(s.Members, func(m replica.MemberStatus) bool { return m.Committed <= s.Applied })
		})
	}
	prove := func(keepers ...*keeper) {
		ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
		defer cancel()
		for _, k := range keepers {
			if err := k.Prove(ctx); err != nil {
				t.Fatalf("%s gave no proof while it applied an entry: %v", k.Name, err)
			}
		}
	}
	prove(c.keepers...)

	// The other two still prove that they are current without the change, so the first must not call it saved.
	finish[0]()
	for c.keepers[0].tape.read().text == c.saved && c.ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	prove(c.keepers...)
	brief, cancel := context.WithTimeout(c.ctx, 4*replica.TickEvery)
	defer cancel()
	if _, err := pending.Wait(brief); err == nil {
		t.Fatal("a change was acknowledged while two keepers of three gave proofs without it")
	}

	finish[1]()
	_, err := pending.Wait(c.ctx)
	c.check(err)
	brief, cancel = context.WithTimeout(c.ctx, 4*replica.TickEvery)
	defer cancel()
	if c.keepers[2].Prove(brief) == nil {
		t.Fatal("a keeper gave a proof without a change that was acknowledged")
	}
	finish[2]()
	c.saved += "costly"
	c.holds(c.keepers...)
}

// With a bare majority up, every proof names the entry once the quicker keeper has applied it. Gates are shown only
// what is confirmed, so if the slower keeper still held back its pledge, no gate anywhere could renew its lease.
func TestASlowStateInABareMajorityHoldsUpOnlyItsOwnKeeper(t *testing.T) {
	if virtual.Runs(t, TestASlowStateInABareMajorityHoldsUpOnlyItsOwnKeeper) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	quick, slow := c.keepers[0], c.keepers[1]
	c.halt(c.keepers[2])
	c.save(quick, 1)
	c.holds(quick, slow)

	finished := make(chan struct{})
	defer close(finished)
	slow.tape.applying.Store(new(func() { <-finished }))
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	if _, err := must(quick.Submit([]byte("costly"))).Wait(ctx); err != nil {
		t.Fatalf("proofs name %d, which is not confirmed: %v", quick.Needed(), err)
	}
	c.saved += "costly"
	c.holds(quick)
}
