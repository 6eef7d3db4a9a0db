package saved

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/keeper/migrate"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
	"github.com/tollgate/tollgate/lab/wan"
)

// These are known bugs, which the other tests look past.

const tooFewAllowed = `calls were allowed, and \d+ were left`

// firstDealWaits is how long a cluster that is made from a backup waits for regions that only the backup has.
const firstDealWaits = 30 * time.Second

func TestWindowsComeAcrossThoughTheKeepersStoppedFirst(t *testing.T) {
	if knownbug.Shows(t, "migration-forfeits-what-gates-hold", tooFewAllowed) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := Case{"10-keepers-first", 10, closed}
		w := newWorld(t, c.Name, wan.Regions[:]...)
		w.migrate(c)
		w.start()
		c.Opening = whole
		w.wantTheAmountsLeft(c, w.Amounts)
	})
}

func TestASlowBucketCanBeEmptiedFromEveryRegionAtOnce(t *testing.T) {
	if knownbug.Shows(t, "regions-keep-fractions-of-a-call", tooFewAllowed) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		w, c := migrated(t)
		for _, cfg := range w.gateConfigs {
			w.startGate(cfg)
		}
		time.Sleep(15 * time.Second)
		buckets := slices.DeleteFunc(w.Amounts, func(a Amount) bool { return a.Refill == 0 || a.Enforcement() != nil })
		for i, allowed := range spendInTurns(buckets, 10*time.Second, w.callers()) {
			w.must(c.Judge(buckets[i], allowed))
		}
	})
}

func TestABackupThatIsMigratedToOtherRegionsServesAtOnce(t *testing.T) {
	if knownbug.Shows(t, "first-deal-awaits-absent-regions", tooFewAllowed) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := Case{"9", 9, whole}
		w := newWorld(t, c.Name, elsewhere)
		_, err := migrate.Backup(w.keepers[0], w.openBackup())
		w.must(err)
		w.start()
		time.Sleep(5 * time.Second)
		for i, allowed := range spendInTurns(w.Amounts, 10*time.Second, w.callers()) {
			w.must(c.Judge(w.Amounts[i], allowed))
		}
	})
}
