package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// An ask that names a start makes bills wait for it. Without a lifeline no keeper would see that start die.
func TestAGateThatHasNamedItsStartHoldsALifeline(t *testing.T) {
	play := func(t *testing.T, proofIsLate bool) {
		b := newBench(t, config.Gate{})
		ca, err := pki.NewAuthority()
		b.must(err)
		issue := func(name string, role pki.Role) *pki.Credentials {
			creds, err := ca.Issue(pki.Identity{Name: name, Role: role})
			b.must(err)
			return creds
		}
		var isNamed, hasLifeline atomic.Bool
		lanes := link.NewServer(issue("home/keeper", pki.Keeper))
		lanes.Handle(link.Proof, pki.Gate, func(_ context.Context, conn *link.Conn) {
			for ask := new(nodev1.Ask); conn.Recv(ask) == nil; {
				if ask.Start != 0 {
					isNamed.Store(true)
				}
				if !proofIsLate {
					conn.Send(&nodev1.Proof{History: 1, Chapter: 1, Asked: ask.Asked, Wall: time.Now().UnixNano()})
				}
			}
		})
		lanes.Handle(link.Lifeline, pki.Gate, func(_ context.Context, conn *link.Conn) {
			hasLifeline.Store(conn.Recv(new(nodev1.LifelineHello)) == nil)
			conn.Drain()
		})
		l, err := socket.Listen("127.0.0.1:0")
		b.must(err)
		b.creds, b.keepers = issue("home/gate", pki.Gate), newKeepers("home", []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { lanes.Serve(t.Context(), l) })
		running.Go(func() {
			k := b.keepers.all[0]
			link.Redial(t.Context(), b.creds, k.Name, k.Address, link.Proof, func(ctx context.Context, c *link.Conn) { b.proofLane(ctx, k, c) })
		})
		if time.Sleep(time.Second); !isNamed.Load() {
			t.Error("the gate has not named its start")
		} else if !hasLifeline.Load() {
			t.Error("the gate has named its start, and holds no lifeline")
		}
	}
	t.Run("after a proof", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("before any proof", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
