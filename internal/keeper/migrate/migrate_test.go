package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/migrate/fields"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/lab/saved"
)

// Package saved runs whole clusters on what this one converts.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func keeperAt(data string) config.Keeper {
	return config.Keeper{Name: "a/keeper", Data: data, Keepers: []config.Peer{{Name: "a/keeper", Address: "127.0.0.1:1"}}}
}

func unpack(t *testing.T, name string) (cfg config.Keeper, backup []byte) {
	c, err := saved.Unpack(name, t.TempDir())
	must(t, err)
	backup, err = os.ReadFile(c.Backup())
	must(t, err)
	return keeperAt(c.Data("us-east/keeper-0")), backup
}

// restore opens what a backup is restored as.
func restore(t *testing.T, backup []byte) *store.Store {
	cfg := keeperAt(t.TempDir())
	_, err := Restore(cfg, bytes.NewReader(backup), keeper.Founding{})
	must(t, err)
	s, err := store.Open(vfs.Default, filepath.Join(cfg.Data, keeper.StateDir), slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func rowsOf(backup []byte) store.Rows {
	return func(visit func(key, value []byte) error) error { return store.ReadDump(bytes.NewReader(backup), visit) }
}

// The build that wrote format 4 made this backup, with some calls on the first tenant's limits.
func TestABackupOfFormat4GetsAnAccountForEachLimit(t *testing.T) {
	backup, err := os.ReadFile("testdata/format-4.backup")
	must(t, err)
	s := restore(t, backup)
	var got []string
	must(t, s.View(func(v *store.View) error {
		for _, a := range append(v.BookedLimits("acme"), v.BookedLimits("bolt")...) {
			got = append(got, fmt.Sprintf("%d: %s %d/%ds", a.Account, a.Name, a.GetLimit(), a.WindowSeconds))
		}
		return nil
	}))
	if want := []string{"1: api 100/1s", "2: daily 5000/86400s", "3: api 20/60s"}; !slices.Equal(got, want) {
		t.Errorf("the accounts are %q, and should be %q", got, want)
	}
	var dump bytes.Buffer
	must(t, s.WriteSnapshot(&dump))
	must(t, rowsOf(dump.Bytes())(func(key, _ []byte) error {
		if key[0] == oldLedger {
			t.Errorf("the old ledger's row %q is still there", key)
		}
		return nil
	}))
}

func TestAnEarlyStateGetsAKeyIndexAndTheWeightsOfItsRules(t *testing.T) {
	for name, keys := range map[string]int{"4": 1, "5": 2} {
		_, backup := unpack(t, name)
		s := restore(t, backup)
		must(t, s.View(func(v *store.View) error {
			if own, all := v.Rule("large", "no-deletes").Weight, v.Rule("", "no-traces").Weight; own == 0 || s.RuleWeight() != uint64(own+all) {
				t.Errorf("format %s: the rules weigh %d and %d, and %d in all", name, own, all, s.RuleWeight())
			}
			for tenant, want := range map[string]int{"large": 2, "small": 2, "full": 1, "idle": keys} {
				if found, _ := v.Keys(tenant, store.Page{Size: 10}); len(found) != want {
					t.Errorf("format %s: the keys of %s are %v", name, tenant, found)
				}
			}
			return nil
		}))
	}
}

// Format 3 dealt floors that are no longer derived, so its spent units would be back in the reserve.
func TestFormat3IsReadOnlyByARestore(t *testing.T) {
	_, backup := unpack(t, "4")
	head, err := readHead(rowsOf(backup))
	must(t, err)
	head.Format = 3
	var older bytes.Buffer
	must(t, store.WriteDump(&older, func(visit func(key, value []byte) error) error {
		return rowsOf(backup)(func(key, value []byte) error {
			if key[0] == heads {
				value, _ = proto.Marshal(head)
			}
			return visit(key, value)
		})
	}))
	if _, err := Backup(keeperAt(t.TempDir()), bytes.NewReader(older.Bytes())); !strings.Contains(fmt.Sprint(err), "tollgate restore") {
		t.Errorf("a migration says %v", err)
	}
	s := restore(t, older.Bytes())
	if _, err := s.StageSnapshot(&older); !errors.Is(err, store.ErrTooOld) || !s.HasTenant([]byte("large")) {
		t.Errorf("as a snapshot it gets %v", err)
	}
}

func TestABadBackupLeavesOnlyTheMarkOfAnUnfinishedRestore(t *testing.T) {
	_, old := unpack(t, "7")
	current := new(bytes.Buffer)
	must(t, restore(t, old).WriteSnapshot(current))
	for want, backup := range map[string][]byte{"cut short": old[:len(old)-1], "not a copy": []byte("some file that is no backup"), "needs no migration": current.Bytes()} {
		cfg := keeperAt(t.TempDir())
		_, err := Backup(cfg, bytes.NewReader(backup))
		left, _ := filepath.Glob(filepath.Join(cfg.Data, "*"))
		within, _ := filepath.Glob(filepath.Join(cfg.Data, "*", "*"))
		if left = append(left, within...); !strings.Contains(fmt.Sprint(err), want) || !slices.Equal(left, []string{filepath.Join(cfg.Data, keeper.ScratchDir)}) {
			t.Errorf("want %q, and got %v and the files %v", want, err, left)
		}
	}
}

// A watchedReader calls a function before each read, at which the process might be killed.
type watchedReader struct {
	io.Reader
	watch func()
}

func (r watchedReader) Read(p []byte) (int, error) { r.watch(); return r.Reader.Read(p) }

func TestAKeeperDoesNotStartFromARestoresFirstReadUntilItSucceeds(t *testing.T) {
	for _, format := range []string{"7", "9"} {
		_, backup := unpack(t, format)
		cfg := keeperAt(t.TempDir())
		wantMarked := func() {
			if _, err := os.Stat(filepath.Join(cfg.Data, keeper.ScratchDir)); err != nil {
				t.Fatalf("format %s: a keeper would take its disk for empty", format)
			}
		}
		if _, err := Restore(cfg, watchedReader{bytes.NewReader(backup[:len(backup)*3/4]), wantMarked}, keeper.Founding{}); err == nil {
			t.Fatal("a part of a backup was restored")
		}
		wantMarked()
		_, err := Restore(cfg, watchedReader{bytes.NewReader(backup), wantMarked}, keeper.Founding{})
		must(t, err)
		if _, err := Restore(cfg, bytes.NewReader(backup), keeper.Founding{}); err == nil {
			t.Error("a backup was restored over a keeper's data")
		}
		if _, err := os.Stat(filepath.Join(cfg.Data, keeper.ScratchDir)); err == nil {
			t.Errorf("format %s: a whole state is marked as unfinished", format)
		}
	}
}

func TestAMigrationThatWasKilledGetsItsOldDataBack(t *testing.T) {
	cfg, _ := unpack(t, "7")
	must(t, moveAside(cfg))
	if _, err := Disk(cfg, false); err == nil || errors.Is(err, ErrNothingToMigrate) {
		t.Errorf("with its data set aside: %v", err)
	}
	must(t, os.Mkdir(filepath.Join(cfg.Data, keeper.ScratchDir), 0o700))
	m, err := Disk(cfg, false)
	must(t, err)
	if _, err := Disk(cfg, false); m.Version == 0 || !errors.Is(err, ErrNothingToMigrate) {
		t.Errorf("it migrated %+v, and a further run says %v", m, err)
	}
	for _, kept := range []string{keeper.LogDir, keeper.StateDir} {
		_, err := os.Stat(filepath.Join(cfg.Data, OldDataDir, kept))
		must(t, err)
	}
}

func TestAMigrationInPlaceCanBeKilledAfterAnyStep(t *testing.T) {
	var want map[string]string
	for steps := range 5 {
		cfg, _ := unpack(t, "10")
		in := func(names ...string) string { return filepath.Join(cfg.Data, filepath.Join(names...)) }
		old := rowsIn(t, in(keeper.StateDir))
		for _, step := range []func() error{
			func() error { return os.MkdirAll(in(keeper.ScratchDir, "half"), 0o700) },
			func() error {
				return errors.Join(os.Mkdir(in(OldDataDir), 0o700), os.Rename(in(keeper.LogDir), in(OldDataDir, keeper.LogDir)))
			},
			func() error { return os.Rename(in(keeper.StateDir), in(OldDataDir, keeper.StateDir)) },
			func() error { return os.MkdirAll(in(keeper.LogDir, "half"), 0o700) },
		}[:steps] {
			must(t, step())
		}
		m, err := Disk(cfg, false)
		must(t, err)
		got := rowsIn(t, in(keeper.StateDir))
		if want == nil {
			want = got
		}
		if !m.InPlace || !maps.Equal(got, want) || !maps.Equal(rowsIn(t, in(OldDataDir, keeper.StateDir)), old) {
			t.Errorf("after %d steps, the new state or the old one is not as it should be", steps)
		}
		for folder, isEmptied := range map[string]bool{in(keeper.LogDir): true, in(OldDataDir, keeper.LogDir): false} {
			log, err := replog.ReadStopped(folder)
			if must(t, err); log.Committed() == 0 || isEmptied != (len(log.PayloadsAfter(0)) == 0) {
				t.Errorf("after %d steps, %s has %d payloads, and has committed %d", steps, folder, len(log.PayloadsAfter(0)), log.Committed())
			}
		}
	}
}

func rowsIn(t *testing.T, dir string) map[string]string {
	state, err := store.OpenStopped(vfs.Default, dir)
	must(t, err)
	rows := map[string]string{}
	must(t, errors.Join(state.Rows(func(key, value []byte) error { rows[string(key)] = string(value); return nil }), state.Close()))
	return rows
}

func TestWhatAnEarlierMigrationLeftIsNeverReplaced(t *testing.T) {
	cfg, _ := unpack(t, "10")
	must(t, os.MkdirAll(filepath.Join(cfg.Data, OldDataDir, keeper.LogDir), 0o700))
	for range 2 {
		if _, err := Disk(cfg, false); !strings.Contains(fmt.Sprint(err), "an earlier migration left") || !exists(cfg, keeper.LogDir) {
			t.Errorf("it says %v", err)
		}
	}
}

// An earlier state with no shares stands for a keeper that went down before the gates started, and has missed no edit.
func TestAKeeperDoesNotFollowOneThatMissedWhatWasSpent(t *testing.T) {
	current, _ := unpack(t, "7")
	state, head, err := openOld(current)
	must(t, err)
	head.Position.Index--
	var stale bytes.Buffer
	must(t, store.WriteDump(&stale, func(visit func(key, value []byte) error) error {
		return state.Rows(func(key, value []byte) error {
			if key[0] == ledgerRows && fields.Message(value).Get(22) != nil { // a share
				return nil
			}
			if key[0] == heads {
				value, _ = proto.Marshal(head)
			}
			return visit(key, value)
		})
	}))
	must(t, state.Close())
	m, err := Backup(keeperAt(t.TempDir()), &stale)
	if must(t, err); m.ClosedWindows == 0 && SetAside(current, m.Mark) == nil {
		t.Error("the windows open whole, and the keeper that knew what they had spent has been set aside")
	}
}

func TestAKeeperFollowsOnlyAMarkThatCoversWhatItKnows(t *testing.T) {
	own := Mark{5120, 9007, "3fa85f64c1d2"}
	for text, want := range map[string]string{
		own.String():             "<nil>",
		"5120-9000-3fa85f64c1d2": "<nil>", // it stopped a moment earlier
		"5120-9500-000000000000": "<nil>",
		"5120-9000-000000000000": "ran for longer",
		"5119-9500-3fa85f64c1d2": "only 5119",
		"5120":                   "the whole version",
		"5120-9007-3fa8":         "not a version",
		"0x10":                   "not a version",
	} {
		migrated, err := ParseMark(text)
		if err == nil {
			err = own.refuseToFollow(migrated)
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, and not %q", text, err, want)
		}
	}
}

func TestNoOldRowOrFieldIsLeft(t *testing.T) {
	for _, c := range saved.Cases {
		cfg, _ := unpack(t, c.Name)
		_, err := Disk(cfg, c.GatesRan())
		must(t, err)
		booked := 0
		for key, value := range rowsIn(t, filepath.Join(cfg.Data, keeper.StateDir)) {
			switch key[0] {
			case oldLedger, ledgerRows:
				t.Errorf("format %s: the row %q is still there", c.Name, key)
			case bookRows:
				booked++
			case plans:
				row := new(nodev1.PlanRow)
				must(t, errors.Join(proto.Unmarshal([]byte(value), row), known.Check(row)))
			}
		}
		if booked < 8 {
			t.Errorf("format %s: the book has %d rows", c.Name, booked)
		}
	}
}

func TestRegionsHomesAndPlansAreInTheBook(t *testing.T) {
	cfg, _ := unpack(t, "10")
	_, err := Disk(cfg, false)
	must(t, err)
	rows, l := rowsIn(t, filepath.Join(cfg.Data, keeper.StateDir)), book.NewLedger()
	var weights map[string]uint32
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if u := new(nodev1.BookUpdate); key[0] == bookRows {
			must(t, proto.Unmarshal([]byte(rows[key]), u))
			if l.Load(u); u.Head != nil {
				weights = u.Head.Weights
			}
		}
	}
	b := l.Book()
	if weights["ap-east"] != 2 || !b.IsRetiring("former") || b.IsRetiring("ap-east") || rows[string(regionRows)+"former"] == "" {
		t.Errorf("the weights are %v, or the wrong regions are retired", weights)
	}
	idOf := func(limit *tollgatev1.Limit) uint32 {
		return uint32(binary.BigEndian.Uint64([]byte(rows[string(accountNames)+accountName(limit)])))
	}
	homed, planned := idOf(&tollgatev1.Limit{Tenant: "homed", Name: "daily", WindowSeconds: 86400}), idOf(&tollgatev1.Limit{Tenant: "moved", Name: "monthly", CalendarMonth: true})
	if home := b.Statement(homed, book.Window{}).Home; home != "eu-west" || l.Follows(homed) != 0 || l.Follows(planned) == 0 {
		t.Errorf("the home is %q, and the slots are %d and %d", home, l.Follows(homed), l.Follows(planned))
	}
}

func TestAGatesConversionCanBeKilledBeforeItsLastStep(t *testing.T) {
	c, err := saved.Unpack("10", t.TempDir())
	must(t, err)
	data := c.Data("us-east/gate-0")
	convert := func() []byte {
		must(t, Gate(data))
		file, err := os.ReadFile(filepath.Join(data, banklink.CarriedFile))
		must(t, err)
		return file
	}
	first := convert()
	must(t, os.Rename(filepath.Join(data, OldDataDir, subjectsFile), filepath.Join(data, subjectsFile)))
	for range 2 {
		if !bytes.Equal(convert(), first) {
			t.Error("a later start has changed the counts")
		}
	}
}
