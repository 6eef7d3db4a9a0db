package gate

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// FuzzFeed sends what a broken keeper might. With no proof, no feed may make the gate decide, and
// none may lower its version.
func FuzzFeed(f *testing.F) {
	wire := func(m *nodev1.Feed) []byte { data, _ := proto.Marshal(m); return data }
	start := wire(&nodev1.Feed{Kind: &nodev1.Feed_SnapshotStart{SnapshotStart: &nodev1.SnapshotStart{History: 2, Version: 11, Lost: []*nodev1.VersionRange{{}}}}})
	update := wire(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: 11, Keys: &nodev1.Keys{Ids: []byte("short")}}}})
	end := wire(&nodev1.Feed{Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}})
	f.Add(start, update, end)
	f.Add(start, end, update)
	f.Add(end, start, start)
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		b := newBench(t, config.Gate{})
		defer b.abandon()
		b.load(1, 10)
		for _, data := range [][]byte{first, second, third} {
			m, had := new(nodev1.Feed), b.mirror.version()
			if proto.Unmarshal(data, m) != nil {
				return
			}
			if s := m.GetSnapshotStart(); s != nil {
				s.Keys, s.Sessions = s.Keys%4096, s.Sessions%4096 // the policy caps them, but at gigabytes
			}
			err := b.take(m)
			if b.want(callWith(0, -1), batch.Stale, 0); b.mirror.version() < had {
				t.Fatalf("version %d follows %d", b.mirror.version(), had)
			}
			if err != nil {
				return
			}
		}
	})
}

// Otherwise the lane would count as up, and be dialled only once the gate had come to need it.
func TestASparesBrokenFeedDoesNotWaitForTheChosenOne(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.feeding <- struct{}{}
		broken, hangUp := context.WithCancel(context.Background())
		hangUp()
		b.must(b.follow(broken, new(keeper), nil, nil))
	})
}

func TestAnUpdateFromANewerReleaseIsNotApplied(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(1, 10)
		tenant := &tollgatev1.Tenant{Id: "a"}
		tenant.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
		update := &nodev1.Update{Version: 11, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: tenant}}}}
		if err := b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: update}}); err == nil || b.mirror.version() != 10 {
			b.Errorf("the gate went on to version %d, with error %v", b.mirror.version(), err)
		}
	})
}

func TestAFeedInANewerFormatIsNotApplied(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(1, 10)
		raise := &nodev1.Feed{Format: release.Format + 1, Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: 11}}}
		if err := b.take(raise); err == nil || b.mirror.version() != 10 {
			b.Errorf("the gate went on to version %d, with error %v", b.mirror.version(), err)
		}
	})
}

func TestTwoFeedsApplyEachUpdateOnce(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(1, 10)
		other := bench{b.TB, &follower{Gate: b.Gate}}
		other.request()
		for _, step := range []struct {
			feed          bench
			version, want uint64
		}{{b, 11, 11}, {b, 12, 12}, {other, 11, 12}, {other, 12, 12}, {other, 13, 13}, {b, 13, 13}} {
			if b.must(step.feed.update(&nodev1.Update{Version: step.version})); b.mirror.version() != step.want {
				b.Errorf("after an update to %d the gate is at %d, want %d", step.version, b.mirror.version(), step.want)
			}
		}
		if other.update(&nodev1.Update{Version: 12}) == nil {
			b.Error("a feed went backward, and was not refused")
		}
		if b.load(2, 20); b.mirror.holds(other.base) {
			b.Error("a feed of one history may go on over a snapshot of another")
		}
	})
}

// The gate here takes 10 ms over each step of an edit, and so would take 4 s over all of it.
func TestASlowGateKeepsItsLeaseThroughALargeEditOfRules(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.mirror.deadline = func() func() bool {
			late := b.updateDeadline()
			return func() bool {
				if !late() {
					time.Sleep(10 * time.Millisecond)
				}
				return late()
			}
		}
		edit := &nodev1.Update{Version: 11}
		for i := range 200 {
			r := &tollgatev1.Rule{Tenant: "acme", Id: fmt.Sprint(i), Cedar: "forbid (principal, action, resource);"}
			edit.Changes = append(edit.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: r}})
		}
		if b.must(b.update(edit)); b.LeaseLeft() < leaseMargin*4/5 {
			b.Errorf("the edit left %v of the lease", b.LeaseLeft())
		}
		synctest.Wait()
		b.want(callWith(0, 0), batch.Rule, 11)
	})
}

func TestACallWhoseRulesArePostponedIsToldToRetry(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		r := &tollgatev1.Rule{Tenant: "acme", Id: "r", Cedar: "forbid (principal, action, resource);"}
		edit := &nodev1.Update{Version: 11, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutRule{PutRule: r}}}}
		_, err := b.mirror.view.Load().Policy.ApplyInTime(edit, func() bool { return true })
		b.must(err)
		b.want(callWith(0, 0), batch.Overloaded, 0)
	})
}

func (f *follower) take(m *nodev1.Feed) error { return f.takeArrival(arrival{Feed: m}) }
