package route

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"
)

// A Router chooses among the gates of one region. It is not safe for concurrent use.
//
// It ranks the gates for each shard by rendezvous hashing. So routers that are given the same gates
// agree, in whatever order they list them, and a gate that is added or lost moves only its own shards.
//
// A tenant that would be a large part of one gate's load is spread over all of them instead. Such a
// tenant has a large limit, and that is easy to divide.
type Router struct {
	hashed [Shards][]int
	orders [Shards][]int // the same, with any owner first

	since time.Duration // when the counts began
	calls int
	slots [4096]slot
	busy  map[Tag]bool // by the last counts
}

// A slot counts the calls of whichever of its tags has most of them, by Boyer and Moore's majority vote.
type slot struct {
	tag   Tag
	calls int32
}

const (
	// countFor is how long calls are counted, before the busy tenants are chosen again.
	countFor = 2 * time.Second
	// A tenant is busy if it sends over one in busyOneIn of a gate's even part, and at least leastBusy calls in
	// countFor. It stays so until it falls to half of that. journal/decisions/affinity.md has the loads at other settings.
	busyOneIn = 16
	leastBusy = 64
)

// NewRouter returns a router over the gates that have the given addresses.
func NewRouter(addresses []string) *Router {
	seeds, places := make([]uint64, len(addresses)), make([]int, len(addresses))
	for i, address := range addresses {
		h := fnv.New64a()
		h.Write([]byte(address))
		seeds[i], places[i] = mix(h.Sum64()), i
	}
	r := new(Router)
	for shard := range uint64(Shards) {
		r.orders[shard] = slices.SortedFunc(slices.Values(places), func(a, b int) int {
			return cmp.Compare(mix(seeds[a]^shard), mix(seeds[b]^shard))
		})
	}
	r.hashed = r.orders
	return r
}

// SetOwners puts a gate first for each of some shards, by the index of its address. It undoes any earlier call.
func (r *Router) SetOwners(owners map[uint16]int) {
	for shard, hashed := range &r.hashed {
		owner, isOwned := owners[uint16(shard)]
		if !isOwned {
			r.orders[shard] = hashed
		} else if i := slices.Index(hashed, owner); i >= 0 && r.orders[shard][0] != owner {
			r.orders[shard] = slices.Concat([]int{owner}, hashed[:i], hashed[i+1:])
		}
	}
}

// mix is the last step of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Route counts a call, and returns the order in which to try the gates for it, as indexes of their
// addresses. The caller must not change that slice. now is a reading of any monotonic clock.
func (r *Router) Route(tag Tag, now time.Duration) []int {
	if now-r.since >= countFor {
		r.chooseBusy(now)
	}
	r.calls++
	switch s := &r.slots[(tag^tag>>restBits)%Tag(len(r.slots))]; {
	case s.calls == 0:
		*s = slot{tag, 1}
	case s.tag == tag:
		s.calls++
	default:
		s.calls--
	}
	if r.busy[tag] {
		return r.orders[mix(uint64(r.calls))%Shards]
	}
	return r.orders[tag.Shard()]
}

// Spreads reports whether a tenant is so busy that Route spreads its calls over all the gates.
func (r *Router) Spreads(tag Tag) bool { return r.busy[tag] }

// RouteUntagged is Route for a key that has no tag. Such calls are spread evenly.
func (r *Router) RouteUntagged() []int {
	r.calls++
	return r.orders[mix(uint64(r.calls))%Shards]
}

func (r *Router) chooseBusy(now time.Duration) {
	least, busy := max(r.calls/(busyOneIn*len(r.orders[0])), leastBusy), map[Tag]bool{}
	for _, s := range r.slots {
		if calls := int(s.calls); calls >= least || calls >= least/2 && r.busy[s.tag] {
			busy[s.tag] = true
		}
	}
	r.since, r.calls, r.busy = now, 0, busy
	clear(r.slots[:])
}
