package admin

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
)

// A write that waits for room holds a place in its line, so it must not be in a line that revocations use.
func TestNoWriteWaitsForRoomInALineOfRevocations(t *testing.T) {
	put := editOf(&v1.Change{Kind: &v1.Change_PutKey{PutKey: new(v1.Key)}})
	revoke := editOf(&v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: new(v1.KeyRef)}})
	waits, revokes := map[fair.Class]bool{}, map[fair.Class]bool{}
	for _, role := range []v1.Role{roleAdmin, roleTenant} {
		for _, command := range []*nodev1.Command{put, revoke} {
			for _, cost := range []time.Duration{0, largeCost} {
				w := &write{command: command, cost: cost}
				class := caller{role: role}.queueEntryFor(w, 0).Class
				waits[class] = waits[class] || w.waitsForRoom()
				revokes[class] = revokes[class] || command == revoke
			}
		}
	}
	for class := range waits {
		if waits[class] == revokes[class] {
			t.Errorf("class %d: writes wait for room: %t; it has revocations: %t", class, waits[class], revokes[class])
		}
	}
}
