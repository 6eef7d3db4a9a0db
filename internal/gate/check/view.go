package check

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/refusal"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// A View is what a check reads. It never changes, though its policy moves forward.
type View struct {
	Policy    *policy.Policy         // closed, if the gate holds none
	Meter     *usage.Meter           // counts by that policy's numbers of tenants
	Until     time.Duration          // the end of the lease
	Lost      []*nodev1.VersionRange // in rising order
	IDKey     *refusal.Key           // seals the ids of refusals; nil until there has been a policy
	TicketKey *ticket.Key            // likewise, for tickets
}

// hasLost reports whether a restore or a recovery has lost the changes that a token may stand for.
func (v *View) hasLost(token uint64) bool {
	for i := len(v.Lost) - 1; token != 0 && i >= 0 && token < v.Lost[i].Before; i-- {
		if v.Lost[i].After < token {
			return true
		}
	}
	return false
}

func (v *View) hasLostSession(token []byte) bool {
	if len(v.Lost) == 0 {
		return false
	}
	_, savedAt, ok := policy.ParseSessionToken(token)
	return ok && v.hasLost(savedAt)
}
