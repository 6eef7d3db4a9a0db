package store

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestClocksThatAreAllAheadKeepNoSubjectOut(t *testing.T) {
	if knownbug.Shows(t, "LE7", "the revocation reaches .* past the log's time") {
		return
	}
	now := time.Now()
	held := &txn{entry: replog.Entry{Time: now.UnixMilli(), Steady: now.UnixMilli()}}
	author := &nodev1.Author{Time: now.AddDate(0, 0, 30).UnixMilli()}
	if over := time.UnixMilli(held.latestNow(author)).Sub(now); over > time.Minute {
		t.Errorf("the revocation reaches %v past the log's time", over)
	}
}
