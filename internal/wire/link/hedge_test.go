package link

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHealIsNoticedAtTheNextKnock(t *testing.T) {
	const trip = 300 * time.Millisecond
	for cut := time.Duration(0); cut < 3*time.Second; cut += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			healed := time.Now().Add(cut)
			_, err := hedgedDial(t.Context(), redialTimeout, func(ctx context.Context) (net.Conn, error) {
				var answer <-chan time.Time
				if !time.Now().Before(healed) {
					answer = time.After(trip)
				}
				select {
				case <-answer:
					conn, _ := net.Pipe()
					return conn, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			if took := time.Since(healed); err != nil || took > hedgeEvery+trip {
				t.Errorf("after a cut of %v: connected %v after the heal, with the error %v", cut, took, err)
			}
		})
	}
}

func TestARefusalEndsTheKnocking(t *testing.T) {
	if runsVirtually(t, TestARefusalEndsTheKnocking) {
		return
	}
	_, err := hedgedDial(t.Context(), time.Minute, func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v", err)
	}
}
