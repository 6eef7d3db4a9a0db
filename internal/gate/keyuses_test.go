package gate

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/reporter"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Package reporter tests what follows once it is told. Here a real gate must tell it of a key that
// only started a session, and of the end of a lane to the keeper that heard of that.
func TestAGateRepeatsAKeysUseWhenItsProofLaneEnds(t *testing.T) {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < time.Minute {
		time.Sleep(left + time.Second) // a gate repeats only today's uses
	}
	b := newBench(t, config.Gate{})
	ca, err := pki.NewAuthority()
	b.must(err)
	b.creds, err = ca.Issue(pki.Identity{Name: "home/gate", Role: pki.Gate})
	b.must(err)
	b.reporter = reporter.New("", reporter.Host{Gate: host{b.Gate}, Clock: b.clock, Credentials: b.creds, Log: b.log})
	creds, err := ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	b.keepers = newKeepers("home", []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var uses atomic.Int64
	lanes := link.NewServer(creds)
	lanes.Handle(link.Proof, pki.Gate, func(context.Context, *link.Conn) {})
	lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
		for report := new(nodev1.UsageReport); conn.Send(new(nodev1.UsageTicket)) == nil && conn.Recv(report) == nil; conn.Send(new(nodev1.UsageReceipt)) {
			uses.Add(int64(len(report.KeyUses) / usage.KeyUseSize))
		}
	})
	running.Go(func() { lanes.Serve(t.Context(), l) })
	b.load(1, 10)
	b.prove(1, 10, -time.Hour)
	b.Identify(new(SessionChange).test(), callWith(0, 0), new(Answer))
	running.Go(func() { b.reporter.Run(t.Context()) })
	eventually(t, "the use to be reported", func() bool { return uses.Load() > 0 })
	eventually(t, "the use to be reported again", func() bool {
		k := b.keepers.all[0]
		alive, stop := context.WithCancel(t.Context())
		link.Redial(alive, b.creds, k.Name, k.Address, link.Proof, func(ctx context.Context, c *link.Conn) { b.proofLane(ctx, k, c); stop() })
		time.Sleep(100 * time.Millisecond)
		return uses.Load() > 1
	})
}
