package gate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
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

func TestASessionWhoseLaneFailsIsSentAgainWithANewSecret(t *testing.T) {
	b, k, answers := newBench(t, config.Gate{}), new(keeper), make(sessionsTo, 1)
	b.load(1, 10)
	b.prove(1, 10, -time.Hour)
	b.keepers.saver = k
	sent := make(chan *nodev1.SessionBatch, 1)
	conn := dialFake(t, link.Session, func(_ context.Context, conn *link.Conn) { // it takes one batch, and hangs up
		if first := new(nodev1.SessionBatch); conn.Recv(first) == nil {
			sent <- first
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() { <-conn.Done(); cancel() }()
	b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers)
	b.sessionLane(ctx, k, conn)

	second := b.sessions.take()
	if second == nil || len(sent) == 0 {
		t.Fatalf("the keeper got %d batches, and %d sessions were refused without a second try", len(sent), len(answers))
	}
	b.takeSessionResult(second, &nodev1.SessionResult{Version: 10})
	s, first := <-answers, <-sent
	if id := s.secret.ID(); s.Answer.Reason != policy.Allowed || s.Answer.SessionID != id || !bytes.Equal(second.message.Start.Ids, id[:]) {
		t.Errorf("got %q, with the secret of %x and the id %x, when %x was saved", s.Answer.Reason, id, s.Answer.SessionID, second.message.Start.Ids)
	}
	if bytes.Equal(first.Start.Ids, second.message.Start.Ids) {
		t.Error("one session was sent twice, so the first batch could bring it back after its end")
	}
}

func TestASecondTryOfASessionIsBounded(t *testing.T) {
	start := func(b bench, answers sessionsTo) {
		if !b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers) {
			b.Fatal("a session was refused at once")
		}
	}
	lose := func(b bench) { b.sendAgain([]*sessionBatch{b.sessions.take()}) }
	wantUnknown := func(b bench, answers sessionsTo, want, waiting int) {
		b.Helper()
		synctest.Wait()
		if len(answers) != want || int(b.sessions.saving.Load()) != waiting {
			b.Fatalf("%d sessions have answers and %d wait; want %d and %d", len(answers), b.sessions.saving.Load(), want, waiting)
		}
		for range want {
			if a := &(<-answers).Answer; a.Fault != errUnknown {
				b.Fatalf("got %q: %v", a.Reason, a.Fault)
			}
		}
	}
	for name, test := range map[string]func(bench, sessionsTo){
		"it ends when the first would have, and no later session with it": func(b bench, answers sessionsTo) {
			start(b, answers)
			time.Sleep(time.Second)
			lose(b)
			start(b, answers)
			time.Sleep(link.SessionTimeout - time.Second - time.Nanosecond)
			wantUnknown(b, answers, 0, 2)
			time.Sleep(time.Nanosecond)
			wantUnknown(b, answers, 1, 1)
			time.Sleep(time.Second)
			wantUnknown(b, answers, 1, 0)
		},
		"there is no third": func(b bench, answers sessionsTo) {
			start(b, answers)
			lose(b)
			wantUnknown(b, answers, 0, 1)
			lose(b)
			wantUnknown(b, answers, 1, 0)
		},
		"there is none without a lease": func(b bench, answers sessionsTo) {
			start(b, answers)
			time.Sleep(lease.Length)
			lose(b)
			wantUnknown(b, answers, 1, 0)
		},
		"there is none after an answer": func(b bench, answers sessionsTo) {
			start(b, answers)
			first := b.sessions.take()
			time.Sleep(link.SessionTimeout)
			wantUnknown(b, answers, 1, 0)
			b.prove(1, 10, 0)
			if b.sendAgain([]*sessionBatch{first}); b.sessions.take() != nil {
				b.Error("a batch that had timed out was sent again")
			}
		},
		"it counts against the allowance": func(b bench, answers sessionsTo) {
			for range 600 { // of 1,000
				start(b, answers)
			}
			lose(b)
			wantUnknown(b, answers, 200, 400)
		},
		"it fits in batches": func(b bench, answers sessionsTo) {
			for i := range link.SessionsInBatch + 1 {
				s := &SessionChange{TTL: time.Minute}
				s.Answer.Tenant = fmt.Sprint("tenant-", i%10) // more than one's allowance
				b.sessions.add(s, answers)
			}
			b.sendAgain([]*sessionBatch{b.sessions.take(), b.sessions.take()})
			for _, want := range []int{link.SessionsInBatch, 1} {
				if got := len(b.sessions.take().message.Start.Expiries); got != want {
					b.Errorf("a batch starts %d sessions, want %d", got, want)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(b bench) {
				test(b, make(sessionsTo, 2*link.SessionsInBatch))
				time.Sleep(link.SessionTimeout)
			})
		})
	}
}

// loseAnEnd asks for the end of a session, and loses the lane that took it.
func (b bench) loseAnEnd() (policy.SessionID, sessionsTo) {
	s, answers := &SessionChange{End: true}, make(sessionsTo, 1)
	s.Answer.Reason, s.Answer.SessionID = policy.Allowed, policy.NewSessionSecret().ID()
	b.sessions.add(s, answers)
	b.sendAgain([]*sessionBatch{b.sessions.take()})
	return s.Answer.SessionID, answers
}

func TestAnEndNamesNoVersionButTheOneThatSavedIt(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		id, answers := b.loseAnEnd()
		b.must(b.update(&nodev1.Update{Version: 11, Ended: id[:]})) // the lost keeper had saved it
		b.must(b.update(&nodev1.Update{Version: 12}))
		if second := b.sessions.take(); second != nil {
			b.takeSessionResult(second, &nodev1.SessionResult{Version: 12})
		}
		if a := &(<-answers).Answer; a.Fault != errUnknown && a.Version != 11 {
			b.Errorf("a session that ended at version 11 is said to have ended at %d", a.Version)
		}
	})
}

func TestAHealthyGateEndsASessionThoughItsKeeperIsLost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		id, answers := b.loseAnEnd()
		if second := b.sessions.take(); second != nil {
			b.must(b.update(&nodev1.Update{Version: 11, Ended: id[:]}))
			b.takeSessionResult(second, &nodev1.SessionResult{Version: 11})
		}
		if a := &(<-answers).Answer; a.Reason != policy.Allowed {
			b.Errorf("the end was refused: %v", a.Fault)
		}
	})
}
