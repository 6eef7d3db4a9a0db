package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// accountsInRequest bounds one request. Its answer says where the next should go on from.
const accountsInRequest = 8000

// ReopenLimits grants open long windows as much as crashes or a restore took from them.
func (s *Service) ReopenLimits(ctx context.Context, req *connect.Request[v1.ReopenLimitsRequest]) (*connect.Response[v1.ReopenLimitsResponse], error) {
	tenant := req.Msg.Tenant
	if (tenant == "") != req.Msg.All {
		return nil, invalid("name one tenant, or set all")
	}
	if id := req.Msg.Id; len(id) > maxID {
		return nil, invalid("id: it has %d bytes, and may have %d", len(id), maxID)
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ReopenLimitsResponse)
	var accounts []uint32
	what := "reopen the long windows of every tenant"
	if !req.Msg.All {
		what = "reopen the long windows of tenant " + tenant
		var err error
		if accounts, err = s.tenantsLongAccounts(ctx, tenant); err != nil {
			return nil, err
		}
	}
	if req.Msg.All && req.Msg.Balances {
		what += " and their balances"
	}
	if req.Msg.FromZero {
		what += " from zero"
	}
	steps := &reopening{Service: s, fromZero: req.Msg.FromZero, balances: req.Msg.Balances}
	if id := req.Msg.Id; id != "" {
		digest := sha256.Sum256([]byte(what))
		steps.name = &nodev1.Reopening{Id: id, Digest: digest[:]}
	}
	// The attempt is recorded first, so that none is missing from the audit trail.
	if err := s.addToAudit(ctx, "ask to "+what); err != nil {
		return nil, err
	}
	var err error
	if req.Msg.All {
		if accounts, r.Next, err = steps.nextLongAccounts(ctx, req.Msg.From); err != nil {
			return nil, err
		}
	}
	r.Limits = uint64(len(accounts))
	if r.Granted, err = steps.grant(ctx, accounts); r.Granted > 0 {
		what += fmt.Sprintf(", granting %d units", r.Granted)
	}
	switch {
	case err == nil && r.Next == 0:
		// A note is a version, so a caller can wait for gates to have all that came before it.
		var result store.Result
		result, err = s.commit(ctx, &nodev1.Command{Reopening: steps.name, Kind: &nodev1.Command_Note{Note: what}})
		r.Version, r.Granted = result.Version, max(r.Granted, result.Granted)
	case r.Granted > 0:
		err = cmp.Or(err, s.addToAudit(ctx, "in part, "+what))
	}
	// The usual errors say that nothing changed, or that it is safe to send the request again.
	mayHaveGranted := r.Granted > 0 || connect.CodeOf(err) == connect.CodeUnavailable
	if err != nil && req.Msg.FromZero && mayHaveGranted {
		advice := "see what they have before you send this again"
		if steps.name != nil {
			advice = "send this again with the same id, to any keeper"
		}
		err = failure(connect.CodeUnavailable, "%s could not finish, and some or all of the windows may have been granted their limits: %s", s.Keeper.Name, advice)
	}
	return respond(r, err)
}

// A reopening commits the steps of one request.
type reopening struct {
	*Service
	fromZero bool
	balances bool              // those of every tenant are reopened too
	name     *nodev1.Reopening // nil if the request has no id
}

// grant reopens some accounts. It returns the units that are known to have been granted, even if it fails.
func (r *reopening) grant(ctx context.Context, accounts []uint32) (granted int64, err error) {
	var commits errgroup.Group
	var mu sync.Mutex // guards granted
	for part := range slices.Chunk(accounts, accountsInSurvey) {
		commits.Go(func() error {
			command, err := r.surveyGrants(ctx, part)
			if err != nil {
				return err
			}
			result, err := r.commit(ctx, command)
			mu.Lock()
			defer mu.Unlock()
			if r.name != nil { // the log keeps the sum
				granted = max(granted, result.Granted)
			} else {
				granted += result.Granted
			}
			return err
		})
	}
	err = commits.Wait()
	return granted, err
}
