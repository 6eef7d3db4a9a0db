package long

import (
	"iter"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Deal is all that long windows need of the rest of the ledger: the epoch and the latest roster. It never changes.
type Deal interface {
	// Update returns the deal that follows an update.
	Update(*nodev1.LedgerUpdate) Deal
	// Epoch changes when the cluster is restored or its time is put back.
	Epoch() uint64
	// InFormat8 reports whether the cluster may have nodes that know nothing of format 9.
	InFormat8() bool
	// BeforeFormat10 reports the same of format 10.
	BeforeFormat10() bool

	// Closed reports whether an earlier epoch may have used a window, so that nothing of it is dealt.
	Closed(account.Window) bool
	// GrantedAgain reports whether a window would be closed, had an operator not granted it a second time.
	GrantedAgain(account.Window) bool
	// Reopened reports whether an operator has reopened every limit in this epoch.
	Reopened() bool

	// AwaitsArrears reports whether a shadow that some entry enforced may lack the counts of calls since some time. With no region, that is anywhere.
	AwaitsArrears(id uint32, enforcedIn uint64, since account.Time, region string) bool

	// Gates yields the gates that are up, and Size counts them.
	Gates() iter.Seq[Gate]
	Size() int
	// Find returns a gate, if it is up.
	Find(incarnation uint64) (g Gate, up bool)
	// IsDead reports whether a gate that has left the roster is known not to return.
	IsDead(incarnation uint64) bool
	// IsGone reports whether a gate is neither in the roster nor missed. Once it has said its farewell, it is never listed again.
	IsGone(incarnation uint64) bool
}

// A Gate is one incarnation of a gate.
type Gate struct {
	Incarnation   uint64
	Region        int
	Name, Address string
}

// RegionName returns the name of the region of the gate with a given name.
func RegionName(gate string) string {
	name, _, _ := strings.Cut(gate, "/")
	return name
}
