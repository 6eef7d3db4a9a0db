package data

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

// A Population is the crowd or a named group, as a source of calls. Its tenants are numbered from zero.
// A region is an index in wan.Regions.
type Population struct {
	scenario.Shape
	Traffic scenario.Phases
	Copies  float64 // how many send Traffic: the crowd sends it together, and a group's tenants each

	Draw func(*rand.Rand) (tenant int) // by their shares of the traffic

	homes []uint8  // at the start
	moves [][]move // in order of time; nil if nobody moves
}

type move struct {
	at time.Duration
	to uint8
}

// settle gives the tenants their homes, and draws their moves over a run. Each in turn goes to the
// region that is furthest below its weight, so that even a few very busy tenants divide as was asked.
func (p *Population) settle(tenants int, share func(tenant int) float64, r *rand.Rand, run time.Duration) {
	room := make([]float64, len(wan.Regions))
	for i, region := range wan.Regions {
		room[i] = p.Homes.Share(region)
	}
	for tenant := range tenants {
		home := slices.Index(room, slices.Max(room))
		room[home] -= share(tenant)
		p.homes = append(p.homes, uint8(home))
		if p.MovesEvery > 0 {
			p.moves = append(p.moves, drawMoves(r, home, p.MovesEvery, run))
		} else if p.MovesAt > 0 {
			p.moves = append(p.moves, []move{{p.MovesAt, uint8(otherRegion(r, home))}})
		}
	}
}

func drawMoves(r *rand.Rand, home int, every, run time.Duration) (moves []move) {
	stay := func() time.Duration { return time.Duration(r.ExpFloat64() * float64(every)) }
	for at := stay(); at < run; at += stay() {
		home = otherRegion(r, home)
		moves = append(moves, move{at, uint8(home)})
	}
	return moves
}

func otherRegion(r *rand.Rand, home int) int {
	return (home + 1 + r.IntN(len(wan.Regions)-1)) % len(wan.Regions)
}

// HomeOf is a tenant's home region, t into the run.
func (p *Population) HomeOf(tenant int, t time.Duration) int {
	if p.moves != nil {
		moves := p.moves[tenant]
		if made := sort.Search(len(moves), func(i int) bool { return moves[i].at > t }); made > 0 {
			return int(moves[made-1].to)
		}
	}
	return int(p.homes[tenant])
}

// Offered is the calls a second that a region would get if it were the home of every tenant.
// Arrives then keeps the right part of them.
func (p *Population) Offered(t time.Duration, region int) float64 {
	if p.Home == 0 {
		return p.Copies * p.Traffic.At(t, wan.Regions[region]).Calls
	}
	sum := 0.0
	for _, name := range wan.Regions {
		sum += p.Traffic.At(t, name).Calls
	}
	return p.Copies * sum * float64(p.Home)
}

// Arrives draws whether a call of a tenant that was offered to a region does arrive there.
func (p *Population) Arrives(r *rand.Rand, tenant int, t time.Duration, region int) bool {
	chance := p.Chance(tenant, t, region)
	return chance == 1 || r.Float64() < chance
}

// Chance is the probability that Arrives is true.
func (p *Population) Chance(tenant int, t time.Duration, region int) float64 {
	if p.Home == 0 || p.HomeOf(tenant, t) == region {
		return 1
	}
	away := float64(1-p.Home) / float64(len(wan.Regions)-1)
	return min(1, away/float64(p.Home))
}
