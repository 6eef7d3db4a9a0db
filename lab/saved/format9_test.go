package saved

import (
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

// This file checks the things that only clusters of format 9 or later have.

// wantTheSameCallers spends nothing: a call that gets as far as the rules has a good credential.
func (w *world) wantTheSameCallers(c Case) {
	if c.Format < 9 {
		return
	}
	w.wantDecisions([]decision{
		{w.JWTs.Good, "DELETE", "", policy.Rule},
		{w.JWTs.Revoked, "DELETE", "", policy.KeyRevoked},
		{w.JWTs.Dismissed, "DELETE", "", policy.KeyRevoked},
		{"planned-key", "PUT", "", policy.Rule},
		{"", "GET", "", policy.Allowed},
		{"", "POST", "", policy.NoRule},
	})
}

// wantWhatWasLeftOfLaterKinds checks a limit with a home, one whose calls named their costs, and one for each key in each region.
func (w *world) wantWhatWasLeftOfLaterKinds(c Case) {
	if c.Format < 9 {
		return
	}
	allowed := w.drain("homed", "costly", "each")
	for tenant, left := range map[string]uint64{
		"homed": 300 - w.Allowed["homed"], "costly": 200 - 3*w.Allowed["costly"], "each": 20*uint64(len(w.gates)) - w.Allowed["each"],
	} {
		if allowed[tenant] > left || c.Opening == whole && allowed[tenant] != left {
			w.Errorf("%s had %d left, and was allowed %d", tenant, left, allowed[tenant])
		}
	}
	w.apply(`{"putLimit":{"tenant":"shadowed","name":"daily","limit":100,"windowSeconds":86400}}`)
	time.Sleep(5 * time.Second)
	if allowed, left := w.drain("shadowed")["shadowed"], 100-w.Allowed["shadowed"]; allowed > left || c.Opening == whole && allowed != left {
		w.Errorf("a shadow had %d left, and was allowed %d once it was enforced", left, allowed)
	}
}
