package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
	"github.com/tollgate/tollgate/internal/sys/textfile"
)

func (c *cli) replay() *cobra.Command {
	return &cobra.Command{
		Use:   "replay FILE",
		Short: "After a restore, take away again what had been taken away since the backup",
		Long: `After a restore, take away again what had been taken away since the backup.
FILE is what "tollgate audit --since VERSION -n 0 --json" printed before the restore, or - for standard input.

It revokes the keys, the JWTs and the admin tokens that were revoked, and suspends the tenants that were left suspended.
It deletes the issuers that were deleted, and a tenant that had stopped being anonymous stops again.
Keys that were rotated, expired or put get their last expiry if that is sooner, and lose the scopes that they had lost.
It gives nothing, so it is safe to run again. Do so if you import keys afterwards.

It exits with 3 if the trail had dropped some records, since what those did cannot be repeated, or if an issuer must be put again.`,
		Example: "  tollgate replay lost.jsonl",
		Args:    exactly(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			lost, err := readLosses(args[0])
			if err != nil {
				return err
			}
			tokens, err := adminclient.Collect(c.admin.Tokens(cmd.Context()))
			if err != nil {
				return err
			}
			tokens = slices.DeleteFunc(tokens, func(t *tollgatev1.Token) bool { return t.Version > lost.tokens[t.Name] })
			changes, version, err := c.replayChanges(cmd.Context(), lost)
			if err != nil {
				return err
			}
			for _, t := range tokens { // these go last, in case the command is using one of them
				answer, err := adminclient.Write(cmd.Context(), c.admin, adminclient.API.RevokeToken, &tollgatev1.RevokeTokenRequest{Name: t.Name})
				if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
					return err
				}
				version = max(version, answer.GetVersion())
			}
			c.warnings = lost.gaps
			what := fmt.Sprintf("repeated %s, and revoked %s", count(len(changes), "change"), count(len(tokens), "token"))
			if err := c.printSaved(version, what, object{"changes": len(changes), "tokens": len(tokens)}); err != nil || len(lost.gaps) == 0 {
				return err
			}
			return errMissedKeys
		},
	}
}

// losses are what an audit trail had taken away by its end.
type losses struct {
	revoked   map[string]bool
	expiries  map[string]*timestamppb.Timestamp // nil for never
	puts      map[string]*tollgatev1.Key        // the last of each key
	suspended map[string]bool
	tokens    map[string]uint64 // the version that last revoked each name
	gaps      []string          // in sentences, what the trail lacks
	callers   callerLosses
}

func readLosses(path string) (*losses, error) {
	f, err := open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var records []*tollgatev1.AuditRecord
	for lines := json.NewDecoder(textfile.NewReader(f)); ; {
		var line json.RawMessage
		record := new(tollgatev1.AuditRecord)
		if err = lines.Decode(&line); err == io.EOF {
			break
		} else if err == nil {
			err = protojson.Unmarshal(line, record)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: record %d is not as `tollgate audit --json` prints one: %w", path, len(records)+1, err)
		}
		records = append(records, record)
	}
	slices.SortFunc(records, func(a, b *tollgatev1.AuditRecord) int { return cmp.Compare(a.Version, b.Version) })
	l := &losses{
		revoked: map[string]bool{}, expiries: map[string]*timestamppb.Timestamp{}, puts: map[string]*tollgatev1.Key{},
		suspended: map[string]bool{}, tokens: map[string]uint64{},
	}
	for _, r := range records {
		l.add(r)
	}
	return l, nil
}

func (l *losses) add(r *tollgatev1.AuditRecord) {
	if r.RecordsDropped > 0 || r.ChangesOmitted > 0 {
		l.gaps = append(l.gaps, fmt.Sprintf("the trail lacks changes by %s up to version %d, so keys that those ended may work again", r.Actor, r.Version))
	}
	var token string
	if _, err := fmt.Sscanf(r.Summary, "revoke admin token %q", &token); err == nil {
		l.tokens[token] = r.Version
	}
	for _, change := range r.Changes {
		l.callers.add(change)
		switch c := change.Kind.(type) {
		case *tollgatev1.Change_RevokeKey:
			l.revoked[strings.ToLower(c.RevokeKey.Id)] = true
		case *tollgatev1.Change_PutKey:
			id := strings.ToLower(c.PutKey.Id)
			l.puts[id], l.expiries[id] = c.PutKey, c.PutKey.ExpiresAt
		case *tollgatev1.Change_ExpireKey:
			id, at := strings.ToLower(c.ExpireKey.Id), c.ExpireKey.ExpiresAt
			if c.ExpireKey.KeepSooner {
				at = sooner(at, l.expiries[id])
			}
			l.expiries[id] = at
		case *tollgatev1.Change_SuspendTenant:
			l.suspended[c.SuspendTenant.Id] = true
		case *tollgatev1.Change_ResumeTenant:
			delete(l.suspended, c.ResumeTenant.Id)
		}
	}
}

// sooner takes nil for never.
func sooner(a, b *timestamppb.Timestamp) *timestamppb.Timestamp {
	if a == nil || b != nil && b.Seconds < a.Seconds {
		return b
	}
	return a
}

// changesFor leaves out the tenants and the keys that the cluster does not have, which allow nothing as it is.
// A revocation holds even for a key that is yet to be imported, so all of those are kept.
func (c *cli) changesFor(ctx context.Context, l *losses) (changes []*tollgatev1.Change, _ error) {
	for _, id := range slices.Sorted(maps.Keys(l.revoked)) {
		changes = append(changes, revokeKey(id))
	}
	for _, id := range slices.Sorted(maps.Keys(l.suspended)) {
		if tenant, err := c.admin.Tenant(ctx, id); err != nil {
			return nil, err
		} else if tenant != nil {
			changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_SuspendTenant{SuspendTenant: &tollgatev1.TenantRef{Id: id}}})
		}
	}
	ids := slices.Sorted(maps.Keys(l.expiries))
	unknown, err := c.admin.UnknownKeys(ctx, ids)
	if err != nil {
		return nil, err
	}
	ofKeys := make([]*tollgatev1.Change, len(ids))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(64)
	for i, id := range ids {
		if _, isUnknown := slices.BinarySearch(unknown, i); !isUnknown {
			readers.Go(func() (err error) {
				ofKeys[i], err = c.changeOfKey(ctx, id, l.puts[id], l.expiries[id])
				return err
			})
		}
	}
	err = readers.Wait()
	return append(changes, slices.DeleteFunc(ofKeys, func(c *tollgatev1.Change) bool { return c == nil })...), err
}

// changeOfKey returns what leaves a key no more than it had at the end of the trail, or nil if it has no more. put may be nil.
func (c *cli) changeOfKey(ctx context.Context, id string, put *tollgatev1.Key, expiry *timestamppb.Timestamp) (*tollgatev1.Change, error) {
	if put != nil {
		answer, err := adminclient.Call(ctx, c.admin, adminclient.API.GetKey, &tollgatev1.GetKeyRequest{Id: id})
		if err != nil {
			return nil, err
		}
		key := answer.Key.GetKey()
		kept := slices.DeleteFunc(slices.Clone(key.Scopes), func(scope string) bool { return !slices.Contains(put.Scopes, scope) })
		if key.Tenant != put.Tenant { // it had gone to another tenant, so it must not work for this one
			expiry = timestamppb.Now()
		} else if len(kept) < len(key.Scopes) {
			key.Scopes, key.ExpiresAt, key.IfNoWider = kept, sooner(key.ExpiresAt, expiry), true
			return putKey(key), nil
		}
	}
	if expiry == nil {
		return nil, nil
	}
	return expireKey(&tollgatev1.KeyExpiry{Id: id, ExpiresAt: expiry, KeepSooner: true}), nil
}

// replayChanges works out the changes and saves them. It begins again if a key has lost something since it was read.
func (c *cli) replayChanges(ctx context.Context, lost *losses) (changes []*tollgatev1.Change, version uint64, err error) {
	const tries = 5
	ofCallers, leftAlone, err := c.callerChanges(ctx, &lost.callers)
	if err != nil {
		return nil, 0, err
	}
	lost.gaps = append(lost.gaps, leftAlone...)
	for range tries {
		if changes, err = c.changesFor(ctx, lost); err != nil {
			break
		}
		changes = append(slices.Clip(ofCallers), changes...)
		if version, err = c.saveReplay(ctx, changes); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			break
		}
	}
	return changes, version, err
}

func (c *cli) saveReplay(ctx context.Context, changes []*tollgatev1.Change) (version uint64, _ error) {
	a := &applier{admin: c.admin}
	for from := 0; from == 0 || from < len(changes); from += partChanges { // with no changes, one empty edit gives a version
		part := changes[from:min(from+partChanges, len(changes))]
		err := a.send(ctx, part)
		if adminclient.IsTooNew(err) { // until an upgrade is finished, the log cannot check a key
			for _, change := range part {
				if key := change.GetPutKey(); key != nil {
					key.IfNoWider = false
				}
			}
			err = a.send(ctx, part)
		}
		if err != nil {
			return 0, err
		}
	}
	return a.version, nil
}
