// Package settle is what the fronts share to settle tickets: the reading and the answer of a settlement that a peer
// sends, and a Courier for those that no peer waits for.
package settle

import (
	"net/http"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate"
)

// Untrusted is why a listener that does not trust facts refuses every settlement.
const Untrusted = "Only a listener that trusts facts settles: set trust_facts in the gate's config."

// Answer makes p the answer to a settlement, reusing its room.
func Answer(p *batch.Answer, r gate.SettleResult) {
	switch r.Status() {
	case http.StatusNoContent:
		Refuse(p, batch.Allowed, "")
	case http.StatusBadRequest:
		Refuse(p, batch.BadRequest, r.Title())
	case http.StatusGone:
		Refuse(p, batch.TicketExpired, r.Title())
	default:
		Refuse(p, batch.QuotaUnavailable, r.Title())
		p.RetryAfter = 1
	}
}

// Refuse is Answer for a settlement that has not reached the gate.
func Refuse(p *batch.Answer, reason batch.Reason, detail string) {
	*p = batch.Answer{Reason: reason, Detail: append(p.Detail[:0], detail...)}
}
