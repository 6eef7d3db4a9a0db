package store

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// oldTenants are those of testdata/unreleased/make.sh, in its order, with their daily limits and what their calls spent.
var oldTenants = []struct {
	name         string
	limit, spent int64
}{{"large", 100_000, 1500}, {"medium", 1000, 300}, {"small", 100, 40}, {"full", 50, 50}, {"idle", 1000, 0}}

func oldBackup(t *testing.T, format int) []byte {
	backup, err := exec.Command("gzip", "-dc", fmt.Sprintf("testdata/unreleased/%d/backup.gz", format)).Output()
	must(t, err)
	return backup
}

func oldDisk(t *testing.T, format int) []byte {
	dir := t.TempDir()
	must(t, exec.Command("tar", "-C", dir, "-xf", fmt.Sprintf("testdata/unreleased/%d/us-east.tar.gz", format)).Run())
	stopped, err := OpenStopped(vfs.Default, dir+"/state")
	must(t, err)
	defer stopped.Close()
	var dump bytes.Buffer
	must(t, stopped.Dump(&dump))
	return dump.Bytes()
}

// comeAcross loads an old state, and applies the first entries of the new history, some time after the old one ended.
func comeAcross(t *testing.T, load func(*Store, *bytes.Reader, func(*nodev1.Position) *nodev1.Position) error, state []byte, later time.Duration) *rig {
	r := open(t, vfs.NewMem())
	r.index = 1 << 40
	must(t, load(r.Store, bytes.NewReader(state), func(old *nodev1.Position) *nodev1.Position {
		r.time = old.Time
		return &nodev1.Position{History: history, Index: r.index, Time: old.Time}
	}))
	first := r.entry(nil) // the clocks have yet to be read
	first.Used = logtime.Spans{{To: math.MaxInt64}}
	r.time += later.Milliseconds()
	second := r.entry(nil)
	second.Era, second.Used = 1, logtime.Spans{{To: r.time}}
	for _, e := range []replog.Entry{first, second} {
		r.apply(e)
	}
	return r
}

func migrating(s *Store, state *bytes.Reader, refound func(*nodev1.Position) *nodev1.Position) error {
	_, err := s.Migrate(state, refound)
	return err
}

func restoring(s *Store, state *bytes.Reader, refound func(*nodev1.Position) *nodev1.Position) error {
	_, err := s.Restore(state, refound)
	return err
}

// left returns what can still be spent of a tenant's daily limit, by the rows on disk.
func (r *rig) left(tenant string) (units int64) {
	r.view(func(v *View) {
		id, _ := v.account(v.Limit(tenant, "daily"))
		long := v.loadLedger().Long()
		a := long.Account(id)
		w := a.Period.At(ledger.Time(r.time))
		d := long.Divide(a, w)
		units = d.Reserve
		for region, share := range d.Shares {
			units += max(share-a.Share(w, region).Used, 0)
		}
	})
	return units
}

func TestFormat4KeepsWhatWasSpent(t *testing.T) {
	r := comeAcross(t, migrating, oldDisk(t, 4), time.Minute)
	for _, old := range oldTenants {
		if lost := old.limit - old.spent - r.left(old.name); lost < 0 || lost > max(old.limit/14, 5) {
			t.Errorf("%s had spent %d of %d, and has %d left", old.name, old.spent, old.limit, r.left(old.name))
		}
	}
}

// A tenant is never deleted, so one that is new cannot have spent anything before the migration.
func TestATenantThatIsAddedAfterAMigrationHasItsWholeLimit(t *testing.T) {
	if knownbug.Shows(t, "T16", "the new tenant has 0 of 20") {
		return
	}
	r := comeAcross(t, migrating, oldDisk(t, 4), time.Minute)
	e := r.entry(keyed(`{"putTenant":{"id":"new"}}, {"putLimit":{"tenant":"new","name":"daily","limit":20,"windowSeconds":86400}}`))
	e.Era, e.Used = 1, logtime.Spans{{To: r.time}}
	if refusal := r.apply(e)[0].(Result).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	if left := r.left("new"); left != 20 {
		t.Errorf("the new tenant has %d of 20", left)
	}
}

// The old program was asked about each tenant just before its backup was taken.
func TestFormat4sWindowsAreDerivedAsItDerivedThem(t *testing.T) {
	said, err := os.Open("testdata/unreleased/4/quota.jsonl")
	must(t, err)
	defer said.Close()
	r, lines := comeAcross(t, migrating, oldBackup(t, 4), time.Minute), json.NewDecoder(said)
	for _, old := range oldTenants {
		var quota struct {
			Windows []struct {
				Reserve int64 `json:",string"`
			}
		}
		if must(t, lines.Decode(&quota)); r.left(old.name) != quota.Windows[0].Reserve {
			t.Errorf("%s has %d left, and had %d in reserve", old.name, r.left(old.name), quota.Windows[0].Reserve)
		}
	}
}

func TestAWindowOpensOnlyIfItsSpendingIsKnown(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		*rig
		want int64
	}{
		"format 5":                        {comeAcross(t, migrating, oldDisk(t, 5), time.Minute), 0},
		"format 4, restored":              {comeAcross(t, restoring, oldBackup(t, 4), time.Minute), 0},
		"format 4, restored the next day": {comeAcross(t, restoring, oldBackup(t, 4), day), 0},
		"format 4, migrated the next day": {comeAcross(t, migrating, oldDisk(t, 4), day), 1000},
		"format 5, migrated the next day": {comeAcross(t, migrating, oldBackup(t, 5), day), 1000},
	} {
		if got := c.left("medium"); got != c.want {
			t.Errorf("%s: %d units are left, and not %d", name, got, c.want)
		}
	}
}

func TestAConvertedStateHasTheRowsThatThisReleaseAdded(t *testing.T) {
	for _, format := range []int{4, 5} {
		comeAcross(t, restoring, oldBackup(t, format), time.Minute).view(func(v *View) {
			sum, _ := v.get(tenantCount{weightKind, "large"}.row())
			if weight := v.Rule("large", "no-deletes").Weight; weight == 0 || numberIn(sum) != uint64(weight) {
				t.Errorf("format %d: the rule weighs %d, and its tenant's rules %d", format, weight, numberIn(sum))
			}
			if found, _ := v.Keys("large", Page{Size: 10}); len(found) != 2 {
				t.Errorf("format %d: the tenant's keys are %v", format, found)
			}
		})
	}
}
