package archive

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
)

func (r *rig) commit(c *nodev1.Command) {
	payload, err := proto.Marshal(c)
	check(r.t, err)
	if refusal := r.apply(payload).(store.Result).Refusal; refusal != nil {
		r.t.Fatal(refusal)
	}
}

func (r *rig) retire(missing ...string) {
	for _, state := range []v1.RegionState{store.RegionRetiring, store.RegionRetired} {
		r.commit(&nodev1.Command{Kind: &nodev1.Command_RetireRegion{RetireRegion: &v1.Region{Name: "a", State: state, MissingUsage: missing}}})
	}
}

// expectShort is told, for some hours in a row, whether each one's bill should name missing counts. None should wait.
func (r *rig) expectShort(when string, first usage.Hour, want ...bool) {
	r.t.Helper()
	var got []bool
	for hour := first; len(got) < len(want); hour++ {
		r.view(func(v *store.View) {
			got = append(got, GivenUp(v, Query{From: hour.Start(), To: (hour + 1).Start(), Period: v1.UsagePeriod_USAGE_PERIOD_HOUR}) != nil)
		})
	}
	if r.expectHours(when, first, make([]bool, len(want))...); !slices.Equal(got, want) {
		r.t.Errorf("%s, whether each hour's bill names missing counts is %v, and not %v", when, got, want)
	}
}

func TestJustTheBillsThatWaitedForARetiredRegionSayWhatTheyLack(t *testing.T) {
	r := newRig(t)
	first := r.fallsBehind()
	r.expectHours("before", first-1, false, true, true, true, false)
	expect := func(when string) { t.Helper(); r.expectShort(when, first-1, false, true, true, true, false) }
	r.retire()
	expect("after the retirement")
	r.pass(time.Hour)
	r.turn()
	expect("once the gate's row has gone")
	r.commit(&nodev1.Command{Kind: &nodev1.Command_PutRegion{PutRegion: &v1.PutRegionRequest{Name: "a", ReuseName: true}}})
	r.runs(2)
	r.stops(2)
	expect("after a gate of a new region has had its name")
	r.retire()
	expect("once that is retired too")
	r.restore()
	r.expectShort("after a restore", first-1, false, true, true, true)
	r.expectShort("for a time after the retirement", r.hour(), false, false)
	r.stops(1)
	r.expectShort("once it has come back", first-1, false, false, false, false, false)
}

func TestABillSaysThatARetiredGateCameBackWithoutSomeCounts(t *testing.T) {
	t.Run("it had dropped them", func(t *testing.T) {
		r := newRig(t)
		first := r.fallsBehind()
		r.retire()
		r.drops(1, 1, first+1)
		r.stops(1)
		r.expectHours("after its last claim", first, false, true, false) // a drop belongs to no region, so it needs a write-off
	})
	t.Run("it has lost a part", func(t *testing.T) {
		r := newRig(t)
		r.runs(1)
		r.pass(time.Minute)
		r.GateAsked("a/gate", 1, 1, 5)
		r.turn()
		hour := r.hour()
		r.retire()
		r.pass(time.Minute)
		r.stops(1)
		r.expectShort("after its last claim", hour, true)
	})
}

// After a restore, a keeper that never came back may have had the only copy of any day's file.
func TestABillNamesARetiredKeeperThatARestoreLeftBehind(t *testing.T) {
	r := newRig(t)
	r.turn()
	hour := r.hour()
	r.pass(3 * time.Hour)
	r.restore()
	r.retire(store.Unreported(&nodev1.UsageReporter{Name: "a/keeper", Keeper: true}))
	r.expectShort("for a time before", hour, true)
	r.expectShort("for a time after", r.hour()+2, false)
}

func TestAWriteOffOfARetiredRegionsCountsHoldsForItsOwnHours(t *testing.T) {
	r := newRig(t)
	first := r.fallsBehind()
	r.retire()
	r.writeOffHours(first+1, first+1)
	r.expectShort("after a write-off of one hour", first, true, false, true)
	r.writeOffHours(first, first+2)
	r.pass(time.Hour)
	r.turn()
	r.expectShort("after a write-off of all", first, false, false, false)
}
