package tuning

import "testing"

func TestOnlyARegionWhoseCallsHaveMovedGivesAllThatItHas(t *testing.T) {
	const has, want = 400, 20
	steady, risen := Demand{Steady: 80, Mid: 80, Fast: 80, Established: true}, Demand{Steady: 5, Mid: 20, Fast: 60}
	for _, c := range []struct {
		name  string
		idle  float32
		asker Demand
		moved bool
	}{
		{"the calls stop here and rise there", 0.05, risen, true},
		{"they pause here and go on as ever there", 0.05, steady, false},
		{"they rise there, and a few fail to come here", 0.015, risen, false},
	} {
		m := &Market{Period: 1, Left: 0.8, Limit: 1000, Regions: []RegionView{
			{Has: has, Demand: Demand{Steady: 480, Mid: 480, Fast: 480, Idle: c.idle, Established: true}},
			{Has: 50, Demand: c.asker, RoundTrip: 0.075},
		}}
		if gift := Default.Gift(m, 1, want); gift > want != c.moved {
			t.Errorf("%s: asked for %d of its %d units, it gave %v", c.name, want, has, gift)
		}
	}
}
