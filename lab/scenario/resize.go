package scenario

import "time"

// Shrink multiplies data and rates by x. Named tenants that come in numbers
// become fewer, and each stays as it is, so that a limit of 20 is still one.
// Changes keep a rate at which a short run still tests something.
func (s *Scenario) Shrink(x float64) {
	s.Scale *= x
	shrink := func(n *Number, least Number) { *n = max(*n*Number(x), min(*n, least)) }
	shrinkLimit := func(l *Limit) {
		shrink(&l.Limit, 1)
		if shrink(&l.Burst, 1); l.Burst > 0 { // rounding must not leave it under two seconds' refill
			l.Burst = max(l.Burst, 2*(l.Limit+1)/Number(l.Window.Seconds())+1)
		}
	}
	traffic := func(ps Phases) {
		for _, p := range ps {
			shrink(p.Rate, 0)
			shrink(p.Sessions, 10)
		}
	}
	shrink(&s.Data.Tenants, 20)
	shrink(&s.Data.Active, 20)
	shrink(&s.Data.Keys, 1000)
	shrink(&s.Data.Rules, 100)
	shrink(&s.Data.Sessions, 100)
	shrink(&s.Changes.Rate, 10)
	traffic(s.Traffic)
	for i := range s.Tenants {
		t := &s.Tenants[i]
		if t.Count > 1 {
			wanted := t.Count * Number(x)
			shrink(&t.Count, 2)
			t.SizesUpTo = max(t.SizesUpTo*wanted/t.Count, 1) // once they cannot be fewer, the large ones go
			continue
		}
		shrink(&t.Keys, 10)
		shrink(&t.Rules, 10)
		traffic(t.Traffic)
		for j := range t.Limits {
			shrinkLimit(&t.Limits[j])
		}
		for j := range t.Bursts {
			shrink(&t.Bursts[j].Calls, 1)
		}
		for _, e := range s.Changes.Events {
			if e.Tenant == t.Name && e.Limit != nil {
				shrinkLimit(e.Limit)
			}
			for j := 0; e.Tenant == t.Name && j < len(e.Plan); j++ {
				shrinkLimit(&e.Plan[j])
			}
		}
	}
}

// outlastsLease is how long a fault must last for its region's leases to run out.
const outlastsLease = 3 * time.Second

// Last makes the run last d. A longer run repeats its phases. A shorter one
// plays the whole scenario faster, and waits for no window's edge.
func (s *Scenario) Last(d time.Duration) {
	x := float64(d) / float64(s.Duration)
	if s.Duration = d; x >= 1 {
		return
	}
	hurry := func(t *time.Duration, least time.Duration) { *t = max(time.Duration(float64(*t)*x), min(*t, least)) }
	s.Align = 0
	hurry(&s.WarmUp, 0)
	for n, t := range s.Tenants {
		hurry(&s.Tenants[n].Shape.MovesAt, 0)
		for i := range t.Bursts {
			hurry(&t.Bursts[i].Every, time.Second)
			hurry(&t.Bursts[i].At, 0)
			hurry(&t.Bursts[i].Within, 0)
		}
	}
	for _, ps := range s.allTraffic() {
		for i := range ps {
			hurry(&ps[i].For, time.Millisecond)
		}
	}
	for i := range s.Changes.Events {
		hurry(&s.Changes.Events[i].At, 0)
	}
	for i := range s.Faults {
		hurry(&s.Faults[i].At, 0)
		hurry(&s.Faults[i].For, outlastsLease)
	}
}

func (s *Scenario) allTraffic() []Phases {
	all := []Phases{s.Traffic}
	for _, t := range s.Tenants {
		all = append(all, t.Traffic)
	}
	return all
}
