package diskcopy

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

const history = 7

var quiet = slog.New(slog.DiscardHandler)

// A rig plays a keeper and a running gate. Entry n of its feed has index and version n.
type rig struct {
	*testing.T
	rand *rand.Rand
	dir  string
	copy *Copy
	live *policy.Policy
	stop func()

	mu             sync.Mutex
	feed           []*nodev1.Feed
	keys, sessions uint64 // ids so far; session n belongs to key 0
	profiles       uint32
}

func inVirtualTime(t *testing.T, seed uint64, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, rand: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir()}
		r.start(func() *Contents {
			return &Contents{Start: &nodev1.SnapshotStart{History: history}, Policy: policy.New(policy.Sizes{})}
		})
		defer func() { r.stop() }()
		test(r)
	})
}

func (r *rig) start(contents func() *Contents) {
	r.copy = New(r.dir, r.outline, quiet)
	c := contents()
	r.live = c.Policy
	r.copy.Track(c)
	for _, m := range r.feed[c.Index:] {
		r.apply(m)
	}
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { r.copy.Run(ctx) })
	r.stop = func() { cancel(); running.Wait() }
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func id(n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 8), n) }

// grow makes up an entry, and applies it.
func (r *rig) grow() {
	n := uint64(len(r.feed) + 1)
	u := &nodev1.Update{Version: n}
	m := &nodev1.Feed{Time: 1000 + int64(n), Kind: &nodev1.Feed_Update{Update: u}}
	switch choice := r.rand.IntN(10); {
	case n == 1 || choice == 0:
		r.profiles++
		tenant := fmt.Sprint("t", r.rand.IntN(5))
		u.Changes = []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: tenant, AllowByDefault: r.rand.IntN(3) > 0}}}}
		u.Profiles = []*nodev1.Profile{{Number: r.profiles, Tenant: tenant}}
		u.Keys = &nodev1.Keys{Ids: id(r.rand.Uint64N(r.keys + 1)), Profiles: []uint32{r.profiles}, Expiries: []uint32{0}}
		for range 50 {
			u.Keys.Ids, u.Keys.Profiles, u.Keys.Expiries = append(u.Keys.Ids, id(r.keys)...), append(u.Keys.Profiles, r.profiles), append(u.Keys.Expiries, 0)
			r.keys++
		}
	case choice == 1:
		u.Revoked = id(1 + r.rand.Uint64N(r.keys))
	case choice == 2:
		m.Book = &nodev1.BookUpdate{Accounts: []*nodev1.BookAccount{{Id: uint32(n), Created: n, Period: 1, Steps: []*nodev1.BookStep{{}}}}}
	case choice < 6:
		u.Ended = id(r.sessions + 2 - r.rand.Uint64N(min(r.sessions+2, 40))) // which may not have started yet
	default:
		u.Started = new(nodev1.Sessions)
		for range 10 {
			u.Started.Ids, u.Started.Keys, u.Started.Expiries = append(u.Started.Ids, id(r.sessions)...), append(u.Started.Keys, id(0)...), append(u.Started.Expiries, 1<<50)
			r.sessions++
		}
	}
	r.mu.Lock()
	r.feed = append(r.feed, m)
	r.mu.Unlock()
	r.apply(m)
}

func (r *rig) apply(m *nodev1.Feed) {
	r.must(r.live.Apply(m.GetUpdate()))
	r.copy.Append(m)
}

func (r *rig) run(entries int, every time.Duration) {
	for range entries {
		r.grow()
		time.Sleep(every)
	}
	synctest.Wait()
}

func (r *rig) outline(context.Context, uint64, uint64) (marshalled [][]byte, err error) {
	time.Sleep(3 * time.Millisecond)
	r.mu.Lock()
	defer r.mu.Unlock()
	n := uint64(len(r.feed))
	outline, all := []*nodev1.Feed{{Time: 1000 + int64(n), Kind: &nodev1.Feed_SnapshotStart{SnapshotStart: &nodev1.SnapshotStart{History: history, Version: n}}}}, &nodev1.Update{Version: n}
	for _, m := range r.feed {
		all.Changes, all.Profiles = append(all.Changes, m.GetUpdate().Changes...), append(all.Profiles, m.GetUpdate().Profiles...)
		if m.Book != nil {
			outline = append(outline, &nodev1.Feed{Book: m.Book})
		}
	}
	for _, m := range append(outline, &nodev1.Feed{Kind: &nodev1.Feed_Update{Update: all}}, &nodev1.Feed{Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}}) {
		data, err := proto.Marshal(m)
		r.must(err)
		marshalled = append(marshalled, data)
	}
	return marshalled, nil
}

// crashed returns the folder as a crash would leave it now.
func (r *rig) crashed() string {
	synctest.Wait()
	dir := filepath.Join(r.TempDir(), "copy")
	r.must(os.CopyFS(dir, os.DirFS(r.dir)))
	return dir
}

// load reads a folder. If it holds a copy, that must answer as the feed says up to the copy's index.
func (r *rig) load(dir string) *Contents {
	r.Helper()
	c := New(dir, nil, quiet)
	defer func() { c.folder.Swap(nil).Close() }()
	got := c.Load(r.Context())
	if got == nil {
		return nil
	}
	want := policy.New(policy.Sizes{})
	defer want.Close()
	for _, m := range r.feed[:got.Index] {
		if r.must(want.Load(m.GetUpdate())); m.Book != nil && got.Book.Account(m.Book.Accounts[0].Id) == nil {
			r.Fatalf("the copy at %d lacks account %d", got.Index, m.Book.Accounts[0].Id)
		}
	}
	if got.Start.Version != got.Index || got.Time != 1000+int64(got.Index) || got.Book.Latest() > got.Index {
		r.Fatalf("the copy at %d has version %d, time %d and an account of entry %d", got.Index, got.Start.Version, got.Time, got.Book.Latest())
	}
	compare := func(key uint64, session *policy.SessionID) {
		var a, b policy.Verdict
		call := &policy.Call{Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1")}
		got.Policy.DecideAs(policy.KeyID(id(key)), session, call, 1e18, &a)
		want.DecideAs(policy.KeyID(id(key)), session, call, 1e18, &b)
		if a.Reason != b.Reason || a.Tenant != b.Tenant {
			r.Fatalf("at %d, key %d with session %v gets %v of %q, want %v of %q", got.Index, key, session, a.Reason, a.Tenant, b.Reason, b.Tenant)
		}
	}
	for key := range r.keys + 1 {
		compare(key, nil)
	}
	for session := range r.sessions + 1 {
		compare(0, new(policy.SessionID(id(session))))
	}
	return got
}

func (r *rig) askForCheckpoint() {
	time.Sleep(leastGap)
	signal(r.copy.journal.Load().long)
}

func TestACrashAtAnyMomentLeavesACopyOfOneVersion(t *testing.T) {
	for seed := range uint64(3) {
		inVirtualTime(t, seed, func(r *rig) {
			r.run(1200, 5*time.Millisecond)
			midway := 0
			for round := range 3 {
				r.askForCheckpoint()
				for range 8 {
					r.run(20, 100*time.Microsecond) // the tables change and grow while their rows are saved
					dir := r.crashed()
					if _, err := os.Stat(filepath.Join(dir, unfinishedFile)); err == nil {
						midway++
					}
					if r.load(dir) == nil {
						r.Fatalf("in round %d, a crash left no copy", round)
					}
				}
				r.run(50, 20*time.Millisecond)
				dir := r.crashed()
				r.stop()
				r.dir = dir
				r.start(func() *Contents { return r.load(dir) })
			}
			if midway == 0 {
				r.Error("no crash came during a checkpoint, so this test proves little")
			}
			r.run(30, time.Millisecond)
			if r.stop(); r.load(r.dir).Index != uint64(len(r.feed)) {
				r.Error("a clean stop lost the end of the journal")
			}
			if files, _ := os.ReadDir(r.dir); len(files) > 3 {
				r.Errorf("old files are left: %v", files)
			}
		})
	}
}

func TestDamageNeverYieldsAWrongPolicy(t *testing.T) {
	inVirtualTime(t, 1, func(r *rig) {
		r.run(1200, time.Millisecond)
		r.askForCheckpoint()
		r.run(200, 100*time.Microsecond)
		r.run(100, 10*time.Millisecond)
		for trial := range 40 {
			dir := r.crashed()
			files, _ := filepath.Glob(filepath.Join(dir, "*"))
			path := files[trial%len(files)]
			data, err := os.ReadFile(path)
			r.must(err)
			switch at := r.rand.IntN(len(data)); trial / len(files) % 4 {
			case 0:
				data[at] ^= 1 << r.rand.IntN(8)
			case 1:
				data = data[:at]
			case 2:
				data = slices.Delete(data, at, min(at+512, len(data)))
			case 3:
				data = nil
			}
			r.must(os.WriteFile(path, data, 0o600))
			got := r.load(dir)
			if left, _ := os.ReadDir(dir); got == nil && len(left) > 0 {
				r.Errorf("a damaged copy was not deleted: %v", left)
			}
			if got != nil && (filepath.Base(path) == checkpointFile || data == nil) {
				r.Errorf("in trial %d, the damage to %s went unnoticed", trial, path)
			}
		}
	})
}

func TestTheCopyComesBackWithItsDisk(t *testing.T) {
	inVirtualTime(t, 1, func(r *rig) {
		r.run(100, 10*time.Millisecond)
		r.must(os.RemoveAll(r.dir))
		r.must(os.WriteFile(r.dir, nil, 0o600))
		r.askForCheckpoint()
		if r.run(100, time.Second); r.copy.Current() || len(r.copy.journal.Load().pending) > 0 {
			r.Error("with no folder, the copy still counts as current, or the journal fills the memory")
		}
		r.must(os.Remove(r.dir))
		if r.run(100, time.Second); !r.copy.Current() || r.load(r.crashed()).Index != uint64(len(r.feed)) {
			r.Error("the copy did not come back")
		}
	})
}

func TestTwoGatesDoNotShareAFolder(t *testing.T) {
	inVirtualTime(t, 1, func(r *rig) {
		r.run(100, 10*time.Millisecond)
		if r.load(r.dir) != nil || r.load(r.crashed()) == nil {
			r.Error("a second gate read or harmed the copy of one that is running")
		}
	})
}

func TestACopyKeepsTheVersionsThatARecoverySkipped(t *testing.T) {
	inVirtualTime(t, 1, func(r *rig) {
		r.run(5, time.Second)
		chapter := &nodev1.Chapter{Id: 7, After: 5, Lost: &nodev1.VersionRange{After: 5, Before: 6}, Gaps: []*nodev1.VersionRange{{After: 2, Before: 3}}}
		r.mu.Lock()
		r.feed = append(r.feed, &nodev1.Feed{Time: 1006, Chapter: chapter, Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: 6}}})
		r.mu.Unlock()
		r.apply(r.feed[5])
		r.stop()
		if c := r.load(r.crashed()); c == nil || len(c.Start.Lost) != 2 {
			t.Errorf("the copy is %v", c)
		}
	})
}
