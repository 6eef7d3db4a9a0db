package gate

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A lowering takes 2 s, in which the old limit holds. A limit that was not enforced has no old one.
func TestALimitThatBeginsToBeEnforcedHoldsAtOnce(t *testing.T) {
	asShadow := func(l *tollgatev1.Limit) *tollgatev1.Limit {
		l = proto.CloneOf(l)
		l.Shadow = true
		return l
	}
	for kind, limitOf := range map[string]func(uint64) *tollgatev1.Limit{
		"a second": func(units uint64) *tollgatev1.Limit { return &tollgatev1.Limit{Limit: units, WindowSeconds: 1} },
		"a minute": perMinute,
		"a day":    func(units uint64) *tollgatev1.Limit { return &tollgatev1.Limit{Limit: units, WindowSeconds: 86400} },
		"a bucket": func(units uint64) *tollgatev1.Limit {
			return &tollgatev1.Limit{Limit: 1, WindowSeconds: 60, Burst: units}
		},
		"a subject's bucket": func(units uint64) *tollgatev1.Limit {
			return &tollgatev1.Limit{Limit: 1, WindowSeconds: 60, Burst: units, Per: "key", Scope: "region"}
		},
	} {
		high, low := limitOf(900), limitOf(4)
		for way, before := range map[string]func(r region){
			"in one edit":               func(r region) { r.put(asShadow(high)) },
			"just after it was lowered": func(r region) { r.put(asShadow(high)); r.put(asShadow(low)) },
		} {
			inRegion(t, kind+" "+way, func(r region) {
				before(r)
				r.put(low)
				first := r.gate.burst(50)()[policy.Allowed]
				if first > 4 {
					r.Fatalf("a limit of 4 allowed %d calls", first)
				}
				if time.Sleep(4 * time.Second); kind == "a second" {
					r.gate.wantIn(policy.Allowed, 0, time.Second)
				} else {
					r.gate.wantLeft(4 - first)
				}
			}, high)
		}
	}

	inRegion(t, "and refuses nothing while no more is dealt than it allows", func(r region) {
		r.put(&tollgatev1.Limit{Limit: 900_000, WindowSeconds: 86400})
		r.gate.wantIn(policy.Allowed, 0, aHop)
	}, &tollgatev1.Limit{Limit: 1_000_000, WindowSeconds: 86400, Shadow: true})

	inRegion(t, "nor if it is put back lower, which is a lowering like any other", func(r region) {
		r.apply(nil, func() { r.ledger.Delete(1) })
		r.put(&tollgatev1.Limit{Limit: 800, WindowSeconds: 1})
		r.gate.wantIn(policy.Allowed, 0, aHop)
	}, &tollgatev1.Limit{Limit: 900, WindowSeconds: 1})

	inRegion(t, "nor if it is the same", func(r region) {
		r.put(&tollgatev1.Limit{Limit: 900, WindowSeconds: 1})
		r.gate.wantIn(policy.Allowed, 0, aHop)
	}, &tollgatev1.Limit{Limit: 900, WindowSeconds: 1, Shadow: true})
}
