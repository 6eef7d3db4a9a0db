package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func filled(t tester, fs vfs.FS, keys int) *rig {
	r := open(t, fs)
	r.saves(putTenant("a"))
	r.saves(importing("i", "a", 0, keys))
	return r
}

func TestADamagedSnapshotIsRefused(t *testing.T) {
	whole := filled(t, vfs.NewMem(), 3).dump()
	r := filled(t, vfs.NewMem(), 1)
	before := r.dump()
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x10
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if _, err := r.StageSnapshot(bytes.NewReader(damaged)); err == nil || r.InstallSnapshot() == nil {
				t.Fatalf("damage at byte %d of %d went unnoticed", i, len(whole))
			}
		}
	}
	if !bytes.Equal(r.dump(), before) {
		t.Error("the state changed")
	}
	must(t, r.Sync()) // another's damage is no failure of this disk
}

func TestAViewOutlivesTheInstallingOfASnapshot(t *testing.T) {
	r, other := filled(t, vfs.NewMem(), 50), filled(t, vfs.NewMem(), 2)
	must(t, r.Sync())
	before := r.dump()
	r.view(func(v *View) {
		_, err := r.StageSnapshot(bytes.NewReader(other.dump()))
		must(t, errors.Join(err, r.InstallSnapshot()))
		var still bytes.Buffer
		if must(t, v.Dump(&still)); !bytes.Equal(still.Bytes(), before) {
			t.Error("the view changed")
		}
	})
	if !bytes.Equal(r.dump(), other.dump()) {
		t.Error("rows of the old state remain")
	}
}

func TestARestoreTellsGatesOfEveryLostRange(t *testing.T) {
	r := filled(t, vfs.NewMem(), 3)
	for _, index := range []uint64{1000, 5000} {
		backup := r.dump()
		r = open(t, vfs.NewMem())
		_, err := r.Restore(bytes.NewReader(backup), func(*nodev1.Head) *nodev1.Position { return &nodev1.Position{History: index, Index: index} })
		must(t, err)
	}
	if _, _, _, err := r.Tail().Since(history, 9000); !errors.Is(err, ErrBehind) {
		t.Errorf("a gate of the old history got %v", err)
	}
	var start nodev1.Feed
	r.view(func(v *View) { v.Feed(func(m []byte) error { proto.Unmarshal(m, &start); return io.EOF }) })
	want := &nodev1.SnapshotStart{History: 5000, Version: 5000, Keys: 3, Lost: []*nodev1.VersionRange{{After: 2, Before: 1000}, {After: 1000, Before: 5000}}}
	if !proto.Equal(start.GetSnapshotStart(), want) {
		t.Errorf("got %v, want %v", &start, want)
	}
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	disk := vfs.NewCrashableMem()
	r := filled(t, disk, 1)
	head := proto.CloneOf(r.head.Load())
	head.Format++
	value, _ := proto.Marshal(head)
	must(t, errors.Join(r.db.Set(heads.row(), value, pebble.NoSync), r.Sync()))

	_, opening := Open(disk.CrashClone(vfs.CrashCloneCfg{}), "state", quiet)
	_, staging := open(t, vfs.NewMem()).StageSnapshot(bytes.NewReader(dumpOf(appendField(appendField(nil, heads.row()), value))))
	for _, err := range []error{opening, staging} {
		if err == nil || !strings.Contains(err.Error(), "knows only up to format") {
			t.Error(err)
		}
	}
}

func TestAFullDiskStopsTheStore(t *testing.T) {
	var full atomic.Bool
	r := filled(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})), 10)
	full.Store(true)
	if err := r.Sync(); err == nil || !strings.Contains(r.Failure().Error(), "the disk is full") {
		t.Fatal(err)
	}
}

func TestACorruptDiskStopsTheStoreAndReachesNobody(t *testing.T) {
	disk := vfs.NewCrashableMem()
	must(t, filled(t, disk, 5000).Sync())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	names, _ := disk.List("state")
	var table []byte // the largest, which has the keys
	for _, name := range names {
		if data, _ := disk.UnsafeGetFileDataBuffer("state/" + name); len(data) > len(table) {
			table = data
		}
	}
	table[len(table)/2] ^= 1

	r := open(t, disk)
	var dump bytes.Buffer
	if r.WriteSnapshot(&dump) == nil || ReadDump(&dump, func(_, _ []byte) error { return nil }) == nil {
		t.Error("a keeper was sent a snapshot that looks whole")
	}
	var last nodev1.Feed
	err := r.View(func(v *View) error { return v.Feed(func(m []byte) error { return proto.Unmarshal(m, &last) }) })
	if err == nil || last.GetSnapshotEnd() != nil {
		t.Error("a gate was sent a snapshot that looks whole")
	}
	if err := r.Failure(); !strings.Contains(err.Error(), "the disk is corrupt") {
		t.Error(err)
	}
}

// dumpOf frames rows correctly, so that the fuzzer gets past the checksum.
func dumpOf(rows []byte) []byte {
	sum := crc32.Checksum(rows, castagnoli)
	header := func(size int) []byte {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(size)), sum)
	}
	return slices.Concat([]byte(magic), header(len(rows)), rows, header(0))
}

func FuzzSnapshot(f *testing.F) {
	seed := filled(f, vfs.NewMem(), 2)
	seed.saves(sessionBatch(session(1, 1, epoch), nil))
	whole := seed.dump()
	f.Add(whole)
	f.Add(whole[len(magic)+frameHeader : len(whole)-frameHeader])
	f.Fuzz(func(t *testing.T, data []byte) {
		r := open(t, vfs.NewMem())
		for _, dump := range [][]byte{data, dumpOf(data)} {
			if _, err := r.StageSnapshot(bytes.NewReader(dump)); err == nil && r.InstallSnapshot() == nil {
				r.View(func(v *View) error {
					v.Excerpt(id(1), id(-1))
					v.Keys("", Page{Size: 9})
					return v.Feed(func([]byte) error { return nil })
				})
			}
		}
	})
}

// A reader takes no row that is larger than a frame, so no edit of many limits may make one.
func TestEditsOfManyLimitsLeaveAStateThatCanBeCopied(t *testing.T) {
	t.Parallel()
	const limits = 7000
	r := open(t, vfs.NewMem())
	for n := range 5 {
		e := r.entry(nil)
		e.Member, e.Incarnation = fmt.Sprint(n, "/keeper"), uint64(1<<50+n) // as after a restore
		r.apply(e)
	}
	for n := range limits / 250 {
		r.saves(putTenant(fmt.Sprint(n)))
	}
	for i, edited := range []int{limits, limits, limits / 2, limits / 2, limits / 2, limits / 2, limits / 2} {
		e := new(nodev1.Edit)
		for n := range edited {
			l := &tollgatev1.Limit{Tenant: fmt.Sprint(n / 250), Name: fmt.Sprint(n), Limit: uint64(10_000 + i), WindowSeconds: 1}
			e.Changes = append(e.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
		}
		r.saves(&nodev1.Command{Kind: &nodev1.Command_Edit{Edit: e}})
	}
	r.view(func(v *View) {
		for _, row := range v.under(bookRows.row()) {
			if len(row) > maxFrame/16 {
				t.Errorf("a row has %d bytes", len(row))
			}
		}
	})
	other := open(t, vfs.NewMem())
	_, err := other.StageSnapshot(bytes.NewReader(r.dump()))
	must(t, errors.Join(err, other.InstallSnapshot()))
	for n := range limits / 250 {
		if accounts := other.accounts(fmt.Sprint(n)); len(accounts) != 250 || accounts[fmt.Sprint(250*n)].Limit <= 10_000 {
			t.Fatalf("tenant %d has %d limits in the copy, or an old one", n, len(accounts))
		}
	}
}
