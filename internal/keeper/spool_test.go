package keeper

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
)

// A gate that was given the older snapshot would be sent back for another, and be given the same one.
func TestASnapshotFromBeforeAnOversizedUpdateIsNotShared(t *testing.T) {
	state := get(store.Open(vfs.NewMem(), "state", slog.Default()))(t)
	defer state.Close()
	putPlans := func(index uint64, limits int) {
		edit := new(nodev1.Edit)
		for i := range 72 {
			p := &v1.Plan{Id: fmt.Sprint("p", i)}
			for n := range limits {
				p.Limits = append(p.Limits, &v1.Limit{Name: fmt.Sprint("l", n), WindowSeconds: 1, PathPrefix: strings.Repeat("/p", 4000)})
			}
			edit.Changes = append(edit.Changes, &v1.Change{Kind: &v1.Change_PutPlan{PutPlan: p}})
		}
		payload := get(proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Edit{Edit: edit}}))(t)
		get(state.Apply([]replog.Entry{{Index: index, Time: 1, Payload: payload}}, &nodev1.Position{History: 1, Index: index, Time: 1}))(t)
	}
	ss := &spools{store: state, dir: t.TempDir()}
	for index, limits := range []int{32, 0} {
		putPlans(uint64(index+1), limits)
		s, release, err := ss.open(1)
		must(t, err)
		defer release()
		if s.index != uint64(index+1) {
			t.Errorf("after entry %d, a gate is given the snapshot of entry %d", index+1, s.index)
		}
	}
}
