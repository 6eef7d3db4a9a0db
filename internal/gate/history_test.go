package gate

import (
	"errors"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/gate/diskcopy"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/release"
)

func TestAGateLeavesItsHistoryOnlyForOneThatAnOperatorBegan(t *testing.T) {
	states := map[string]func(bench){
		"running":                 func(b bench) { b.load(1, 10) },
		"with its policy dropped": func(b bench) { b.load(1, 10); b.mirror.drop() },
		"started from its copy": func(b bench) {
			b.stored = &diskcopy.Contents{Start: &nodev1.SnapshotStart{History: 1, Version: 10}, Policy: policy.New(policy.Sizes{})}
			b.storedHistory.Store(1)
		},
	}
	for state, begin := range states {
		for _, c := range []struct {
			offered *nodev1.SnapshotStart
			want    error
		}{
			{&nodev1.SnapshotStart{History: 1, Version: 20, FoundedEmpty: true}, nil},
			{&nodev1.SnapshotStart{History: 2, Version: 20}, nil},
			{&nodev1.SnapshotStart{History: 2, Version: 20, FoundedEmpty: true}, errOtherCluster},
		} {
			inVirtualTime(t, func(b bench) {
				begin(b)
				defer b.abandon()
				err := b.take(&nodev1.Feed{Format: release.Format, Kind: &nodev1.Feed_SnapshotStart{SnapshotStart: c.offered}})
				if isLoading := b.next != nil; !errors.Is(err, c.want) || isLoading != (c.want == nil) {
					b.Errorf("a gate that is %s is offered %v, and says %v", state, c.offered, err)
				}
			})
		}
	}
}
