package check

import (
	"cmp"
	"hash/maphash"
	"sync"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// gatePlaces is how many calls may wait at a gate, apart from those of a front with places of its own.
const gatePlaces = 16384

// firstFew is how many calls of one tenant may use the places that are kept from floods.
const firstFew = 8

// Places bounds the calls that wait. A call that gets no place is answered at once, with a retry.
//
// Anyone can make a call wait, by presenting a version that will never come. So a tenant gets a place
// only while it has fewer than are free: one tenant's flood takes half, and floods that go on
// together settle at equal parts. An eighth of the places are kept for each tenant's first few calls.
type Places struct {
	kept int // how many places only a tenant's first few calls may take
	seed maphash.Seed
	// bySource bounds the calls with unverified JWTs, by their addresses. Each needs one of these beside its place.
	bySource *Places
	// forHops is for the calls that the bank charges. They wait with no fault and no lack of units, so a whole burst must fit.
	forHops *Places

	mu     sync.Mutex     // guards the rest
	free   int            // with the sum of tenant, this is always the number of places
	tenant map[uint64]int // the places of each tenant that has any, by the hash of its id
}

// NewPlaces returns so many places.
func NewPlaces(n int) *Places {
	p := newPlaces(n)
	p.bySource = newPlaces(n / 4)    // less than one tenant may have, so that only this bound refuses them
	p.forHops = newPlaces(n * 5 / 2) // so that one tenant may have n
	return p
}

func newPlaces(n int) *Places {
	return &Places{free: n, kept: n / 8, seed: maphash.MakeSeed(), tenant: map[uint64]int{}}
}

// A Place is held by one waiting call.
type Place struct {
	of     *Places
	tenant uint64
}

// Take finds a place for one of a tenant's calls, if it may have another.
func (p *Places) Take(tenant string) (_ Place, ok bool) {
	hash := maphash.String(p.seed, tenant)
	p.mu.Lock()
	defer p.mu.Unlock()
	if has := p.tenant[hash]; has >= p.free-p.kept && (has >= firstFew || p.free == 0) {
		return Place{}, false
	}
	p.tenant[hash]++
	p.free--
	return Place{p, hash}, true
}

// Release gives a place back.
func (h Place) Release() {
	p := h.of
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free++
	p.tenant[h.tenant]--
	if p.tenant[h.tenant] == 0 {
		delete(p.tenant, h.tenant)
	}
}

// takePlace finds a call a place to wait in, if it can. leavePlace gives that back.
func (k *Checker) takePlace(c *Call, a *Answer) (ok bool) {
	places, tenant := cmp.Or(c.Places, k.places), a.Tenant
	if a.state == lacksReceipt {
		places = places.forHops
	}
	if a.ahead() {
		tenant = k.tenantOf(c.Key, a.At.Wall)
		// A wait keeps one of a proxy's connections, and these calls need no key. A proxy can see which ask to wait.
		if tenant == "" && c.MaxWait == 0 {
			return false
		}
	}
	if a.unverified() {
		if a.sourcePlace, ok = places.bySource.Take(c.source()); !ok {
			return false
		}
		tenant = unverifiedCalls
	}
	if a.place, ok = places.Take(tenant); ok {
		k.waiting.Add(1)
	} else {
		a.leaveSourcePlace()
	}
	return ok
}

// keepPlace reports whether a call that has waited has a place in which to be held. One that it took for a hop will not do, since a hold is far longer.
func (k *Checker) keepPlace(c *Call, a *Answer) bool {
	places := cmp.Or(c.Places, k.places)
	if a.place.of != places.forHops {
		return true
	}
	place, ok := places.Take(a.Tenant)
	if ok {
		a.place.Release()
		a.place = place
	}
	return ok
}

func (k *Checker) leavePlace(a *Answer) {
	a.leaveSourcePlace()
	a.place.Release()
	a.place = Place{}
	k.waiting.Add(-1)
}

func (a *Answer) leaveSourcePlace() {
	if a.sourcePlace.of != nil {
		a.sourcePlace.Release()
		a.sourcePlace = Place{}
	}
}

// tenantOf looks up a key ahead of the order of tests, which puts versions first. All keys that are
// unknown or dead count as one tenant with no name, so a leaked key cannot fill its owner's places once it is revoked.
func (k *Checker) tenantOf(key []byte, wall clock.UnixNanos) string {
	v := spareVerdicts.Get().(*policy.Verdict)
	defer spareVerdicts.Put(v)
	k.view.Load().Policy.Identify(&policy.Call{Key: key}, wall, v)
	if v.Reason != policy.Allowed {
		return ""
	}
	return v.Tenant
}
