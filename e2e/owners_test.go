package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/lab/cluster"
)

func TestTheClientGoesToTheOwnersThatAnyGateNames(t *testing.T) {
	w := up(t, cluster.Options{Gates: 9, Large: 1})
	gates := w.region("us-east").Gates
	c := w.client(client.Config{Affinity: true}, gates...)
	w.eventually(func() error {
		var shards []uint32
		owners := map[uint32]cluster.Gate{}
		for i, g := range gates {
			var said struct {
				Self   uint32
				Shards []uint32
			}
			body := send("GET", g.HTTP+"/v1/owners", call{}, "").body
			if err := json.Unmarshal([]byte(body), &said); err != nil || said.Self == 0 || i > 0 && !slices.Equal(said.Shards, shards) {
				return fmt.Errorf("%s says %.200s", g.Name, body)
			}
			shards, owners[said.Self] = said.Shards, g
		}
		const calls = 20
		owner, sent := owners[shards[0]], 0
		before := w.unknownKeysAt(owner)
		for shard := 0; sent < calls; shard++ {
			if shards[shard] == shards[0] {
				if _, err := c.Check(w.Context(), callWith(fmt.Sprintf("tg_%03x00000_invented", shard))); err != nil {
					return err
				}
				sent++
			}
		}
		if got := w.unknownKeysAt(owner) - before; got != calls {
			return fmt.Errorf("%s got %d of %d calls to its shards", owner.Name, got, calls)
		}
		return nil
	})
}

func (w world) unknownKeysAt(g cluster.Gate) (n int) {
	_, line, _ := strings.Cut(send("GET", g.HTTP+"/metrics", call{}, "").body, `tollgate_gate_decisions_total{decision="deny",reason="key_unknown"} `)
	fmt.Sscan(line, &n)
	return n
}
