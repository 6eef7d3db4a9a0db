package hop

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

var (
	aCharge = Charge{Epoch: 1 << 63, Version: 900, Edited: 17, Made: 1.8e12, Waited: 3 * time.Millisecond, Items: []Item{
		{Item: grant.Item{Account: 70000, Cost: 3, Quoted: true, Created: 12}, Slot: 4, WaitMs: 400},
		{Item: grant.Item{Account: 2, Shadow: true, OwnCost: true, Cost: 1<<31 - 1, PerSubject: true, Subject: 1<<64 - 1}},
	}}
	aBill = grant.Bill{Outcome: grant.Empty, RetryAfter: 2, RetryIn: 450 * time.Millisecond, HadRoom: true, Lines: []grant.Line{
		{Index: 1, Window: account.Window{Start: 1.8e12, End: 1.8e12 + 1000}, Limit: 120, Granted: 20, Remaining: 7, RefillSeconds: 60, NextRefill: 5},
	}}
)

func newErrand() *Errand { return &Errand{Charge: aCharge, Bill: new(grant.Bill)} }

// sent returns a sender that has written one message of so many charges, at time zero.
func sent(charges int) (s *Sender, errands []*Errand) {
	s = new(Sender)
	for range charges {
		errands = append(errands, newErrand())
		s.Add(errands[len(errands)-1], 0)
	}
	s.Next()
	return s, errands
}

func receive(t *testing.T, s *Sender, id uint64, result Result, want ...*Errand) {
	t.Helper()
	if woken, err := s.Receive(AppendReceipt(nil, id, result, &aBill), 0, nil); err != nil || !slices.Equal(woken, want) {
		t.Fatalf("receipt %d woke %d errands, not %d: %v", id, len(woken), len(want), err)
	}
}

func TestAChargeAndItsBillArriveWhole(t *testing.T) {
	s, e := new(Sender), newErrand()
	s.Add(e, 0)
	var got Charge
	if rest, err := got.Read(s.Next()); err != nil || len(rest) != 0 || !reflect.DeepEqual(got, aCharge) {
		t.Errorf("got %+v, %v", got, err)
	}
	if receive(t, s, got.ID, Billed, e); !reflect.DeepEqual(*e.Bill, aBill) {
		t.Errorf("got %+v", *e.Bill)
	}
}

func TestASilentOwnerIsAvoidedUntilItHasCaughtUp(t *testing.T) {
	s, errands := sent(2)
	unwritten := newErrand()
	s.Add(unwritten, Timeout/2)
	if early := s.Expire(Timeout-1, nil); len(early) != 0 || len(s.Expire(Timeout, nil)) != 3 {
		t.Fatal("the errands were not given up at the timeout")
	}
	if errands[0].Result != Lost || unwritten.Result != Declined || s.Next() != nil {
		t.Errorf("a charge that was written is %v, and one that was not is %v", errands[0].Result, unwritten.Result)
	}
	if receive(t, s, 0, Billed); s.Willing(time.Hour) || len(errands[0].Bill.Lines) != 0 {
		t.Error("a late receipt was used, or the owner is trusted while it still owes one")
	}
	next := newErrand()
	if receive(t, s, 1, Later); !s.Add(next, Timeout) {
		t.Fatal("the owner is still avoided")
	}
	s.Next()
	receive(t, s, 1, Billed) // which is not for the new call
	receive(t, s, next.ID, Billed, next)
}

func TestAChargeThatIsHeldHoldsUpNoOther(t *testing.T) {
	s, errands := sent(3)
	receive(t, s, 0, Later, errands[0])
	receive(t, s, 1, Soon)
	receive(t, s, 2, Soon)
	receive(t, s, 1, Later, errands[1])
	receive(t, s, 2, Billed, errands[2])
	if len(s.Expire(400*time.Millisecond, nil)) != 0 {
		t.Fatal("a charge was given up within its waitMs")
	}
	receive(t, s, 1, Billed, errands[1])
	if len(s.Expire(time.Second, nil)) != 1 || errands[0].Result != Lost || s.Due() != 0 {
		t.Error("a charge whose last receipt never came is still waited for")
	}
}

func TestAnOwnerThatDeclinesIsLeftAloneForAWhile(t *testing.T) {
	s, errands := sent(1)
	if receive(t, s, 0, Declined, errands[0]); s.Willing(restAfterDecline-1) || !s.Willing(restAfterDecline) {
		t.Error("it is not")
	}
}

func TestWhatAnOwnerDoesNotAnswerIsBounded(t *testing.T) {
	s, errands, written := new(Sender), 0, 0
	for ; s.Add(newErrand(), 0); errands++ {
		written += len(s.Next())
	}
	if errands != mostErrands || written == 0 || written > mostUnanswered {
		t.Errorf("it took %d errands, and wrote %d bytes", errands, written)
	}
}

func TestForgedReceiptsAreRefused(t *testing.T) {
	for name, bill := range map[string]grant.Bill{
		"an outcome that is not final": {Outcome: grant.Hold},
		"a line of no limit":           {Lines: []grant.Line{{Index: 2}}},
		"more lines than limits":       {Lines: make([]grant.Line, 3)},
		"less than nothing remains":    {Lines: []grant.Line{{Remaining: -1}}},
	} {
		s, _ := sent(1)
		if woken, err := s.Receive(AppendReceipt(nil, 0, Billed, &bill), 0, nil); err == nil || len(woken) != 0 {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestAFloodsRefusalIsRepeatedOnlyWhileItIsTrue(t *testing.T) {
	const tolerance = 25 * time.Millisecond
	for name, change := range map[string]func(*Errand, *clock.Instant){
		"nothing":          func(*Errand, *clock.Instant) {},
		"the version":      func(e *Errand, _ *clock.Instant) { e.Version++ },
		"the epoch":        func(e *Errand, _ *clock.Instant) { e.Epoch++ },
		"the cost":         func(e *Errand, _ *clock.Instant) { e.Items[1].Cost-- },
		"the subject":      func(e *Errand, _ *clock.Instant) { e.Items[1].Subject-- },
		"the time":         func(_ *Errand, now *clock.Instant) { now.Mono = fresh },
		"the window's end": func(_ *Errand, now *clock.Instant) { now.Wall = int64(time.Second - tolerance) },
	} {
		floods, e, now := new(Floods), newErrand(), clock.Instant{Mono: time.Millisecond}
		e.Items, *e.Bill = slices.Clone(e.Items), grant.Bill{Outcome: grant.Reached, Lines: []grant.Line{{Window: account.Window{End: 1000}}}}
		for range floodRefusals {
			if floods.Refuses(e, now, tolerance) {
				t.Fatal("a few refusals are taken for a flood")
			}
			floods.Note(e)
		}
		floods.Refuses(e, now, tolerance) // which is let through
		if change(e, &now); floods.Refuses(e, now, tolerance) != (name == "nothing") {
			t.Errorf("wrong after a change of %s", name)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(aCharge.Append(nil))
	f.Add(AppendReceipt(AppendReceipt(nil, 0, Later, nil), 0, Billed, &aBill))
	f.Add(AppendReceipt(AppendReceipt(nil, 0, Soon, nil), 0, Later, nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		var c, again Charge
		if _, err := c.Read(message); err == nil {
			if _, err := again.Read(c.Append(nil)); err != nil || !reflect.DeepEqual(c, again) {
				t.Errorf("%+v became %+v: %v", c, again, err)
			}
		}
		s, errands := sent(3)
		woken, _ := s.Receive(message, 0, nil)
		woken = s.GiveUp(woken)
		for _, e := range errands {
			wakes := len(woken) - len(slices.DeleteFunc(slices.Clone(woken), func(w *Errand) bool { return w == e }))
			if e.Result == Later || e.Deferred != (wakes == 2) || wakes < 1 || wakes > 2 {
				t.Errorf("%+v was woken %d times", e, wakes)
			}
		}
	})
}
