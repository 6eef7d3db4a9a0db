package holder

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	noon  = account.Time(1_800_014_400_000)
	limit = 100
)

var (
	gateNames   = []string{"a/gate-0", "a/gate-1", "b/gate-0", "c/gate-0"} // numbered from 1
	testPeriods = []account.Period{1, 60, 1800}                            // of accounts 1 to 3
)

func at(d time.Duration) clock.Instant {
	return clock.Instant{Mono: time.Hour + d, Wall: int64(noon.Add(d)) * int64(time.Millisecond)}
}

// A testGate is a holder, with the whole of its table.
type testGate struct {
	*Holder
	table *grant.Table
}

func newTestGate(incarnation uint64, tolerance time.Duration) *testGate {
	table := grant.New(incarnation, tolerance)
	return &testGate{New(custody.New(table), &tuning.Default), table}
}

// firstGate returns the holder of the first of gateNames, at noon.
func firstGate() *testGate {
	u := &nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 4}}}
	for i, name := range gateNames {
		row := &nodev1.GateRow{Incarnation: uint64(i + 1), Number: uint32(i + 1), Name: name, Region: uint32(name[0] - 'a')}
		u.Rosters[0].Gates = append(u.Rosters[0].Gates, row)
	}
	for i, p := range testPeriods {
		u.Accounts = append(u.Accounts, &nodev1.AccountRow{Id: uint32(i + 1), Epoch: 1, Created: 1, Seconds: uint32(p), Limit: limit, Shard: uint32(i)})
	}
	h := newTestGate(1, 25*time.Millisecond)
	h.Apply(u, at(0))
	h.SetLink(2, true, false)
	h.table.SetHorizon(horizonAt(noon))
	return h
}

func horizonAt(now account.Time) grant.Horizon {
	return grant.Horizon{Epoch: 1, Deal: now.Add(account.Lead), Lease: now.Add(account.Lead)}
}

func frame(from uint32, sequence uint64, messages ...custody.Message) *nodev1.Frame {
	return &nodev1.Frame{From: from, To: 1, Epoch: 1, Sequence: sequence, Messages: custody.Encode(messages...)}
}

// allowed floods an account, and returns how many calls the gate allows.
func allowed(h *testGate, account uint32, now clock.Instant) (calls int) {
	for bill := new(grant.Bill); calls <= limit; calls++ {
		if h.table.Charge([]uint32{account}, now, false, bill); bill.Outcome != grant.Paid {
			break
		}
	}
	return calls
}

func TestAFrameMustNameItsOwnSender(t *testing.T) {
	h := firstGate()
	for from, want := range map[uint32]bool{2: true, 1: false, 3: false, 99: false} {
		if h.IsFrom(frame(from, 1), "a/gate-1") != want {
			t.Errorf("a frame from a/gate-1 that names gate %d: accepted is %v", from, !want)
		}
	}
}

// Units are bearer amounts, so a stolen gate key can make them up. docs/threats.md says how far that goes.
func TestForgedUnitsTakeAGateNoFurtherThanTheLimit(t *testing.T) {
	h, now := firstGate(), at(500*time.Millisecond)
	for sequence := range uint64(10000) { // enough to overflow a balance
		h.Receive(frame(2, sequence+1, custody.Message{Note: custody.Note{Kind: custody.Order, Account: 3}, End: testPeriods[2].At(noon).End, Units: custody.MaxField}), now)
	}
	if got := allowed(h, 3, now); got != limit {
		t.Errorf("%d calls were allowed, on a limit of %d", got, limit)
	}
}

// FuzzFrames sends a gate any messages, from any of the others. It must not panic, or allow more than the limit by itself.
func FuzzFrames(f *testing.F) {
	for k := range custody.Kinds {
		var messages []custody.Message
		for i, p := range testPeriods {
			demand := tuning.Demand{Steady: 50, Mid: 80, Fast: 200, Backlog: 3, Fresh: 12, FreshFor: 1, Established: true}
			messages = append(messages,
				custody.Message{Note: custody.Note{Kind: k, Account: uint32(i + 1), Has: 9, Spent: 2, Want: 30, Demand: demand}, End: p.At(noon).End, Units: 5},
				custody.Message{Note: custody.Note{Kind: k, Flags: 0xff, Account: uint32(i + 1), Has: custody.MaxField, Want: custody.MaxField}, End: p.At(p.At(noon).End).End, Units: custody.MaxField})
		}
		f.Add(uint8(2), frame(0, 0, messages...).Messages, uint8(3), frame(0, 0, messages...).Messages)
	}
	f.Fuzz(func(t *testing.T, firstFrom uint8, first []byte, secondFrom uint8, second []byte) {
		h, calls := firstGate(), make([]int, len(testPeriods))
		for i, messages := range [][]byte{first, second, nil} {
			now, from := at(time.Duration(i+1)*300*time.Millisecond), []uint8{firstFrom, secondFrom, 0}[i]
			h.Receive(&nodev1.Frame{From: uint32(from % 6), To: 1, Epoch: 1, Sequence: uint64(i + 1), Messages: messages}, now)
			for account := range calls {
				calls[account] += allowed(h, uint32(account+1), now)
			}
			for h.Work(now, 64) {
			}
			h.Flush()
		}
		if slices.Max(calls) > limit {
			t.Fatalf("it allowed %v calls, on limits of %d", calls, limit)
		}
		for h.Work(at(time.Minute), 64) {
		}
		h.HandOver(1, at(time.Minute))
	})
}
