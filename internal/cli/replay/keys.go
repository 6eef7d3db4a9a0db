package replay

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// revokeKeys leaves none out, since a revocation holds even for a key that is yet to be imported.
func (r *replayer) revokeKeys(ctx context.Context) error {
	if len(r.revokedKeys) == 0 {
		return r.send(ctx, nil) // which gives a version, and shows that the cluster takes edits
	}
	var changes []*v1.Change
	for _, id := range slices.Sorted(maps.Keys(r.revokedKeys)) {
		changes = append(changes, &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: id}}})
	}
	return r.save(ctx, changes)
}

// narrowKeys leaves out the keys that the cluster does not have, which allow nothing as it is.
func (r *replayer) narrowKeys(ctx context.Context) error {
	ids := slices.Sorted(maps.Keys(r.expiries))
	unknown, err := r.admin.UnknownKeys(ctx, ids)
	if err != nil {
		return err
	}
	for _, i := range unknown {
		ids[i] = ""
	}
	for part := range slices.Chunk(slices.DeleteFunc(ids, func(id string) bool { return id == "" }), partChanges) {
		if err := r.narrowSome(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// narrowSome begins again if a key has lost something since it was read.
func (r *replayer) narrowSome(ctx context.Context, ids []string) error {
	for triesLeft := 4; ; triesLeft-- {
		changes, err := readEach(ctx, ids, r.changeOfKey)
		if changes = slices.DeleteFunc(changes, func(c *v1.Change) bool { return c == nil }); err != nil || len(changes) == 0 {
			return err
		}
		err = r.send(ctx, changes)
		if !isRefusalOfAChange(err) {
			return err
		} else if wasRaced := connect.CodeOf(err) == connect.CodeFailedPrecondition; !wasRaced || triesLeft == 0 {
			return r.save(ctx, changes)
		}
	}
}

// changeOfKey returns what leaves a key no more than it had at the end of the trail, or nil if it has no more.
func (r *replayer) changeOfKey(ctx context.Context, id string) (*v1.Change, error) {
	expiry := r.expiries[id]
	if put := r.keys[id]; put != nil {
		answer, err := adminclient.Call(ctx, r.admin, adminclient.API.GetKey, &v1.GetKeyRequest{Id: id})
		if err != nil {
			return nil, err
		}
		key := answer.Key.GetKey()
		kept := slices.DeleteFunc(slices.Clone(key.Scopes), func(scope string) bool { return !slices.Contains(put.Scopes, scope) })
		if key.Tenant != put.Tenant { // it had gone to another tenant, so it must not work for this one
			expiry = timestamppb.Now()
		} else if len(kept) < len(key.Scopes) {
			key.Scopes, key.ExpiresAt, key.IfNoWider = kept, sooner(key.ExpiresAt, expiry), true
			return &v1.Change{Kind: &v1.Change_PutKey{PutKey: key}}, nil
		}
	}
	if expiry == nil {
		return nil, nil
	}
	return &v1.Change{Kind: &v1.Change_ExpireKey{ExpireKey: &v1.KeyExpiry{Id: id, ExpiresAt: expiry, KeepSooner: true}}}, nil
}
