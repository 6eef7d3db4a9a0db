// Package data makes up the tenants, keys, rules and limits of a scenario, and
// the calls that are made with them.
//
// All of it is a function of a seed, so nothing is stored for a key: it is
// known by its index, and a tenant owns a range of indexes. The crowd's tenants
// are ranked, and keys, rules and traffic all go to them by Zipf's law. What a
// benchmark's result hangs on (who is limited, by what window, how tightly) follows
// from the rank and not from the seed, so that runs with different seeds compare.
package data

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// Keys from Spare on are for changes to put, and those from Unknown on never exist.
const (
	Spare   = 1 << 30
	Unknown = 1 << 31
)

// Set is the data of one scenario. Its keys are laid out in this order: the
// named tenants', the crowd's by rank, the dead.
type Set struct {
	Seed    uint64
	Groups  []Group
	Shapes  []Shape
	Crowd   *Population
	Keyless *Keyless // nil unless the mix has such callers

	s           *scenario.Scenario
	tenants     int      // in the crowd
	ranks       float64  // the logarithm of one more than that
	active      int      // the first so many send all the calls
	activeRanks float64  // the logarithm of one more than that
	first       []uint32 // each rank's first key, then the first dead key
	dead        uint32
}

// Group is a named tenant, or several alike.
type Group struct {
	scenario.Tenant
	First, Each, Size uint32 // Size tenants, with Each keys each from First on
	Callers           *Population
	sizes             []float64 // by tenant; nil if all are 1
}

// New lays out the data.
func New(s *scenario.Scenario, seed uint64) *Set {
	d := &Set{Seed: seed, s: s, tenants: s.Data.Tenants.Int(), Shapes: shapes()}
	d.ranks = math.Log(float64(d.tenants + 1))
	d.active = cmp.Or(s.Data.Active.Int(), d.tenants)
	d.activeRanks = math.Log(float64(d.active + 1))
	next := uint32(0)
	moves := rand.New(rand.NewPCG(s.Seed, 1<<61))
	d.Crowd = &Population{Shape: s.Shape, Traffic: s.Traffic, Copies: 1, Draw: d.Rank}
	d.Crowd.settle(d.tenants, d.Share, moves, s.Duration)
	for _, t := range s.Tenants {
		size := t.Count.Int()
		callers := &Population{Shape: t.Shape, Traffic: t.Traffic, Copies: float64(size), Draw: func(r *rand.Rand) int { return r.IntN(size) }}
		callers.settle(size, func(int) float64 { return 1 / float64(size) }, moves, s.Duration)
		g := Group{t, next, uint32(t.Keys.Int()), uint32(size), callers, nil}
		g.drawSizes(moves)
		d.Groups, next = append(d.Groups, g), next+g.Each*g.Size
	}
	d.dead = uint32(max(2, s.Data.Keys.Int()/200))
	for rank := range d.tenants + 1 {
		d.first = append(d.first, next+uint32(d.before(rank, s.Data.Keys.Int()-int(d.dead), 3)))
	}
	if s.Mix.Keyless > 0 {
		d.Keyless = newKeyless(d)
	}
	return d
}

// before is how many of total things go to the tenants ahead of a rank, if none gets fewer than least.
func (d *Set) before(rank, total, least int) int {
	least = min(least, total/d.tenants)
	return rank*least + int(float64(total-d.tenants*least)*(math.Log(float64(rank+1))/d.ranks))
}

// Share is a rank's part of the crowd's traffic.
func (d *Set) Share(rank int) float64 {
	if rank >= d.active {
		return 0
	}
	return math.Log(float64(rank+2)/float64(rank+1)) / d.activeRanks
}

// Zipf draws a number below n, each in inverse proportion to its place.
func Zipf(r *rand.Rand, n int) int { return zipf(r, math.Log(float64(n+1)), n) }

func zipf(r *rand.Rand, log float64, n int) int { return min(int(math.Exp(r.Float64()*log))-1, n-1) }

// Rank draws a tenant of the crowd, by its share of the traffic.
func (d *Set) Rank(r *rand.Rand) int { return zipf(r, d.activeRanks, d.active) }

// Key draws a key of a tenant of the crowd. Its first keys are the busiest, but all are used.
func (d *Set) Key(r *rand.Rand, rank int) uint32 {
	u := r.Float64()
	return d.first[rank] + uint32(u*u*float64(d.first[rank+1]-d.first[rank]))
}

// PrefetchKeys starts to bring into the cache what Key will read.
func (d *Set) PrefetchKeys(rank int) { prefetch.Line(&d.first[rank]) }

// Ranks is the number of tenants in the crowd.
func (d *Set) Ranks() int { return d.tenants }

// FirstKey is the first key of a tenant of the crowd or, for the rank after the last, the first dead key.
func (d *Set) FirstKey(rank int) uint32 { return d.first[rank] }

// RankOf is the tenant that owns one of the crowd's first keys.
func (d *Set) RankOf(key uint32) int {
	after, _ := slices.BinarySearch(d.first, key+1)
	return after - 1
}

// DeadKey draws a key that was revoked or had expired before the run.
func (d *Set) DeadKey(r *rand.Rand) uint32 { return d.first[d.tenants] + r.Uint32N(d.dead) }

// Key draws one of the group's keys.
func (g *Group) Key(r *rand.Rand) uint32 { return g.First + r.Uint32N(g.Each*g.Size) }

// KeyOf draws a key of one of the group's tenants.
func (g *Group) KeyOf(r *rand.Rand, tenant int) uint32 {
	return g.First + uint32(tenant)*g.Each + r.Uint32N(g.Each)
}

// GroupOf is the index of the group that owns a key, or len(Groups) for any other key.
func (d *Set) GroupOf(key uint32) int {
	for i := 0; key < d.first[0]; i++ {
		if g := &d.Groups[i]; key-g.First < g.Each*g.Size {
			return i
		}
	}
	return len(d.Groups)
}

// Prefix begins every tenant's id, so that runs with different seeds can share a cluster.
func (d *Set) Prefix() string { return fmt.Sprintf("lab%d-", d.Seed) }

// Tenant is the id of a tenant of the crowd.
func (d *Set) Tenant(rank int) string { return fmt.Sprint(d.Prefix(), rank) }

// Members lists the ids of a group's tenants.
func (d *Set) Members(g *Group) (ids []string) {
	for i := range g.Size {
		ids = append(ids, fmt.Sprint(d.Prefix(), g.Name, ".", i))
	}
	return ids
}

// Every key has one of these sets of scopes.
var (
	ReadWrite = []string{"read", "write"}
	readOnly  = []string{"read"}
)

// Times for keys that expire, in Unix seconds.
const (
	longAgo   = 1_600_000_000
	farFuture = 4_000_000_000
)

// Keys describes every key that exists before the run, in order.
func (d *Set) Keys() (all []record.KeyRange) {
	for _, g := range d.Groups {
		for i, id := range d.Members(&g) {
			all = append(all, record.KeyRange{First: g.First + uint32(i)*g.Each, Count: g.Each, Tenant: id, Scopes: ReadWrite})
		}
	}
	for rank := range d.tenants {
		first, end, id := d.first[rank], d.first[rank+1], d.Tenant(rank)
		split := end - max(1, (end-first)/5)
		all = append(all,
			record.KeyRange{First: first, Count: split - first, Tenant: id, Scopes: ReadWrite},
			record.KeyRange{First: split, Count: end - split, Tenant: id, Scopes: readOnly, Expires: int64(rank%2) * farFuture})
	}
	first, half := d.first[d.tenants], d.dead/2
	return append(all,
		record.KeyRange{First: first, Count: half, Tenant: d.Tenant(0), Scopes: ReadWrite, Revoked: true},
		record.KeyRange{First: first + half, Count: d.dead - half, Tenant: d.Tenant(0), Scopes: ReadWrite, Expires: longAgo})
}

// spread maps ranks evenly onto [0, 1), in an order of its own for each prime.
func spread(rank int, prime float64) float64 {
	_, fraction := math.Modf(float64(rank+1) * math.Sqrt(prime))
	return fraction
}
