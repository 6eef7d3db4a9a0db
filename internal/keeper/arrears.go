package keeper

import (
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

const (
	// maxQueuedNotices bounds the notices in one entry. A gate repeats its own with each ask, until the log has it.
	maxQueuedNotices = 128
	// maxNoticeEntries bounds those entries that are on their way. It is above one because calls wait for a notice, and have no time for two commits.
	maxNoticeEntries = 8
)

// hearArrears queues a gate's or a front's notice of its arrears, if that is news to the log. The notice may be nil.
func (q *quota) hearArrears(name string, n *nodev1.ArrearsRow) {
	if n == nil {
		return
	}
	n = &nodev1.ArrearsRow{Incarnation: n.Incarnation, Name: name, Until: n.Until, Paid: n.Paid, Accounts: n.Accounts}
	if !q.store.Ledger().Deal.TakesNotice(n, account.TimeOf(q.clock.Now().Wall)) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isInFlight(n) {
		return
	}
	q.queued.Arrears = slices.DeleteFunc(q.queued.Arrears, func(queued *nodev1.ArrearsRow) bool { return queued.Name == name })
	if len(q.queued.Arrears) < maxQueuedNotices {
		q.queued.Arrears = append(q.queued.Arrears, n)
		q.wake()
	}
}

// isInFlight reports whether a notice has been proposed, and is yet to be confirmed. The caller holds mu.
func (q *quota) isInFlight(n *nodev1.ArrearsRow) bool {
	isSame := func(sent *nodev1.ArrearsRow) bool { return sent.Until == n.Until && proto.Equal(sent, n) }
	return slices.ContainsFunc(q.noticesInFlight, func(c *nodev1.QuotaCommand) bool { return slices.ContainsFunc(c.Arrears, isSame) })
}
