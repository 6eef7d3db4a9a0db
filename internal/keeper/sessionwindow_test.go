package keeper

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// playWindows offers five keepers so many sessions a second for a minute, in a log that applies so many a second and has
// some round trip. It returns the longest that an entry waited to be applied, and the rate saved in the last half.
func playWindows(offered, capacity int64, trip time.Duration) (worstLag time.Duration, saved int64) {
	const keepers, step, length = 5, 20 * time.Millisecond, time.Minute
	type round struct {
		from                     *sessionWindow
		size                     int64
		sentAt, lag, confirmedAt time.Duration
	}
	var windows [keepers]sessionWindow
	var log []round
	var busyUntil time.Duration
	size := offered / keepers / int64(time.Second/step)
	for now := step; now < length; now += step {
		for ; len(log) > 0 && log[0].confirmedAt <= now; log = log[1:] {
			log[0].from.finish(log[0].size, log[0].sentAt, now, log[0].lag)
			if now > length/2 {
				saved += log[0].size
			}
		}
		for i := range windows {
			if w := &windows[i]; w.hasRoom(now) {
				w.inLog += size
				busyUntil = max(busyUntil, now) + time.Duration(size)*time.Second/time.Duration(capacity)
				log, worstLag = append(log, round{w, size, now, busyUntil - now, busyUntil + trip}), max(worstLag, busyUntil-now)
			}
		}
	}
	return worstLag, saved / int64(length/2/time.Second)
}

func TestSessionsInTheLogAreBoundedByTime(t *testing.T) {
	for _, c := range []struct {
		offered, capacity, want int64
		trip                    time.Duration
	}{
		{55_000, 10_000, 8_000, 300 * time.Millisecond},
		{55_000, 30_000, 24_000, 300 * time.Millisecond},
		{55_000, 200_000, 54_000, 300 * time.Millisecond},
		{55_000, 200_000, 54_000, 2 * time.Second}, // a slow link is no reason to shed
	} {
		if lag, saved := playWindows(c.offered, c.capacity, c.trip); lag > 1500*time.Millisecond || saved < c.want {
			t.Errorf("%+v: an entry waited %v, and %d sessions were saved a second", c, lag, saved)
		}
	}
}

func TestUnderStrainAFloodIsShedBeforeAnotherGatesSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSessions(nil, clock.New(0), "a", func(*nodev1.SessionBatch) bool { return true })
		send := func(gate string) *sessionClaim {
			const size = leastWindow / 2
			start := &nodev1.Sessions{Ids: make([]byte, size*len(id(0))), Keys: make([]byte, size*len(id(0)))}
			for range size {
				start.Expiries = append(start.Expiries, 1)
			}
			c := s.senderOf(gate).claim(context.Background(), &nodev1.SessionBatch{Start: start})
			s.enqueue(c)
			return c
		}
		now := s.clock.Awake()
		s.window.strainedUntil = now + strainFor
		first, second, honest := send("a/flood"), send("a/flood"), send("a/honest")
		if round, more := s.nextRound(now); len(round) != 2 || round[0] != first || round[1] != honest || !more {
			t.Fatalf("the round has %d batches, and more wait: %v", len(round), more)
		}
		if s.nextRound(now + shedAfter); len(second.result) > 0 {
			t.Fatal("a batch was answered before its time was up")
		}
		if _, more := s.nextRound(now + shedAfter + roundGap); more || !(<-second.result).Shed {
			t.Error("a batch that found no room was not shed")
		}
	})
}
