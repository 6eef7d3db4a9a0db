package saved

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
	"github.com/tollgate/tollgate/lab/wan"
)

// elsewhere is a region that has no saved folders, for a cluster that is made from a backup.
const elsewhere = "elsewhere"

// each runs a test in virtual time for each saved cluster that it applies to.
func each(t *testing.T, applies func(Case) bool, test func(*testing.T, Case)) {
	for _, c := range Cases {
		if applies(c) {
			t.Run("format_"+c.Name, func(t *testing.T) {
				if run := func(t *testing.T) { test(t, c) }; !virtual.Runs(t, run) {
					run(t)
				}
			})
		}
	}
}

func all(Case) bool { return true }

func TestDisksOpenWhole(t *testing.T) {
	each(t, all, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, wan.Regions[:]...)
		w.wantRefusedAndUntouched()
		w.migrate(c)
		w.start()
		w.wantNewestFormat()
		w.wantTheSameAnswers()
		if c.Format >= 6 {
			w.wantTheSameUsage()
		}
		w.wantTheSameDecisions()
		w.wantTheSameCallers(c)
		if c.Format >= 10 {
			w.wantTheAmountsLeft(c, w.Amounts)
		} else {
			w.wantWhatWasLeft(c)
			w.wantWhatWasLeftOfLaterKinds(c)
		}
		w.wantLaterLimitsToOpen(c)
	})
}

// migrate does as docs/upgrades.md says.
func (w *world) migrate(c Case) {
	forfeit := c.GatesRan()
	if forfeit {
		if _, err := migrate.Disk(w.keepers[0], false); !errors.Is(err, migrate.ErrGatesRan) {
			w.Fatalf("a migration that would forfeit every open window says %v", err)
		}
	}
	m, err := migrate.Disk(w.keepers[0], forfeit)
	w.must(err)
	if c.Format > 4 && (m.ClosedWindows > 0) != (c.Opening == closed) {
		w.Errorf("the operator is told that %d windows stay closed", m.ClosedWindows)
	}
	for _, k := range w.keepers[1:] {
		if c.IsEarly() {
			err = migrate.SetAside(k, m.Mark)
		} else {
			_, err = migrate.Disk(k, forfeit)
		}
		w.must(err)
	}
	if _, err := migrate.Disk(w.keepers[0], false); !errors.Is(err, migrate.ErrNothingToMigrate) {
		w.Fatalf("a second migration says %v", err)
	}
}

// Only the release that wrote a log can apply the end of it. The cases "8-recovered" and "9-recovered" go on from there.
func TestKeepersThatWereKilledAreLeftForTheirOwnRelease(t *testing.T) {
	for _, name := range []string{"8-keepers-first", "9-keepers-first"} {
		c, err := Unpack(name, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		for _, region := range wan.Regions {
			data := c.Data(region + "/keeper-0")
			_, err := migrate.Disk(config.Keeper{Data: data}, false)
			left, _ := os.ReadDir(data)
			if !errors.Is(err, migrate.ErrNotStopped) || len(left) != 3 {
				t.Errorf("%s of %s says %v, and then holds %v", region, name, err, left)
			}
		}
	}
}

// In format 8 a gate's later start answered for an earlier one. This release has no such rule, and the gates' folders do not show those starts' ends.
func TestABillComesThoughOnlyTheKeepersOfFormat8WereRecovered(t *testing.T) {
	if knownbug.Shows(t, "format-8-gates-awaited", "it awaits the counts of") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := Case{"8-keepers-recovered", 8, closed}
		w := newWorld(t, c.Name, wan.Regions[:]...)
		w.migrate(c)
		w.start()
		w.wantTheSameUsage()
	})
}

func TestABackupIsMigrated(t *testing.T) {
	each(t, func(c Case) bool { return !c.GatesRan() && c.Opening != partly }, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, elsewhere)
		_, err := migrate.Backup(w.keepers[0], w.openBackup())
		w.must(err)
		w.start()
		time.Sleep(firstDealWaits)
		w.wantNewestFormat()
		w.wantTheSameAnswers()
		w.wantTheSameDecisions()
		w.wantTheSameCallers(c)
		switch {
		case c.Format == 4: // its backup was taken before the keepers gave back what they held
			w.wantTheReservesOfFormat4()
		case c.Format >= 10:
			noSubjects := slices.DeleteFunc(w.Amounts, func(a Amount) bool { return a.Per != "" })
			w.wantTheAmountsLeft(c, noSubjects)
		default:
			w.wantWhatWasLeft(c)
		}
	})
}

func TestABackupIsRestoredWithEveryOpenWindowClosed(t *testing.T) {
	each(t, all, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, elsewhere)
		_, err := migrate.Restore(w.keepers[0], w.openBackup(), keeper.Founding{})
		w.must(err)
		w.start()
		w.wantNewestFormat()
		w.wantTheSameAnswers()
		w.wantTheSameDecisions()
		w.wantTheSameCallers(c)
		w.addTenant("later", 20)
		if allowed := w.drain("medium", "idle", "later"); len(allowed) > 0 {
			t.Errorf("the old cluster may have gone on after its backup, but this one allowed %v", allowed)
		}
	})
}

// The old cluster may have gone on for all that time. Compare the next test.
func TestARestoreClosesAWindowThatBeganAfterItsBackup(t *testing.T) {
	each(t, func(c Case) bool { return c.Name == "4" || c.Name == "7" }, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, elsewhere)
		time.Sleep(24 * time.Hour)
		_, err := migrate.Restore(w.keepers[0], w.openBackup(), keeper.Founding{})
		w.must(err)
		w.start()
		if allowed := w.drain("medium", "idle"); len(allowed) > 0 {
			t.Errorf("the next day allowed %v", allowed)
		}
	})
}

func TestAWindowThatBeganDuringTheStopIsWhole(t *testing.T) {
	each(t, all, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, elsewhere)
		time.Sleep(24 * time.Hour)
		_, err := migrate.Backup(w.keepers[0], w.openBackup())
		w.must(err)
		w.start()
		time.Sleep(firstDealWaits)
		w.apply(`{"putLimit":{"tenant":"deleted","name":"daily","limit":100,"windowSeconds":86400}}`)
		want := map[string]uint64{"medium": 1000, "full": 50, "deleted": 100}
		if allowed := w.drain("medium", "full", "deleted"); !maps.Equal(allowed, want) {
			t.Errorf("the next day allowed %v, and not %v", allowed, want)
		}
	})
}

// What is carried across must not outlive the history that it began, or each restore would open the windows again.
func TestARestoreAfterAMigrationClosesWindowsAsUsual(t *testing.T) {
	each(t, func(c Case) bool { return c.Name == "7" }, func(t *testing.T, c Case) {
		w := newWorld(t, c.Name, elsewhere)
		_, err := migrate.Backup(w.keepers[0], w.openBackup())
		w.must(err)
		backup := w.dumpOf(w.keepers[0].Data)
		w.must(os.RemoveAll(w.keepers[0].Data))
		_, err = migrate.Restore(w.keepers[0], backup, keeper.Founding{})
		w.must(err)
		w.start()
		w.addTenant("later", 20)
		if allowed := w.drain("medium", "later"); len(allowed) > 0 {
			t.Errorf("it allowed %v", allowed)
		}
	})
}

func (w *world) dumpOf(data string) *bytes.Buffer {
	state, err := store.OpenStopped(vfs.Default, filepath.Join(data, keeper.StateDir))
	w.must(err)
	dump := new(bytes.Buffer)
	w.must(errors.Join(store.WriteDump(dump, state.Rows), state.Close()))
	return dump
}

func (w *world) openBackup() *os.File {
	f, err := os.Open(w.Backup())
	w.must(err)
	w.Cleanup(func() { f.Close() })
	return f
}

func (w *world) wantRefusedAndUntouched() {
	cfg := w.keepers[0]
	contents := func() map[string][sha256.Size]byte {
		sums := map[string][sha256.Size]byte{}
		w.must(filepath.WalkDir(cfg.Data, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // a folder has none
			sums[path] = sha256.Sum256(content)
			return err
		}))
		return sums
	}
	before := contents()
	if err := keeper.Run(w.Context(), cfg, quiet, nil); !strings.Contains(fmt.Sprint(err), "`tollgate migrate --help`") {
		w.Fatalf("a keeper that meets the disk says %v", err)
	}
	if !maps.Equal(before, contents()) {
		w.Error("a keeper has changed the disk that it refused")
	}
}

func (w *world) wantNewestFormat() {
	var status struct{ Format int }
	if w.must(w.call(root, "Status", `{}`, &status)); status.Format != release.Format {
		w.Errorf("the cluster is in format %d", status.Format)
	}
}

// wantTheSameAnswers asks, with a token that the old build made, all that it was asked. A file is named METHOD.json or METHOD.TENANT.json.
func (w *world) wantTheSameAnswers() {
	files, err := filepath.Glob(filepath.Join(w.Dir, "answers", "*.json"))
	if w.must(err); len(files) < 15 {
		w.Fatalf("only %d answers were saved", len(files))
	}
	for _, file := range files {
		method, tenant, ofTenant := strings.Cut(strings.TrimSuffix(filepath.Base(file), ".json"), ".")
		request := `{}`
		if ofTenant {
			request = fmt.Sprintf(`{"tenant":%q}`, tenant)
		}
		var then, now map[string]any
		w.readJSON(file, &then)
		w.eventually(func() error { return w.call(w.Token, method, request, &now) })
		delete(then, "version")
		if then["nextPageToken"] != nil {
			w.Fatalf("%s has only a part", file)
		}
		if records, _ := now["records"].([]any); method == "ListAudit" { // newest first, and the trail has gone on
			now["records"] = records[max(len(records)-len(then["records"].([]any)), 0):]
		}
		if hasUsage := w.keepers[0].Name != elsewhere+"/keeper-0"; method == "ListKeys" && !hasUsage {
			for _, key := range then["keys"].([]any) {
				delete(key.(map[string]any), "lastUsed")
			}
		}
		if err := covers(now, then); err != nil {
			w.Errorf("%s %s: %v", method, request, err)
		}
	}
}

func (w *world) readJSON(path string, into any) {
	text, err := os.ReadFile(path)
	w.must(errors.Join(err, json.Unmarshal(text, into)))
}

// covers fails unless one JSON value is another, apart from fields that the API has gained.
func covers(now, then any) error {
	switch then := then.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range then {
			if err := covers(fields[name], value); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	case []any:
		items, _ := now.([]any)
		if len(items) != len(then) {
			return fmt.Errorf("%v was %v", now, then)
		}
		for i := range then {
			if err := covers(items[i], then[i]); err != nil {
				return fmt.Errorf("%d: %w", i, err)
			}
		}
	default:
		if now != then {
			return fmt.Errorf("%v was %v", now, then)
		}
	}
	return nil
}

// wantTheSameUsage compares a bill with the answers that make.sh got. Some of those counts are only in gates' folders.
func (w *world) wantTheSameUsage() {
	w.eventually(func() error {
		var bill struct {
			Usage []struct {
				Tenant           string
				Allowed, Limited uint64 `json:",string"`
			}
		}
		if err := w.call(root, "ListUsage", `{}`, &bill); err != nil {
			return err
		}
		allowed, limited := map[string]uint64{}, map[string]uint64{}
		for _, u := range bill.Usage {
			if allowed[u.Tenant] += u.Allowed; u.Limited > 0 {
				limited[u.Tenant] += u.Limited
			}
		}
		if !maps.Equal(allowed, w.Allowed) || !maps.Equal(limited, w.Limited) {
			return fmt.Errorf("the bill has %v allowed and %v limited, and the old cluster answered %v and %v", allowed, limited, w.Allowed, w.Limited)
		}
		return nil
	})
}

// wantTheSameDecisions spends nothing: a call that gets as far as a rule has a good key and session.
func (w *world) wantTheSameDecisions() {
	w.wantDecisions([]decision{
		{"unknown-key", "GET", "", policy.KeyUnknown},
		{"revoked-key", "GET", "", policy.KeyRevoked},
		{"expired-key", "GET", "", policy.KeyExpired},
		{"suspended-key", "GET", "", policy.TenantSuspended},
		{"large-key", "DELETE", "", policy.Rule},
		{"small-key", "TRACE", "", policy.Rule},
		{"large-key", "DELETE", w.Session, policy.Rule},
		{"large-key", "DELETE", w.EndedSession, policy.SessionInvalid},
	})
}

type decision struct {
	key, method, session string
	want                 policy.Reason
}

func (w *world) wantDecisions(calls []decision) {
	for _, call := range calls {
		for _, g := range w.gates {
			if got := decide(g, call.key, call.method, call.session); got != call.want {
				w.Errorf("%+v got %v", call, got)
			}
		}
	}
}

func (w *world) wantWhatWasLeft(c Case) {
	w.wantTheAmountsLeft(c, w.Amounts)
	w.wantNoMoreOfShortLimits(c)
}

// wantNoMoreOfShortLimits checks a window of a quarter of an hour, and a bucket of 60 that gains a call in about as long.
func (w *world) wantNoMoreOfShortLimits(c Case) {
	const quarter = 15 * time.Minute
	allowed := w.drain("brief", "bucket")
	sameWindow := time.Now().Truncate(quarter).Before(w.Stopped.Add(-time.Minute))
	if !sameWindow {
		w.Fatal("this cluster was saved too near the edge of a window to show anything")
	}
	for tenant, most := range map[string]uint64{"brief": 100, "bucket": 61} {
		isKept := !c.IsEarly() && c.Opening == whole && (tenant != "bucket" || c.Name != "8-from-6")
		if got := w.Allowed[tenant] + allowed[tenant]; got > most || isKept && got < most*9/10 {
			w.Errorf("%s was allowed %d and then %d, of %d", tenant, w.Allowed[tenant], allowed[tenant], most)
		}
	}
}

// The old program was asked about each tenant just before its backup was taken.
func (w *world) wantTheReservesOfFormat4() {
	tenants := []string{"large", "medium", "small", "full", "idle", "lowered"}
	allowed := w.drain(tenants...)
	for _, tenant := range tenants {
		var quota struct {
			Windows []struct {
				Reserve uint64 `json:",string"`
			}
		}
		if w.readJSON(filepath.Join(w.Dir, "quota."+tenant+".json"), &quota); allowed[tenant] != quota.Windows[0].Reserve {
			w.Errorf("%s had %d in reserve, and was allowed %d", tenant, quota.Windows[0].Reserve, allowed[tenant])
		}
	}
}

func (w *world) addTenant(id string, daily int) {
	key := sha256.Sum256([]byte(id + "-key"))
	w.apply(`{"putTenant":{"id":%q,"allowByDefault":true}}, {"putKey":{"id":"%x","tenant":%[1]q}}`, id, key[:16])
	w.apply(`{"putLimit":{"tenant":%q,"name":"daily","limit":%d,"windowSeconds":86400}}`, id, daily)
}

// A limit that is new has spent nothing. One that was deleted before the stop, and is put back, has.
func (w *world) wantLaterLimitsToOpen(c Case) {
	w.addTenant("later", 20)
	w.apply(`{"resumeTenant":{"id":"suspended"}}, {"putLimit":{"tenant":"suspended","name":"monthly","limit":30,"calendarMonth":true}}`)
	w.apply(`{"putLimit":{"tenant":"deleted","name":"daily","limit":100,"windowSeconds":86400}}`)
	w.apply(`{"deleteLimit":{"tenant":"full","name":"daily"}}`)
	w.apply(`{"putLimit":{"tenant":"full","name":"daily","limit":50,"windowSeconds":86400}}`)
	time.Sleep(5 * time.Second)
	allowed := w.drain("later", "suspended", "deleted", "full")
	if allowed["later"] != 20 || allowed["suspended"] != 30 {
		w.Errorf("a new tenant was allowed %d of 20, and a new limit of an old one %d of 30", allowed["later"], allowed["suspended"])
	}
	left := 100 - w.Allowed["deleted"]
	if c.Format >= 10 { // it has been spent to its end already
		left = 0
	}
	if allowed["deleted"] > left || c.Opening == whole && allowed["deleted"] != left || allowed["full"] > 0 {
		w.Errorf("limits that were put back had %d and 0 left, and were allowed %d and %d", left, allowed["deleted"], allowed["full"])
	}
}
