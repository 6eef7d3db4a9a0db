package safety

import (
	"math/rand/v2"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// These histories also give shards to owners and scatter accounts, far more often than keepers would.
func TestNoHistoryOfOwnersOverspends(t *testing.T) {
	t.Parallel()
	playWithOwners(t, *histories, (*adversary).assignOwners, (*adversary).scatter)
}

// In these, regions also become owned and cease to be, as gates come and go.
func TestNoHistoryOfOwnedRegionsOverspends(t *testing.T) {
	t.Parallel()
	playWithOwners(t, *histories/4, (*adversary).ownSmallRegions, (*adversary).replace, (*adversary).scatter)
}

func (a *adversary) ownSmallRegions() {
	if a.ownedFrom = 2 + a.IntN(3); a.IntN(8) == 0 {
		a.assignOwners()
	}
}

func playWithOwners(t *testing.T, histories int, moves ...func(*adversary)) {
	for scene := range uint64(histories) {
		random, seeds := rand.New(rand.NewPCG(scene, 2)), make([]uint64, movesInHistory)
		for i := range seeds {
			seeds[i] = random.Uint64()
		}
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { play(t, scene, seeds, moves...) }); failure != "" {
			t.Fatalf("history %d: %s", scene, failure)
		}
	}
}

// assignOwners gives a few gates any shards, so that a shard may have no owner in a region, or several.
func (a *adversary) assignOwners() {
	c := new(nodev1.QuotaCommand)
	for range 1 + a.IntN(3) {
		shards := make([]byte, account.Shards/8)
		for i := range shards {
			shards[i] = byte(a.Uint32())
		}
		c.Owners = append(c.Owners, &nodev1.GateRow{Incarnation: one(a, a.gates).Table.Incarnation(), Shards: shards})
	}
	a.command(c)
}

func (a *adversary) scatter() {
	request := &nodev1.ScatterRequest{Account: a.accounts[one(a, a.names)], Region: a.Uint32N(4), Scattered: a.IntN(2) == 0}
	a.command(&nodev1.QuotaCommand{Scatters: []*nodev1.ScatterRequest{request}})
}
