package gate

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func TestAGateHoldsALifelineAndDoesNotSeemToDieWhenItStops(t *testing.T) {
	b := newBench(t, config.Gate{})
	ca, err := pki.NewAuthority()
	b.must(err)
	b.creds, err = ca.Issue(pki.Identity{Name: "home/gate", Role: pki.Gate})
	b.must(err)
	creds, err := ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	b.keepers = newKeepers("home", []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}})

	alive, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	lanes, heard := link.NewServer(creds), make(chan uint64, 1)
	lanes.Handle(link.Proof, pki.Gate, func(_ context.Context, conn *link.Conn) {
		for ask := new(nodev1.Ask); conn.Recv(ask) == nil; {
			conn.Send(&nodev1.Proof{History: 1, Chapter: 1, Asked: ask.Asked, Wall: time.Now().UnixNano()})
		}
	})
	var first sync.Once
	lanes.Handle(link.Lifeline, pki.Gate, func(_ context.Context, conn *link.Conn) {
		if hello := new(nodev1.LifelineHello); conn.Recv(hello) == nil {
			first.Do(func() {
				stop()
				if errors.Is(conn.Drain(), io.EOF) {
					t.Error("the lifeline ends as it would in a crash")
				}
				heard <- hello.Start
			})
		}
	})
	running.Go(func() { lanes.Serve(t.Context(), l) })
	k := b.keepers.all[0]
	link.Redial(alive, b.creds, k.Name, k.Address, link.Proof, func(ctx context.Context, c *link.Conn) { b.proofLane(ctx, k, c) })
	if alive.Err() != context.Canceled {
		t.Fatal("the gate opens no lifeline")
	} else if start := <-heard; start != b.reporter.Start() {
		t.Errorf("the lifeline names the start %x, and claims name %x", start, b.reporter.Start())
	}
}
