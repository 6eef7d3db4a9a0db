package load

import (
	"math/rand/v2"
	"slices"
	"time"
)

// With affinity and n gates, all but one in n of a client's calls cross the network, which on some machines
// is the limit long before the gates are. So the calls can be routed in advance: each client then draws only
// those that the whole region would route to its own gate, at their full rate. Every gate gets the same
// traffic as before, and the latencies leave out the hop from the router. The few calls that the mix aims at
// some other tenant still cross the network.

// routerTaught is the time at which a router stands still, once it has counted enough calls to know the busy tenants.
const routerTaught = time.Minute

// ownTenants are the tenants of the crowd whose calls are routed to one gate.
type ownTenants struct {
	ranks []int
	upTo  []float64 // the running sum of their calls, as a part of what the region is offered
}

// findOwnTenants teaches the client's router a sample of the region's calls, and then asks it about every tenant.
func (c *client) findOwnTenants() *ownTenants {
	const sample = 200_000
	crowd, r := c.Data.Crowd, rand.New(rand.NewPCG(c.Scenario.Seed, uint64(c.region))) // the same at every gate
	for taught := 0; taught < sample; {
		if rank := crowd.Draw(r); crowd.Arrives(r, rank, 0, c.region) {
			c.router.Route(c.tags.crowd[rank], 0)
			taught++
		}
	}
	own, sum := new(ownTenants), 0.0
	for rank, tag := range c.tags.crowd {
		first, calls := c.router.Route(tag, routerTaught)[0], c.Data.Share(rank)*crowd.Chance(rank, 0, c.region)
		if c.router.Spreads(tag) {
			calls /= float64(len(c.routed))
		} else if c.routed[first] != c.links[0] {
			continue
		}
		sum += calls
		own.ranks, own.upTo = append(own.ranks, rank), append(own.upTo, sum)
	}
	return own
}

// portion is the part of what the region is offered that reaches this gate.
func (o *ownTenants) portion() float64 {
	if len(o.upTo) == 0 {
		return 0
	}
	return o.upTo[len(o.upTo)-1]
}

func (o *ownTenants) draw(r *rand.Rand) (rank int) {
	i, _ := slices.BinarySearch(o.upTo, r.Float64()*o.portion())
	return o.ranks[i]
}
