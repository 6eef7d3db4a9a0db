package store

import (
	"errors"
	"testing"
)

func TestAHoldStretchesTheTailOnlySoFar(t *testing.T) {
	tail, version := newTail(2*(readBytes+updateOverhead)), uint64(0)
	tail.reset(history, update{})
	grow := func(n int) {
		for range n {
			version++
			tail.append(history, []update{{index: version, version: version, feed: make([]byte, readBytes)}})
		}
	}
	wantBase := func(when string, want uint64) {
		if tail.base.version != want {
			t.Errorf("%s, the tail follows version %d, want %d", when, tail.base.version, want)
		}
	}
	hold := tail.Hold()
	grow(2 * heldFactor)
	wantBase("held", 0)
	grow(1)
	wantBase("held for too long", 1)
	hold.Reach(4)
	grow(1)
	wantBase("as the gate catches up", 4)
	hold.Release()
	grow(1)
	wantBase("released", version-2)
}

func TestASlowGateFallsOffTheTail(t *testing.T) {
	tail := newTail(3 * (readBytes + updateOverhead))
	tail.reset(history, update{index: 10, version: 10})
	_, _, grown, err := tail.Since(history, 45)
	must(t, err) // a gate that is ahead waits
	for version := uint64(20); version <= 60; version += 10 {
		tail.append(history, []update{{index: version, version: version, feed: make([]byte, readBytes)}})
	}
	<-grown
	for from, want := range map[uint64]uint64{30: 40, 45: 50, 60: 60} {
		if _, reached, _, err := tail.Since(history, from); err != nil || reached != want {
			t.Errorf("from %d a gate reaches %d (%v), want %d", from, reached, err, want)
		}
	}
	if _, _, _, err := tail.Since(history, 29); !errors.Is(err, ErrBehind) {
		t.Errorf("a gate that lacks version 30 got %v", err)
	}
}
