package ledger

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// Gates come and go in one region, while another is away and no seal comes.
func TestNeitherALateSealNorARegionsReturnSendsRostersWithoutBound(t *testing.T) {
	const gates, changes, most = 100, 600, 4 << 20
	l, index := New(), uint64(0)
	apply := func(what string, c *nodev1.QuotaCommand) {
		index++
		e := Entry{Index: index, Time: account.Time(1_000_000 + index), Keeper: "a/keeper", Incarnation: 1, Epoch: 1}
		l.Begin(e)
		l.Apply(e, c)
		if size := proto.Size(l.End()); size > most {
			t.Errorf("%s made an update of %d bytes", what, size)
		}
	}
	hear := func(first int, others ...*nodev1.GateRow) *nodev1.QuotaCommand {
		for n := first; n < first+gates; n++ {
			others = append(others, &nodev1.GateRow{Incarnation: uint64(10 + n), Name: fmt.Sprint("a/", n), Address: strings.Repeat("x", 100)})
		}
		return &nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: others}}
	}
	apply("the start", hear(0, &nodev1.GateRow{Incarnation: 1, Name: "b/gate"}))
	for first := range changes {
		apply("a change", hear(first))
	}
	for seals := 0; l.Summary().LastUnsealed != 0; seals++ {
		if apply("a seal", &nodev1.QuotaCommand{Seal: &nodev1.Seal{Epoch: 1, Through: l.Summary().LastUnsealed}}); seals > changes {
			t.Fatal("the seals make no progress")
		}
	}
	apply("the return", hear(changes, &nodev1.GateRow{Incarnation: 2, Name: "b/gate"}))
}
