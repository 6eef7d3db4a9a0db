package quotasim

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A Log stands in for the replicated log and the store, with all keepers' copies of the ledger as one.
type Log struct {
	Ledger *ledger.Ledger
	Rows   Rows // as of the last Save
	// Twin, unless it is nil, is the ledger of a keeper that has not restarted. It must agree with Ledger, which may have.
	Twin *ledger.Ledger
}

// NewLog returns a log with an empty ledger, and no twin.
func NewLog() Log { return Log{Ledger: ledger.New(), Rows: Rows{}} }

// Commit applies one entry, and returns the update that it makes for gates, or nil. It fails if the twin makes another, or the ledger fails its check.
func (l *Log) Commit(e ledger.Entry, apply func(*ledger.Ledger, ledger.Entry)) (*nodev1.LedgerUpdate, error) {
	step := func(on *ledger.Ledger) *nodev1.LedgerUpdate {
		on.Begin(e)
		apply(on, e)
		return on.End()
	}
	u := step(l.Ledger)
	if err := l.Ledger.Check(u); err != nil || l.Twin == nil {
		return u, err
	}
	if other := step(l.Twin); !proto.Equal(u, other) {
		return nil, fmt.Errorf("keepers diverge: one that has restarted makes\n%v\nof entry %d, and one that has not makes\n%v", u, e.Index, other)
	}
	return u, nil
}

// Save brings the rows up to date with the ledger, and returns them.
func (l *Log) Save() Rows {
	l.Rows.Save(l.Ledger)
	return l.Rows
}

// Applying returns the function with which Commit applies a command.
func Applying(c *nodev1.QuotaCommand) func(*ledger.Ledger, ledger.Entry) {
	return func(l *ledger.Ledger, e ledger.Entry) { l.Apply(e, c) }
}

// Rows are what a keeper has of the ledger on its disk, by key. Their methods panic if the ledger cannot write or read its own rows.
type Rows map[string][]byte

// Save writes what has changed in a ledger since it was last saved.
func (r Rows) Save(l *ledger.Ledger) {
	must(l.Save(func(key, value []byte) {
		if value == nil {
			delete(r, string(key))
		} else {
			r[string(key)] = value
		}
	}))
}

// Load returns the ledger of a keeper that restarts. slots are the limits of the plans, and may be nil.
func (r Rows) Load(slots account.Slots) *ledger.Ledger {
	l := ledger.New()
	for _, key := range slices.Sorted(maps.Keys(r)) {
		must(l.Load(r[key]))
	}
	l.ResolveSlots(slots)
	return l
}

// Snapshot returns what a keeper sends to a gate that is too far behind for updates.
func (r Rows) Snapshot(slots account.Slots) *nodev1.LedgerUpdate {
	snapshot := new(nodev1.LedgerUpdate)
	for _, key := range slices.Sorted(maps.Keys(r)) {
		must(ledger.AddToSnapshot(snapshot, r[key]))
	}
	for i, row := range snapshot.Accounts {
		snapshot.Accounts[i] = slots.Resolve(row, snapshot.Epoch.GetEpoch())
	}
	return snapshot
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
