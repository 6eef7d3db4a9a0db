package limiter

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/subject"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A gate stops before it has read the counts on its disk. In the control, no roster has listed it yet.
func TestAGateThatStopsAsItStartsKeepsTheCountsOnItsDisk(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, listed bool) {
		inVirtualTime(t, func(b bench) {
			const earlier = 7 // the incarnation that stopped before
			synctest.Wait()   // until the new gate has looked for its other files
			q, own := b.quota, b.quota.subjects
			q.cfg.Data, q.subjects = t.TempDir(), subject.New(grant.New(earlier, 0), "home", 1<<20, 1)
			b.must(q.writeSubjects())
			if q.subjects = own; listed {
				b.starveOfUnits()
			}
			q.Apply(&nodev1.LedgerUpdate{
				Accounts: []*nodev1.AccountRow{{Id: 2, Epoch: 1, Seconds: 86400, Limit: 5, Cost: 1, Grain: 1, PerSubject: true}}, Long: &nodev1.LongUpdate{Format: 9},
			}, false)
			time.Sleep(time.Millisecond)
			b.lease(0)
			q.HandOverSubjects()

			kept := false
			b.must(readParcels(filepath.Join(q.cfg.Data, subjectFileName), func(p *nodev1.SubjectParcel) error {
				kept = kept || p.Stopped == earlier
				return nil
			}))
			if !kept {
				b.Error("the disk no longer has the counts of the gate before")
			}
		})
	})
}
