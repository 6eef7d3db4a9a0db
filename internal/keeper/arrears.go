package keeper

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// maxQueuedNotices bounds the notices in one entry. A gate repeats its own with each ask, until the log has it.
const maxQueuedNotices = 128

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
	q.queued.Arrears = slices.DeleteFunc(q.queued.Arrears, func(queued *nodev1.ArrearsRow) bool { return queued.Name == name })
	if len(q.queued.Arrears) < maxQueuedNotices {
		q.queued.Arrears = append(q.queued.Arrears, n)
		q.wake()
	}
}
