package replay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// sortOut parts the ids that name keys from those that do not. If it fails, it takes all for keys.
func (r *replayer) sortOut(ctx context.Context, ids []string) (keys, unknown []string, _ error) {
	positions, err := r.admin.UnknownKeys(ctx, ids)
	for i, id := range ids {
		if _, isUnknown := slices.BinarySearch(positions, i); isUnknown && err == nil {
			unknown = append(unknown, id)
		} else {
			keys = append(keys, id)
		}
	}
	return keys, unknown, err
}

func revocationsOf(ids []string) (changes []*v1.Change) {
	for _, id := range ids {
		changes = append(changes, &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: id}}})
	}
	return changes
}

func (r *replayer) revokeKeys(ctx context.Context) error {
	var keys []string
	if keys, r.forgotten, _ = r.sortOut(ctx, slices.Sorted(maps.Keys(r.revokedKeys))); len(keys) == 0 {
		return r.send(ctx, nil) // which gives a version, and shows that the cluster takes edits
	}
	return r.save(ctx, revocationsOf(keys))
}

// restoreClaims stands in for the revocations that were voided. Gates go on refusing a key whose revoker truly had it.
func (r *replayer) restoreClaims(ctx context.Context) error {
	const mostAtOnce = 100 // that a keeper takes
	for part := range slices.Chunk(r.claims, mostAtOnce) {
		answer, err := adminclient.Write(ctx, r.admin, adminclient.API.RestoreClaims, &v1.RestoreClaimsRequest{Claims: part})
		if r.Version = max(r.Version, answer.GetVersion()); err != nil {
			for _, claim := range part {
				r.addLack("key %s may work though its revocation was wrongly voided: revoke it, or finish any upgrade and run this again: %v", claim.Id, err)
			}
		}
	}
	return nil
}

// revokeForgottenKeys is for keys that may yet be imported. It comes late, since a token may revoke only so many unknown ids.
func (r *replayer) revokeForgottenKeys(ctx context.Context) error {
	left := len(r.forgotten)
	for part := range slices.Chunk(r.forgotten, partChanges) {
		if err := r.send(ctx, revocationsOf(part)); err != nil {
			return fmt.Errorf("%d are left: %w", left, err)
		}
		left -= len(part)
	}
	return nil
}

// narrowKeys leaves out the keys that the cluster does not have, which allow nothing as it is.
func (r *replayer) narrowKeys(ctx context.Context) error {
	keys, _, err := r.sortOut(ctx, slices.Sorted(maps.Keys(r.expiries)))
	if err != nil {
		return err
	}
	for part := range slices.Chunk(keys, partChanges) {
		undoErr := r.repeatUndos(ctx, part)
		changes, err := r.narrowSome(ctx, part)
		graces, graceErr := r.repeatGraces(ctx, part)
		r.nameKeysImportedLater(append(changes, graces...))
		if err := cmp.Or(undoErr, err, graceErr); err != nil {
			return err
		}
	}
	for _, id := range keys {
		if r.lackedAGain(id) {
			r.addGap("key %s lacks a scope or a predecessor that it had at the trail's end, by which a forbid or a limit may have held it: put it again, unless that was taken from it since the restore", id)
		}
	}
	return nil
}

// lackedAGain reports whether a key, when it was first read, lacked a scope or a predecessor that it had at the end of the trail.
// What somebody has taken from it since is no gap.
func (r *replayer) lackedAGain(id string) bool {
	read, wasRead := r.firstRead.Load(id)
	if !wasRead || r.revokedKeys[id] {
		return false
	}
	info := read.(*v1.KeyInfo)
	lacksScope := slices.ContainsFunc(r.keys[id].Scopes, func(scope string) bool { return !slices.Contains(info.GetKey().GetScopes(), scope) })
	return lacksScope || r.heirs[id] && len(info.GetInheritsFrom()) == 0
}

// nameKeysImportedLater is told what keys have lost again. A trail does not list an import's keys, so one may have given that back.
func (r *replayer) nameKeysImportedLater(changes []*v1.Change) {
	named := map[string]bool{}
	for _, c := range changes {
		if id := cmp.Or(c.GetPutKey().GetId(), c.GetExpireKey().GetId()); r.keyVersions[id] < r.lastImport && !named[id] {
			named[id] = true
			r.Notes = append(r.Notes, fmt.Sprintf("key %s has lost time or scopes again: if an import after version %d had that key, repeat it now", id, r.keyVersions[id]))
		}
	}
}

// narrowSome begins again if a key has lost something since it was read.
func (r *replayer) narrowSome(ctx context.Context, ids []string) ([]*v1.Change, error) {
	for triesLeft := 4; ; triesLeft-- {
		changes, err := readEach(ctx, ids, r.changeOfKey)
		if changes = slices.DeleteFunc(changes, func(c *v1.Change) bool { return c == nil }); err != nil || len(changes) == 0 {
			return nil, err
		}
		err = r.send(ctx, changes)
		if !isRefusalOfAChange(err) {
			return changes, err
		} else if wasRaced := connect.CodeOf(err) == connect.CodeFailedPrecondition; !wasRaced || triesLeft == 0 {
			return changes, r.save(ctx, changes)
		}
	}
}

// changeOfKey returns what leaves a key no more than it had at the end of the trail, or nil if it has no more.
func (r *replayer) changeOfKey(ctx context.Context, id string) (*v1.Change, error) {
	expiry, _ := r.ownExpiry(id)
	if put := r.keys[id]; put != nil {
		answer, err := adminclient.Call(ctx, r.admin, adminclient.API.GetKey, &v1.GetKeyRequest{Id: id})
		if err != nil {
			return nil, err
		}
		r.firstRead.LoadOrStore(id, answer.Key)
		key := proto.CloneOf(answer.Key.GetKey())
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
	return expireBy(id, expiry), nil
}

func expireBy(id string, expiry *timestamppb.Timestamp) *v1.Change {
	return &v1.Change{Kind: &v1.Change_ExpireKey{ExpireKey: &v1.KeyExpiry{Id: id, ExpiresAt: expiry, KeepSooner: true}}}
}
