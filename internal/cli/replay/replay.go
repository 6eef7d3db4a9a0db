// Package replay takes from a restored cluster what an audit trail had taken away since its backup.
//
// It gives nothing. So it repeats a change only if that cannot allow a call which is now refused, and names as
// a gap each thing that may still allow more than it did at the trail's end.
package replay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// An Outcome is what a replay did.
type Outcome struct {
	Version         uint64
	Changes, Tokens int
	Finished        bool // gates had been waiting for this replay
	// Gaps name the protections that were not restored. Notes are what else the operator should know.
	Gaps, Notes []string
}

type replayer struct {
	*Trail
	Outcome
	admin            *adminclient.Client
	awaited          bool     // gates decide nothing until this replay is done
	lacksRevocations bool     // or may, so gates must go on waiting
	forgotten        []string // the revoked ids that now name no key
	firstRead        sync.Map // by id, the *v1.KeyInfo of each key that the trail put, as this replay found it
}

// Run replays a trail, the most urgent kinds of change first. It fails only if it cannot revoke the keys: any later failure is a gap.
func Run(ctx context.Context, admin *adminclient.Client, t *Trail) (Outcome, error) {
	r := &replayer{Trail: t, Outcome: Outcome{Gaps: slices.Clone(t.gaps)}, admin: admin}
	if err := r.revokeKeys(ctx); err != nil {
		return Outcome{}, err
	}
	status, err := admin.Status(ctx) // after a write, so the keeper is current
	r.awaited = err != nil || status.AwaitsReplay
	r.lacksRevocations = len(t.gaps) > 0 || t.last == 0
	for _, step := range []struct {
		what string
		run  func(context.Context) error
	}{
		{"restore the claims behind voided revocations", r.restoreClaims},
		{"revoke JWTs", r.revokeJWTs},
		{"expire keys and take their scopes", r.narrowKeys},
		{"delete issuers", r.deleteIssuers},
		{"reserve scopes", r.reserveScopes},
		{"lower plans", r.lowerPlans},
		{"suspend tenants and restrict their rules and limits", r.restrictTenants},
		{"use up the ids of grants", r.withholdGrants},
		{"revoke the ids that now name no key", r.revokeForgottenKeys},
		{"end the restored sessions, of which some may have been ended since the backup", r.endSessions},
		{"delete webhooks", r.deleteWebhooks},
		{"revoke admin tokens", r.revokeTokens}, // last, in case the command is using one of them
	} {
		if err := step.run(ctx); err != nil {
			r.addLack("could not %s: %v", step.what, err)
		}
	}
	if err := r.finish(ctx); err != nil {
		r.addGap("gates still refuse every call, since %v: replay a whole trail, or revoke the rest by hand and run `tollgate replay --none-missing`", err)
	}
	if r.lastImport != 0 {
		r.Notes = append(r.Notes, "a trail does not list the keys of an import: unless you have, repeat the imports since the backup")
	}
	return r.Outcome, nil
}

// finish lets the gates of a restored cluster decide again, unless revocations may still be missing.
func (r *replayer) finish(ctx context.Context) error {
	if !r.awaited {
		return nil
	} else if r.lacksRevocations {
		return errors.New("revocations may be missing")
	}
	answer, err := adminclient.Write(ctx, r.admin, adminclient.API.FinishRestore, &v1.FinishRestoreRequest{Replayed: r.last})
	r.Version, r.Finished = max(r.Version, answer.GetVersion()), err == nil
	return err
}

func (o *Outcome) addGap(format string, args ...any) {
	o.Gaps = append(o.Gaps, fmt.Sprintf(format, args...))
}

// addLack is addGap for one that may hide a revocation.
func (r *replayer) addLack(format string, args ...any) {
	r.lacksRevocations = true
	r.addGap(format, args...)
}

func (r *replayer) reserveScopes(ctx context.Context) error {
	var changes []*v1.Change
	for _, scope := range slices.Sorted(maps.Keys(r.reserved)) {
		changes = append(changes, &v1.Change{Kind: &v1.Change_ReserveScope{ReserveScope: &v1.ScopeRef{Scope: scope}}})
	}
	return r.save(ctx, changes)
}

// endSessions ends them all, since a trail does not say which were ended.
func (r *replayer) endSessions(ctx context.Context) error {
	answer, err := adminclient.Write(ctx, r.admin, adminclient.API.EndRestoredSessions, &v1.EndRestoredSessionsRequest{})
	if err != nil {
		return err
	}
	if r.Version = max(r.Version, answer.Version); answer.Ended > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("a trail does not say which sessions were ended, so every session has been (%d in all): their owners must start new ones", answer.Ended))
	}
	return nil
}

func (r *replayer) deleteWebhooks(ctx context.Context) error {
	if len(r.webhooks) == 0 {
		return nil
	}
	webhooks, err := adminclient.Collect(r.admin.Webhooks(ctx))
	for _, w := range slices.DeleteFunc(webhooks, func(w *v1.Webhook) bool { return w.Version > r.webhooks[w.Name] }) {
		answer, err := adminclient.Write(ctx, r.admin, adminclient.API.DeleteWebhook, &v1.DeleteWebhookRequest{Name: w.Name})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return fmt.Errorf("%s: %w", w.Name, err)
		}
		r.Version, r.Changes = max(r.Version, answer.GetVersion()), r.Changes+1
	}
	return err
}

func (r *replayer) revokeTokens(ctx context.Context) error {
	if len(r.tokens) == 0 {
		return nil
	}
	tokens, err := adminclient.Collect(r.admin.Tokens(ctx))
	for _, t := range slices.DeleteFunc(tokens, func(t *v1.Token) bool { return t.Version > r.tokens[t.Name] }) {
		answer, err := adminclient.Write(ctx, r.admin, adminclient.API.RevokeToken, &v1.RevokeTokenRequest{Name: t.Name})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return fmt.Errorf("%s: %w", t.Name, err)
		}
		r.Version, r.Tokens = max(r.Version, answer.GetVersion()), r.Tokens+1
	}
	return err
}

// partChanges is how many changes are sent at once. Every node takes some 30 ms over so many.
const partChanges = 1000

// save sends changes in parts. One that the cluster finds invalid becomes a gap, and holds up no other.
func (r *replayer) save(ctx context.Context, changes []*v1.Change) error {
	return r.saveInParts(ctx, "", changes, partChanges)
}

func (r *replayer) saveInParts(ctx context.Context, idPrefix string, changes []*v1.Change, size int) error {
	for part := range slices.Chunk(changes, size) {
		switch err := r.sendAs(ctx, idPrefix, part); {
		case err == nil:
		case !isRefusalOfAChange(err):
			return err
		case len(part) == 1 && part[0].GetGrantUnits() != nil:
			g := part[0].GetGrantUnits()
			r.addGap("grant %q to %s/%s may have been spent, and would count again if it were sent again: put its tenant and its balance, and run this again (%v)", g.Id, g.Tenant, g.Limit, err)
		case len(part) == 1:
			r.lacksRevocations = r.lacksRevocations || part[0].GetRevokeKey() != nil || part[0].GetRevokeJwt() != nil
			r.addGap("could not repeat %v: %v", part[0], err)
		default:
			if err := r.saveInParts(ctx, idPrefix, part, (len(part)+1)/2); err != nil {
				return err
			}
		}
	}
	return nil
}

func isRefusalOfAChange(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeInvalidArgument || code == connect.CodeFailedPrecondition
}

func (r *replayer) send(ctx context.Context, changes []*v1.Change) error {
	return r.sendAs(ctx, "", changes)
}

func (r *replayer) sendAs(ctx context.Context, idPrefix string, changes []*v1.Change) error {
	answer, err := adminclient.Write(ctx, r.admin, adminclient.API.Apply, &v1.ApplyRequest{Id: idPrefix + strings.ToLower(rand.Text()), Changes: changes, KeepAuthors: true})
	if err == nil {
		r.Version, r.Changes = max(r.Version, answer.Version), r.Changes+len(changes)
	}
	return err
}

// readEach reads something for each id, many at a time.
func readEach[T any](ctx context.Context, ids []string, read func(ctx context.Context, id string) (T, error)) ([]T, error) {
	all := make([]T, len(ids))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(64)
	for i, id := range ids {
		readers.Go(func() (err error) {
			all[i], err = read(ctx, id)
			return err
		})
	}
	return all, readers.Wait()
}
