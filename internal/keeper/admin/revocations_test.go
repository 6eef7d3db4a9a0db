package admin

import (
	"context"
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
	"github.com/tollgate/tollgate/lab/knownbug"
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

// A list of a revoked key, a live one and two unknown ids is at least half real keys, so its live key should be revoked.
func TestAGrownListIsTakenHoweverManyUnknownIDsItsTokenHasRevoked(t *testing.T) {
	if knownbug.Shows(t, "O5", "after 500000 unknown ids, the list is refused: .*there is no key") {
		return
	}
	s, _ := withLog(t)
	ctx := context.WithValue(t.Context(), callerKey{}, caller{actor: "root", role: roleAdmin})

	put := func(n int) *v1.Change {
		return &v1.Change{Kind: &v1.Change_PutKey{PutKey: &v1.Key{Id: fmt.Sprintf("%032x", n), Tenant: "a"}}}
	}
	revoke := func(n int) *v1.Change {
		return &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: fmt.Sprintf("%032x", n)}}}
	}
	edit := func(found *nodev1.Revocations, changes ...*v1.Change) *nodev1.Command {
		return &nodev1.Command{Author: s.author(ctx), Kind: &nodev1.Command_Edit{Edit: &nodev1.Edit{Changes: changes, Revocations: found}}}
	}
	save := func(c *nodev1.Command) {
		payload, _ := proto.Marshal(c)
		if _, err := s.Log.Propose(ctx, payload); err != nil {
			t.Fatal(err)
		}
	}
	save(edit(nil, &v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "a"}}}, put(1), put(2), revoke(1)))

	// The log takes an edit's word for its unknown ids, which spares us sending them. The first round is the control.
	const bound = store.MaxUnknownRevocations
	for before := uint64(0); before < 2*bound; before += bound {
		save(edit(&nodev1.Revocations{Known: bound, Unknown: bound, UnknownBefore: before}, revoke(1)))
		if err := s.countRevocations(ctx, edit(nil, revoke(1), revoke(2), revoke(3), revoke(4))); err != nil {
			t.Fatalf("after %d unknown ids, the list is refused: %v", before+bound, err)
		}
	}
}
