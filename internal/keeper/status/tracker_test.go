package status

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

type emptyTail struct{}

func (emptyTail) Latest() (_, _ uint64)               { return 0, 0 }
func (emptyTail) Covering(uint64) (_, _ uint64)       { return 0, 0 }
func (emptyTail) Past() (lease.Past, uint64)          { return nil, 0 }
func (emptyTail) Lag(uint64, time.Time) time.Duration { return 0 }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestManyGatesCrossRegionsSeldomUntilSomeoneLooks(t *testing.T) {
	ca, listener := must(pki.NewAuthority()), must(net.Listen("tcp", "127.0.0.1:0"))
	keeper := func(name string, views *atomic.Int32) *Tracker {
		return New(Config{
			Activity:    func() []*nodev1.RegionActivity { return nil },
			Credentials: must(ca.Issue(pki.Identity{Name: name, Role: pki.Keeper})), Clock: clock.New(time.Second), Tail: emptyTail{},
			Members: func() []*nodev1.Member { return []*nodev1.Member{{Name: "b/k", Address: listener.Addr().String()}} },
			Self:    func() *tollgatev1.KeeperStatus { views.Add(1); return new(tollgatev1.KeeperStatus) },
		})
	}
	var sent atomic.Int32
	a, b := keeper("a/k", new(atomic.Int32)), keeper("b/k", &sent)
	const gates = 20
	for i := range gates {
		b.Open(fmt.Sprint("b/gate-", i)).Heard(new(nodev1.Ask))
	}
	server := link.NewServer(b.Credentials)
	b.Register(server)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { server.Serve(ctx, listener) })
	running.Go(func() { a.Run(ctx) })

	if time.Sleep(idlePoll + time.Second); sent.Load() != 1 {
		t.Errorf("%d views crossed while nobody looked", sent.Load())
	}
	if got := a.Status(ctx).Gates; len(got) != gates || sent.Load() < 2 {
		t.Errorf("a look found %d gates, after %d views", len(got), sent.Load())
	}
}
