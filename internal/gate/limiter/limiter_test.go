package limiter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// The test takes the place of a call that is slow at the holder. If it fails, it never returns.
func TestCallsThatQueueForUnitsAreBoundedAndDoNotHoldUpTheFeed(t *testing.T) {
	const surplus = 100
	q, asked := newBench(t, config.Gate{}).quota, make(chan bool)
	q.callsTurn.Lock()
	for range maxQueuedCalls + surplus {
		go func() { asked <- q.Await([]grant.Lack{{Account: 1, Cost: 1}}, nil) != nil }()
	}
	for range surplus {
		if <-asked {
			t.Fatal("a call reached the holder out of turn")
		}
	}
	q.Apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}}, true)
	q.callsTurn.Unlock()
	for range maxQueuedCalls {
		if !<-asked {
			t.Error("a call was turned away though the queue had room")
		}
	}
}

// A neighbour that did not know would send units to the gate, and those that came after its hand-over would be lost.
func TestAGateThatIsLeavingSaysSoOnANewLink(t *testing.T) {
	if virtual.Runs(t, TestAGateThatIsLeavingSaysSoOnANewLink) {
		return
	}
	const neighbour = 7
	b := newBench(t, config.Gate{})
	listener, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	server, heard := link.NewServer(b.creds), make(chan *nodev1.Hello, 1)
	server.Handle(link.Neighbour, pki.Gate, func(_ context.Context, conn *link.Conn) {
		got := new(nodev1.QuotaBatch)
		conn.Recv(got)
		heard <- got.Hello
	})
	go server.Serve(t.Context(), listener)
	conn, err := link.Dial(t.Context(), b.creds, "home/gate", listener.Addr().String(), link.Neighbour)
	b.must(err)
	defer conn.Close()

	ns, l := newNeighbours("home"), &neighbourLink{conn: conn, out: outbox.New()}
	go l.out.Send(t.Context(), conn, 0)
	ns.links[neighbour] = []*neighbourLink{l}
	ns.greet(neighbour, true)
	if hello := <-heard; !hello.GetServing() || !hello.GetLeaving() {
		t.Errorf("the greeting was %v", hello)
	}
}

// A gate that is still reading its copy of the policy is in the roster and takes links, but would drop what it was handed.
func TestANeighbourIsASuccessorOnlyOnceItHasGreeted(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		q, l := b.quota, new(neighbourLink)
		q.do(func(clock.Instant) {
			q.neighbours.links[2] = []*neighbourLink{l}
			for _, l.greetedBy = range []bool{false, true} {
				if q.tellHolder(2); q.holder.HasSuccessor() != l.greetedBy {
					t.Errorf("greeted: %v, and a successor: %v", l.greetedBy, !l.greetedBy)
				}
			}
		})
	})
}

func TestAGateThatHasDepositedStaysToLendToOneThatHasJustStarted(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		q, began := b.quota, time.Now()
		q.do(func(clock.Instant) {
			q.holder.SetLink(2, false, false)
			b.gate.keepers, q.keepers["home/keeper"] = []string{"home/keeper"}, outbox.New()
		})
		time.AfterFunc(500*time.Millisecond, func() { // the neighbour appears before the deposit is saved
			q.do(func(clock.Instant) {
				q.holder.SetLink(2, true, false)
			})
		})
		if b.quota.HandOver(); time.Since(began) < dealtOutWithin {
			t.Errorf("the gate ended after %v, while it was still dealt the region's units", time.Since(began))
		}
	})
}

// The log hears that the gate is leaving only after its last call, so it is still dealt a window that begins just beyond its horizon.
func TestALastGateHandsOverAWindowThatBeginsAsItLeaves(t *testing.T) {
	for _, c := range []struct {
		beginsIn time.Duration
		waits    bool
	}{{2300 * time.Millisecond, true}, {30 * time.Second, false}} {
		inVirtualTime(t, func(b bench) {
			b.starveOfUnits()
			q := b.quota
			q.do(func(clock.Instant) { q.holder.SetLink(2, false, false) })
			now := func() account.Time { return account.TimeOf(b.Now().Wall) }
			next := account.Period(60).At(now().Add(time.Minute))
			time.Sleep(next.Start.Sub(now()) - c.beginsIn)
			prove := func() {
				b.lease(lease.Length)
				q.table.SetHorizon(grant.Horizon{Epoch: 1, Deal: now().Add(account.Lead), Lease: now().Add(account.Lead)})
			}
			prove()
			defer time.AfterFunc(500*time.Millisecond, prove).Stop()
			began := time.Now()
			b.quota.HandOver()
			if took := time.Since(began); !c.waits && took >= 500*time.Millisecond {
				t.Errorf("far from a window's start, the hand-over took %v", took)
			}
			time.Sleep(time.Second)
			if prove(); q.table.Holding(1, next).Units != 0 {
				t.Errorf("the gate ended with %d units of a window that began %v after its last call", q.table.Holding(1, next).Units, c.beginsIn)
			}
		})
	}
}

func TestALastGateDrainsForLongerIfItsNeighbourHasJustGone(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		b.quota.do(func(now clock.Instant) {
			b.quota.holder.SetLink(2, false, false)
			b.quota.neighbours.lastGone = now.Mono
		})
		if delay := b.quota.DrainDelay(0); delay <= account.Lead {
			t.Errorf("it drains for %v, and so leaves the roster at once", delay)
		}
		time.Sleep(time.Minute)
		if delay := b.quota.DrainDelay(0); delay != 0 {
			t.Errorf("a minute later it drains for %v", delay)
		}
	})
}

func TestACallStopsWaitingForABusyHolder(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		synctest.Wait()
		// Virtual time stands still while anybody waits for a mutex, so the call's timer is one that has already fired.
		b.quota.mu.Lock()
		defer b.quota.mu.Unlock()
		expired := make(chan time.Time, 1)
		expired <- time.Now()
		if b.quota.Await([]grant.Lack{{Account: 1, Window: account.Period(60).At(account.TimeOf(b.Now().Wall)), Cost: 1}}, expired) != nil {
			t.Error("the call reached a holder that was busy")
		}
	})
}
