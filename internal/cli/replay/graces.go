package replay

import (
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A grace is an expiry that a rotation gave a key. It is repeated apart from the key's own, so that a later rotation does not pass it on.
type grace struct {
	key  string
	ends int64 // in Unix time
}

// addGraces must see a record before its changes are added.
func (t *Trail) addGraces(r *v1.AuditRecord) {
	isGrace := policy.GracesIn(r, r.Changes)
	for _, c := range r.Changes {
		id, at := strings.ToLower(c.GetExpireKey().GetId()), c.GetExpireKey().GetExpiresAt()
		if at != nil && isGrace(id) {
			t.beforeGrace[grace{id, at.Seconds}], _ = t.ownExpiry(id)
		}
		if put := c.GetPutKey(); put != nil {
			id, at = strings.ToLower(put.Id), put.ExpiresAt
		}
		if undone := policy.UndoneBy(r); at != nil && undone != 0 && t.keyVersions[id] < undone {
			t.undone[grace{id, at.Seconds}] = undone
		}
	}
}

// ownExpiry returns when a key would expire without any rotation, and whether it has a grace period instead.
func (t *Trail) ownExpiry(id string) (_ *timestamppb.Timestamp, hasGrace bool) {
	if own, hasGrace := t.beforeGrace[grace{id, t.expiries[id].GetSeconds()}]; hasGrace {
		return own, true
	}
	return t.expiries[id], false
}

func (r *replayer) repeatGraces(ctx context.Context, ids []string) (changes []*v1.Change, _ error) {
	for _, id := range ids {
		if _, hasGrace := r.ownExpiry(id); hasGrace {
			changes = append(changes, expireBy(id, r.expiries[id]))
		}
	}
	return changes, r.saveInParts(ctx, policy.ReplayedGrace, changes, partChanges)
}

// repeatUndos gives keys the expiries that undos brought back from before the trail. Only the cluster knows whether those were grace periods.
func (r *replayer) repeatUndos(ctx context.Context, ids []string) error {
	changes := map[uint64][]*v1.Change{}
	for _, id := range ids {
		if own, _ := r.ownExpiry(id); own != nil {
			if version := r.undone[grace{id, own.Seconds}]; version != 0 {
				changes[version] = append(changes[version], expireBy(id, own))
			}
		}
	}
	for _, version := range slices.Sorted(maps.Keys(changes)) {
		if err := r.saveInParts(ctx, policy.ReplayedUndo(version), changes[version], partChanges); err != nil {
			return err
		}
	}
	return nil
}
