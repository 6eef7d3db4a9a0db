package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate/tollgate/api/batch"
)

// A gate may answer one tenant's costly call late. It is silent only if it answers nothing that was sent afterwards.
func TestALateAnswerIsNotSilence(t *testing.T) {
	const patience = time.Second
	for name, c := range map[string]struct {
		answered []uint64 // of three calls
		waits    time.Duration
	}{
		"no call is answered":           {nil, patience},
		"only an earlier call is":       {[]uint64{1}, patience},
		"a later call is":               {[]uint64{1, 3}, patience + longestAside},
		"a later call is, and is first": {[]uint64{3, 1}, patience + longestAside},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stream := &conn{ctx: t.Context(), timeout: patience, pending: map[uint64]pending{}}
				for range 3 {
					if _, err := stream.queue(new(batch.Call)); err != nil {
						t.Fatal(err)
					}
				}
				for _, id := range c.answered {
					if err := stream.deliver(batch.AppendAnswer(nil, &batch.Answer{ID: id, Reason: batch.Allowed})); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(c.waits)
				if stream.overdue() {
					t.Errorf("the gate was given up within %v", c.waits)
				}
				time.Sleep(time.Nanosecond)
				if !stream.overdue() {
					t.Errorf("the gate was not given up after %v", c.waits)
				}
			})
		})
	}
}

func TestACallWaitsForRoomBehindAStrangersLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &conn{ctx: t.Context(), timeout: time.Second, pending: map[uint64]pending{}, room: semaphore.NewWeighted(maxUnsent)}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		const strangers = 20
		for range strangers {
			go stream.check(ctx, &batch.Call{Session: make([]byte, 60_000)})
		}
		synctest.Wait()
		honest := make(chan error, 1)
		go func() {
			_, err := stream.check(ctx, &batch.Call{Key: []byte("k")})
			honest <- err
		}()
		for range 2 {
			if synctest.Wait(); len(honest) > 0 {
				t.Fatal("the call failed:", <-honest)
			}
			if msg := stream.takeUnsent(nil); len(msg) > batch.MaxMessage {
				t.Fatalf("a message has %d bytes", len(msg))
			}
		}
		if len(stream.pending) != strangers+1 {
			t.Errorf("%d calls were sent", len(stream.pending))
		}

		stream.room.TryAcquire(maxUnsent)
		if _, err := stream.check(ctx, new(batch.Call)); !errors.Is(err, errBacklog) {
			t.Errorf("a call for which there never was room got %v", err)
		}
	})
}

func TestAStallOfTheApplicationIsNotTheGatesSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = time.Second
		stream, ticks := &conn{timeout: patience, pending: map[uint64]pending{}}, make(chan time.Time)
		stream.ctx, stream.fail = context.WithCancelCause(t.Context())
		defer stream.fail(nil)
		go stream.watch(ticks)
		if _, err := stream.queue(new(batch.Call)); err != nil {
			t.Fatal(err)
		}
		// The stall counts as one tick, and a gate that is really silent is given up after eight.
		for tick, pause := 1, time.Hour; tick <= 9; tick, pause = tick+1, patience/8 {
			time.Sleep(pause)
			ticks <- time.Now()
			synctest.Wait()
			if failed := stream.ctx.Err() != nil; failed != (tick == 9) {
				t.Fatalf("at tick %d, the stream has ended with %v", tick, context.Cause(stream.ctx))
			}
		}
	})
}
