package admin

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
)

// The same revoked keys could be sent for ever, and every gate would keep each unknown id that came with them.
func TestRevokedKeysMakeRoomOnlyUpToTwiceTheBound(t *testing.T) {
	state, err := store.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	key := fmt.Sprintf("%032x", 1)
	payload, _ := proto.Marshal(&nodev1.Command{Author: new(nodev1.Author), Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: []*v1.Change{
		{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "a"}}},
		{Kind: &v1.Change_PutKey{PutKey: &v1.Key{Id: key, Tenant: "a"}}},
		{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: key}}},
	}}}})
	if _, err := state.Apply([]replog.Entry{{Index: 1, Payload: payload}}, &nodev1.Position{History: 1, Index: 1}); err != nil {
		t.Fatal(err)
	}
	s := New(Config{Store: state, Metrics: prometheus.NewRegistry()})
	id, _ := store.ParseID(key)
	for before, want := range map[uint64]int{499_999: 1, 500_000: 0} {
		if room, err := s.roomFromRevoked([]string{string(id), "an id of no key."}, before, 1); room != want || err != nil {
			t.Errorf("after %d unknown ids, a revoked key made room for %d: %v", before, room, err)
		}
	}
}
