package verify

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tollgate/tollgate/lab/record"
)

// This file finds each allow's settlement, and works out what it may have done to the bill.

type settlement struct {
	record.Settlement
	tried, confirmed int64 // when it was first sent, and first answered 204; either may be never
}

var unsettled = &settlement{tried: never, confirmed: never}

// settlements are those that no call has yet been found for.
type settlements struct {
	hasSettlements bool
	mu             sync.Mutex
	byCall         map[record.Mark][]*settlement
}

func (v *verifier) readSettlements(events *record.Events) {
	v.hasSettlements, v.byCall = len(events.Settlements) > 0, map[record.Mark][]*settlement{}
	for _, recorded := range events.Settlements {
		s := &settlement{recorded, never, never}
		for _, try := range s.Tries {
			switch s.tried = min(s.tried, try.Sent); {
			case try.Status == 204:
				s.confirmed = min(s.confirmed, try.Answered)
			case try.Status == 0, try.Status == 503, try.Status == 410 && v.troubled(s.Of.Sent*1e3, try.Answered):
			default:
				v.broke(SameAnswer, "A genuine ticket was refused.", func() []string {
					return []string{fmt.Sprintf("a call was allowed at %s, and at %s %s answered its settlement with %d", clock(s.Of.Answered*1e3), clock(try.Answered), try.Node, try.Status)}
				})
			}
		}
		v.byCall[s.Of] = append(v.byCall[s.Of], s)
	}
}

// takeSettlement gives each to one allow.
func (all *settlements) takeSettlement(c *record.Call) *settlement {
	all.mu.Lock()
	defer all.mu.Unlock()
	left := all.byCall[c.Mark()]
	if len(left) == 0 || c.Status != 200 {
		return unsettled
	}
	all.byCall[c.Mark()] = left[1:]
	return left[0]
}

// A billChange is the least and the most that estimates and settlements have added to a tenant's units, beyond one for each call.
type billChange struct {
	least, most int64
	isChanged   bool // so a later bill may have fewer units
}

func (v *verifier) noteBill(d *demand) {
	if len(d.holds) == 0 || d.status != 200 && d.status != 0 {
		return
	}
	billed, isFromAnswer, isFree := int64(1), false, false
	for _, c := range d.holds {
		if isFree = isFree || d.settlement.Failed && len(c.FreeOn) > 0; c.CostFromAnswer {
			billed, isFromAnswer = max(billed, c.cost), true
		}
	}
	b := &d.tenant.billChange
	if b.most, b.isChanged = b.most+billed-1, true; d.status == 200 && !v.mayBeUncounted(v.setup.Gates[d.gate], d.sent, d.answered) {
		b.least += billed - 1
	}
	s, change := d.settlement, int64(0)
	if isFree {
		change = -billed
	} else if isFromAnswer && s.tried != never {
		change = int64(s.Cost) - billed
	}
	// The gate whose try came first changes the bill, when it has its bank's answer.
	isSure := s.confirmed != never && !slices.ContainsFunc(s.Tries, func(try record.Attempt) bool {
		return try.Sent <= s.confirmed && v.mayBeUncounted(try.Node, try.Sent, max(try.Answered, s.confirmed))
	})
	if isSure {
		b.least, b.most = b.least+change, b.most+change
	} else {
		b.least, b.most = b.least+min(change, 0), b.most+max(change, 0)
	}
}

// withUnits returns counts with some more units, or fewer.
func withUnits(c record.Counts, more int64) record.Counts {
	c[unitsColumn] = uint64(max(int64(c[unitsColumn])+more, 0))
	return c
}
