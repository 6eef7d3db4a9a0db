package client

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/route"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestCallsFollowTheOwnersThatGatesName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gates := []*gate{{Gate: Gate{GRPC: "a"}}, {Gate: Gate{GRPC: "b"}}, {Gate: Gate{GRPC: "c"}}}
		a, hashed := newAffinity(gates), newAffinity(gates)
		var mu sync.Mutex
		var numbers []uint32 // by gate; nil if the region has no owners, and zero for a gate that is down
		asks := 0
		go a.followOwners(t.Context(), len(gates), func(gate int) *tollgatev1.OwnersResponse {
			mu.Lock()
			defer mu.Unlock()
			if asks++; numbers == nil {
				return new(tollgatev1.OwnersResponse)
			} else if numbers[gate] == 0 {
				return nil
			}
			r := &tollgatev1.OwnersResponse{Edition: fmt.Sprint(numbers), Self: numbers[gate]}
			for i, number := range numbers {
				r.Owners = append(r.Owners, &tollgatev1.OwnersResponse_Owner{Number: number, Gate: gates[i].GRPC})
			}
			for shard := range uint32(route.Shards) {
				r.Shards = append(r.Shards, 1+shard%3)
			}
			return r
		})
		for _, next := range [][]uint32{{1, 2, 3}, {3, 1, 2}, {3, 0, 2}, nil} {
			mu.Lock()
			numbers, asks = next, 0
			mu.Unlock()
			time.Sleep(10*askOwnersEvery + time.Millisecond)
			for shard := range route.Shards {
				key := fmt.Sprintf("tg_%03x00000_x", shard)
				want := slices.Index(next, uint32(1+shard%3))
				if want < 0 {
					want = hashed.order(key)[0]
				}
				if got := a.order(key); got[0] != want || !slices.Equal(slices.Sorted(slices.Values(got)), []int{0, 1, 2}) {
					t.Fatalf("with owners %v, shard %d goes to gates %v", next, shard, got)
				}
			}
			mu.Lock()
			if asks > 25 {
				t.Errorf("the client asked %d times in ten turns", asks)
			}
			mu.Unlock()
		}
	})
}
