package usage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestEachMeterIsCountedOnceAndMadeUpNamesShareARow(t *testing.T) {
	const callers, calls, wall = 4, 500, int64(1000 * time.Hour)
	m, units := new(Meter), map[string]uint64{}
	drain := func() { m.Drain(wall, func(_ Hour, row string, t *Tally) { units[row] += t.Counts().Units() }) }
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for i := range calls {
				v := &policy.Verdict{Tenant: "acme", TenantNumber: 1, Reason: policy.Allowed}
				v.Meters = []cost.Meter{{Name: []byte("tokens"), Units: 7}, {Name: fmt.Append(nil, "call", i), Units: 2}}
				m.Count(v, wall)
				m.Adjust([]byte("acme"), v.Meters[0].Name, 1, wall)
				m.Adjust([]byte("acme"), v.Meters[1].Name, 1, wall)
				v.Reason = policy.LimitReached
				m.Count(v, wall)
			}
		})
	}
	drain()
	all.Wait()
	drain()
	if got := [2]uint64{units["acme"], units[MeterRow("acme", "tokens")]}; got != [2]uint64{callers * calls, 8 * callers * calls} {
		t.Errorf("the units and the tokens are %v", got)
	}
	var sum uint64
	for _, n := range units {
		sum += n
	}
	if len(units) != 1+MaxMeters+1 || sum != 12*callers*calls || units[MeterRow("acme", OtherMeters)] == 0 {
		t.Errorf("there are %d rows, with %d units", len(units), sum)
	}
}
