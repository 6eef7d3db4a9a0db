package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/api/route"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// askOwnersEvery is how often a client asks one of its gates whether the region's owners have changed.
const askOwnersEvery = 2 * time.Second

// affinity chooses among the gates that are not backups, by the tag in a key.
type affinity struct {
	began time.Time

	mu     sync.Mutex
	router *route.Router
}

func newAffinity(gates []*gate) *affinity {
	var addresses []string
	for _, g := range gates {
		addresses = append(addresses, g.GRPC)
	}
	return &affinity{began: time.Now(), router: route.NewRouter(addresses)}
}

// order returns the indexes of the gates, in the order in which to try them for a key.
func (a *affinity) order(key string) []int {
	tag, tagged := route.TagIn(key)
	now := time.Since(a.began)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !tagged {
		return a.router.RouteUntagged()
	}
	return a.router.Route(tag, now)
}

// followOwners routes each shard to its owner, in a region that has owners, until ctx ends. It asks the gates in turn.
// Only a gate itself can say which owner is at its address, so when the edition changes it asks them all.
func (a *affinity) followOwners(ctx context.Context, gates int, ask func(gate int) *tollgatev1.OwnersResponse) {
	said := make([]*tollgatev1.OwnersResponse, gates) // nil for a gate that did not answer
	for turn := 0; turn == 0 || sleep(ctx, askOwnersEvery); turn++ {
		latest := ask(turn % gates)
		if said[turn%gates] = latest; latest == nil {
			continue
		}
		var asking sync.WaitGroup
		for i := range said {
			if said[i].GetEdition() != latest.Edition {
				asking.Go(func() { said[i] = ask(i) })
			}
		}
		asking.Wait()
		a.preferOwners(latest, said)
	}
}

func (a *affinity) preferOwners(latest *tollgatev1.OwnersResponse, said []*tollgatev1.OwnersResponse) {
	gateOf := map[uint32]int{} // by the owner's number
	for i, s := range said {
		// A gate may have had another edition a moment sooner or later. One of another region has another name.
		if name := ownerNumbered(s, s.GetSelf()); name != "" && name == ownerNumbered(latest, s.Self) {
			gateOf[s.Self] = i
		}
	}
	owners := map[uint16]int{}
	for shard, number := range latest.Shards {
		if i, ok := gateOf[number]; ok {
			owners[uint16(shard)] = i
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.router.SetOwners(owners)
}

func ownerNumbered(r *tollgatev1.OwnersResponse, number uint32) (name string) {
	if i := slices.IndexFunc(r.GetOwners(), func(o *tollgatev1.OwnersResponse_Owner) bool { return o.Number == number }); i >= 0 {
		return r.Owners[i].Gate
	}
	return ""
}

// owners asks the gate for its region's owners. It returns nil if the gate is down, or too old to say.
func (g *gate) owners(timeout time.Duration) *tollgatev1.OwnersResponse {
	<-g.tried
	c := g.conn.Load()
	if c.stream == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	response, _ := c.stream.Owners(ctx)
	return response
}
