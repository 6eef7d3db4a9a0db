package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
)

// One read of one keeper's disk fails while it applies a command. That keeper must stop, or else end as the others do.
// Each read is failed in turn, on a store with a cold cache.
func TestAFailedReadStopsAKeeperOrChangesNothing(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	r := open(t, disk)
	r.saves(putTenant("acme"))
	r.saves(importing("first", "acme", 0, 3000))
	for n := range 200 { // so that the rows of the past fill several blocks
		for range 2 {
			r.saves(edit("", `{"putRule":{"tenant":"acme","id":"m%03d","cedar":%q}}`, n, strings.Repeat("x", 500)))
		}
	}
	r.saves(edit("", `{"putRule":{"tenant":"acme","id":"z-permit","cedar":"old"}}`))
	version := r.saves(edit("", `{"putRule":{"tenant":"acme","id":"a-rule","cedar":"new"}}, {"putRule":{"tenant":"acme","id":"z-permit","cedar":"new"}}`)).Version
	undo, refusal := r.undo(version)
	if refusal != nil {
		t.Fatal(refusal)
	}
	r.saves(edit("", `{"deleteRule":{"tenant":"acme","id":"z-permit"}}`)) // so every keeper must refuse the undo
	must(t, r.Sync())

	for name, c := range map[string]*nodev1.Command{
		"an undo":    undo,
		"an edit":    edit("e", `{"putKey":{"id":%q,"tenant":"acme","replaces":%q}}, {"revokeKey":{"id":%q}}, {"deleteRule":{"tenant":"acme","id":"m007"}}`, hexID(5000), hexID(1), hexID(2)),
		"an import":  importing("second", "acme", 2000, 4000),
		"a session":  sessionBatch(session(1, 1, epoch+3_600_000), nil),
		"a new plan": edit("p", `{"putPlan":{"id":"pro","limits":[{"name":"api","limit":5,"windowSeconds":1}]}}, {"putTenant":{"id":"acme","plan":"pro"}}`),
	} {
		t.Run(name, func(t *testing.T) {
			// applyFailing fails the first read of one block. It returns the rows, or "" if the keeper stops, and the blocks that were read.
			applyFailing := func(block errorfs.Op) (rows string, read []errorfs.Op) {
				var mu sync.Mutex
				armed := false
				arm := func(on bool) { mu.Lock(); defer mu.Unlock(); armed = on }
				keeper := open(t, errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
					mu.Lock()
					defer mu.Unlock()
					if !armed || op.Kind != errorfs.OpFileReadAt || slices.Contains(read, op) {
						return nil
					}
					if read = append(read, op); op == block {
						return syscall.EIO
					}
					return nil
				})))
				for began := time.Now(); !keeper.db.Metrics().Table.InitialStatsCollectionComplete && time.Since(began) < 5*time.Second; {
					time.Sleep(time.Millisecond) // Pebble's own reads are not the ones to fail
				}
				e := keeper.entry(c)
				arm(true)
				_, err := keeper.Apply([]replog.Entry{e}, &nodev1.Position{History: history, Index: e.Index, Time: e.Time})
				arm(false)
				select {
				case <-keeper.Failed():
				default:
					if err == nil {
						rows = keeper.rows()
					}
				}
				keeper.view(func(v *View) {
					if v.Rule("acme", "z-permit") != nil {
						t.Error("the deleted rule is back")
					}
				})
				return rows, read
			}
			healthy, read := applyFailing(errorfs.Op{})
			for n, block := range read {
				if rows, _ := applyFailing(block); rows != "" && rows != healthy {
					t.Errorf("read %d of %d failed, and the keeper went on with another state than the others", n+1, len(read))
				}
			}
		})
	}
}

// Whichever read fails, a View either says so or gives the right answer.
func TestAFailedReadNeverGivesAWrongList(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	r := open(t, disk)
	r.saves(putTenant("acme"))
	r.saves(importing("first", "acme", 0, 3000))
	second := importing("second", "acme", 3000, 6000)
	second.GetImport().Offset, second.GetImport().Fresh[0].Scopes = 0, []string{"read"}
	r.saves(second)
	var middle uint64
	for n := range 100 {
		if version := r.saves(edit("", `{"putRule":{"tenant":"acme","id":"r","cedar":"%d%s"}}`, n, strings.Repeat("x", 20_000))).Version; n == 50 {
			middle = version
		}
	}
	must(t, r.Sync())
	for name, read := range map[string]func(*View) any{
		"a tenant's keys": func(v *View) any { keys, _ := v.Keys("acme", Page{Size: 5}); return keys },
		"a rule's past":   func(v *View) any { s := v.At(RuleThing("acme", "r"), middle); return []uint64{s.Version, s.Next} },
	} {
		var right string
		r.view(func(v *View) { right = fmt.Sprint(read(v)) })
		for failing, reads := int32(1), int32(1); failing <= reads; failing++ {
			var count atomic.Int32
			count.Store(math.MinInt32)
			keeper := open(t, errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && count.Add(1) == failing {
					return syscall.EIO
				}
				return nil
			})))
			count.Store(0)
			var got string
			if err := keeper.View(func(v *View) error { got = fmt.Sprint(read(v)); return nil }); err == nil && got != right {
				t.Errorf("when read %d fails, %s is %.200s, and not %.200s", failing, name, got, right)
			}
			reads = max(reads, count.Load())
		}
	}
}

// failingReads returns a disk whose files of some kind cannot be read, once failing is set.
func failingReads(disk vfs.FS, suffix string, failing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
			return syscall.EIO
		}
		return nil
	}))
}

// Usage is dropped if it is of no tenant, so a keeper that cannot tell must stop.
func TestAFailedReadIsNotTakenForAMissingTenant(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	r := open(t, disk)
	const count = 2000 // so that they fill blocks which a start does not read
	for n := range count {
		r.saves(putTenant(fmt.Sprintf("%064d", n)))
	}
	must(t, r.Sync())
	var failing atomic.Bool
	keeper := open(t, failingReads(disk.CrashClone(vfs.CrashCloneCfg{}), ".sst", &failing))
	for began := time.Now(); !keeper.db.Metrics().Table.InitialStatsCollectionComplete && time.Since(began) < 5*time.Second; {
		time.Sleep(time.Millisecond) // Pebble's own reads are not the ones to fail
	}
	failing.Store(true)
	defer failing.Store(false)
	if keeper.HasTenant(fmt.Appendf(nil, "%064d", count/2)) {
		t.Fatal("the tenant was not read from the disk")
	}
	select {
	case <-keeper.Failed():
	default:
		t.Error("the keeper goes on as if it had no such tenant")
	}
}

// Pebble may keep a value apart from its key, and then reads it only when it is asked for. The store does not have it do that now.
func TestAValueThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	options := &pebble.Options{FS: failingReads(vfs.NewMem(), ".blob", &failing), FormatMajorVersion: pebble.FormatValueSeparation}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 1}
	}
	db, err := pebble.Open("state", options)
	must(t, err)
	defer db.Close()
	must(t, db.Set([]byte("row"), []byte("its value"), nil))
	must(t, db.Flush())
	root, err := db.NewIter(nil)
	must(t, err)
	failing.Store(true)
	v := newView(root, new(nodev1.Head))
	defer v.close()
	if value, found := v.get([]byte("row")); found || v.err == nil {
		t.Errorf("got %q, %v, and the error %v", value, found, v.err)
	}
}
