package gate

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func TestNoCallIsDecidedBelowTheVersionOfASessionsAnswer(t *testing.T) {
	for _, fed := range []bool{true, false} {
		inVirtualTime(t, func(b bench) {
			answers, began := make(sessionsTo, 1), time.Now()
			b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers)
			b.takeSessionResult(b.sessions.take(), &nodev1.SessionResult{Version: 11})
			if fed {
				time.Sleep(time.Second)
				b.must(b.update(&nodev1.Update{Version: 11}))
			}
			if a := &(<-answers).Answer; a.Reason != policy.Allowed || a.Version != 11 {
				b.Fatalf("the session got %q at version %d", a.Reason, a.Version)
			}
			if !fed {
				b.want(callWith(0, 0), batch.Stale, 0)
			} else if b.want(callWith(0, 0), batch.Allowed, 11); time.Since(began) > time.Second {
				b.Errorf("the answer took %v, and its version a second", time.Since(began))
			}
		})
	}
}

func TestALaneWhoseTurnEndsLeavesTheSignalForTheNext(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		answers := make(sessionsTo, 1)
		ended, end := context.WithCancel(context.Background())
		b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers)
		<-b.sessions.opened // as the old lane may, just as its turn ends
		end()
		if b.sessions.next(ended); len(b.sessions.opened) == 0 {
			b.Error("a lane that is waiting would not hear of the batch")
		}
		<-answers
	})
}

// dialFake returns a lane to a keeper that serve plays.
func dialFake(t *testing.T, lane link.Lane, serve func(context.Context, *link.Conn)) *link.Conn {
	b := bench{TB: t}
	ca, err := pki.NewAuthority()
	b.must(err)
	theirs, err1 := ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	ours, err2 := ca.Issue(pki.Identity{Name: "home/gate", Role: pki.Gate})
	listener, err3 := net.Listen("tcp", "127.0.0.1:0")
	b.must(errors.Join(err1, err2, err3))
	server := link.NewServer(theirs)
	server.Handle(lane, pki.Gate, serve)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { server.Serve(t.Context(), listener) })
	var conn *link.Conn
	eventually(t, "a lane", func() bool {
		conn, err = link.Dial(t.Context(), ours, "home/keeper", listener.Addr().String(), lane)
		return err == nil
	})
	context.AfterFunc(t.Context(), func() { conn.Close() })
	return conn
}

func TestAKeeperThatSavesNoSessionsIsTriedAgainWithEmptyBatches(t *testing.T) {
	var saves atomic.Bool
	conn := dialFake(t, link.Session, func(_ context.Context, conn *link.Conn) {
		for batch := new(nodev1.SessionBatch); conn.Recv(batch) == nil; {
			if saves.Load() && len(batch.Start.GetExpiries()) == 0 {
				conn.Send(&nodev1.SessionResult{Id: batch.Id, Version: 10})
			} else if batch.Id == 0 {
				conn.Send(new(nodev1.SessionResult))
			}
		}
	})
	b, k := newBench(t, config.Gate{}), new(keeper)
	b.load(1, 10)
	b.prove(1, 10, -time.Hour)
	b.keepers.saver = k
	var lane sync.WaitGroup
	t.Cleanup(lane.Wait)
	lane.Go(func() { b.sessionLane(t.Context(), k, conn) })

	b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, make(sessionsTo, 1))
	eventually(t, "the keeper to be passed over", func() bool { return !k.seen().saves() })
	saves.Store(true)
	eventually(t, "the keeper to be relied on again", func() bool { return k.seen().saves() })
}
