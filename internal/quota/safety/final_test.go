package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// answer returns what comes of one call that does not wait.
func (g *gate) answer(name int) grant.Outcome {
	var bill grant.Bill
	g.Table.Charge([]uint32{g.accounts[name]}, g.Now(), false, &bill)
	return bill.Outcome
}

// East has spent the new limit, and west may go on until its fence closes.
func TestLimitReachedIsFinalJustAfterALowering(t *testing.T) {
	for _, isCut := range []bool{false, true} {
		c, east, west := twoRegions(t, perHalfHour)
		c.loses = func(custody.Parcel) bool { return isCut }
		east.call(perHalfHour, 20)
		c.put(perHalfHour, limit{units: 20})
		east.catchUp()
		west.catchUp()
		told := false
		for end := c.now.Add(loweringHoldsAfter); c.now < end; c.run(time.Second) {
			told = told || east.answer(perHalfHour) == grant.Reached
			if west.answer(perHalfHour) == grant.Paid && told {
				t.Fatalf("cut %v: east said limit_reached, and west then allowed a call", isCut)
			}
		}
		if got := east.answer(perHalfHour); got != grant.Reached {
			t.Errorf("cut %v: once the lowering holds, the outcome is %d", isCut, got)
		}
	}
}

// Windows of under 5 s have no fence, so west keeps its part of the new limit though east has spent all of that.
func TestLimitReachedIsFinalInABriefWindowThatIsLowered(t *testing.T) {
	c, east, west := twoRegions(t, perSecond)
	east.call(perSecond, 20)
	c.put(perSecond, limit{units: 20})
	east.catchUp()
	west.catchUp()
	if east.answer(perSecond) == grant.Reached && west.answer(perSecond) == grant.Paid {
		t.Error("east said limit_reached, and west then allowed a call")
	}

	c.run(loweringHoldsAfter)
	east.allows(perSecond, 20, "a later window has the new limit")
	if got := east.answer(perSecond); got != grant.Reached {
		t.Errorf("once that window is spent, the outcome is %d", got)
	}
}

// A link is so slow that its frames are lost, or overtaken, and then it works again.
func TestNoWindowIsCalledSpentWhileItsUnitsAreOnTheirWay(t *testing.T) {
	for _, name := range []int{perTenSeconds, perMinute} {
		c, _, west := twoRegions(t, name)
		mended, allowed := c.now.Add(2*time.Second), 0
		c.loses = func(p custody.Parcel) bool { return p.To.Name == west.name && c.now < mended }
		for end := c.now.Add(9 * time.Second); c.now < end; c.run(100 * time.Millisecond) {
			allowed += west.call(name, plenty)
			for range 20 {
				if west.answer(name) == grant.Reached && allowed < 100 {
					t.Fatalf("a window of %d s was called spent at %d of 100", periods[name], allowed)
				}
			}
		}
		if allowed != 100 {
			t.Errorf("a window of %d s ended at %d of 100", periods[name], allowed)
		}
	}
}
