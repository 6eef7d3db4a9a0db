package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
)

const (
	// accountsInReopening bounds one entry of the log, in which each account changes up to a dozen rows.
	accountsInReopening = 1000
	// accountsInRequest bounds one request. Its answer says where the next should go on from.
	accountsInRequest = 8000
)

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
		if accounts, err = s.longAccountsOf(ctx, tenant); err != nil {
			return nil, err
		}
	}
	if req.Msg.FromZero {
		what += " from zero"
	}
	steps := &reopening{Service: s, fromZero: req.Msg.FromZero}
	if id := req.Msg.Id; id != "" {
		digest := sha256.Sum256([]byte(what))
		steps.name = &nodev1.Reopening{Id: id, Digest: digest[:]}
	}
	// This is asked before any commit, since the refusal says that nothing changed.
	if err := s.checkFormat(ctx, steps.command([]uint32{1})); err != nil {
		return nil, err
	}
	// The attempt is recorded first, so that none is missing from the audit trail.
	if err := s.addToAudit(ctx, "ask to "+what); err != nil {
		return nil, err
	}
	var err error
	if req.Msg.All && release.Banks {
		if accounts, r.Next, err = steps.nextLongAccounts(ctx, req.Msg.From); err != nil {
			return nil, err
		}
	} else if req.Msg.All {
		if req.Msg.From == 0 {
			if err := s.reopenNew(ctx, steps.name); err != nil {
				return nil, err
			}
		}
		accounts, r.Next = s.longAccountsFrom(req.Msg.From)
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
	name     *nodev1.Reopening // nil if the request has no id
}

func (r *reopening) command(accounts []uint32) *nodev1.Command {
	step := &nodev1.QuotaCommand{Reopen: accounts}
	if r.fromZero {
		step = &nodev1.QuotaCommand{Restart: accounts}
	}
	return &nodev1.Command{Reopening: r.name, Kind: &nodev1.Command_Quota{Quota: step}}
}

// grant reopens some accounts. It returns the units that are known to have been granted, even if it fails.
func (r *reopening) grant(ctx context.Context, accounts []uint32) (granted int64, err error) {
	var commits errgroup.Group
	var mu sync.Mutex // guards granted
	inStep := accountsInReopening
	if release.Banks {
		inStep = accountsInSurvey
	}
	for part := range slices.Chunk(accounts, inStep) {
		commits.Go(func() (err error) {
			command := r.command(part)
			if release.Banks {
				if command, err = r.surveyGrants(ctx, part); err != nil {
					return err
				}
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

// reopenNew has the log reopen the accounts that are made from now on. It returns once this keeper's record of
// long windows has every earlier one, so that no account is left out of both.
func (s *Service) reopenNew(ctx context.Context, name *nodev1.Reopening) error {
	_, err := s.commit(ctx, &nodev1.Command{Reopening: name, Kind: &nodev1.Command_Quota{Quota: &nodev1.QuotaCommand{ReopenNew: true}}})
	for err == nil {
		behind := false
		s.Long(func(record *long.Record) { behind = s.Store.Ledger().Deal.Reopened() && !record.Deal.Reopened() })
		if !behind {
			break
		}
		clock.Sleep(ctx, time.Millisecond)
		err = ctx.Err()
	}
	return err
}

// longAccountsFrom returns as many accounts of long windows as one request takes. next is zero if there are no more.
func (s *Service) longAccountsFrom(first uint32) (accounts []uint32, next uint32) {
	s.Long(func(record *long.Record) {
		for a := range record.Accounts(first) {
			if len(accounts) == accountsInRequest {
				next = a.ID
				break
			}
			accounts = append(accounts, a.ID)
		}
	})
	return accounts, next
}

// longAccountsOf returns a tenant's accounts of long windows.
func (s *Service) longAccountsOf(ctx context.Context, tenant string) (accounts []uint32, err error) {
	if release.Banks {
		return s.tenantsLongAccounts(ctx, tenant)
	}
	err = s.Store.View(func(v *store.View) error {
		if v.Tenant(tenant) == nil {
			return errNoTenant(tenant)
		}
		for _, a := range v.Accounts(tenant, s.Store.Ledger().Deal.Epoch) {
			if a.Period.Long() {
				accounts = append(accounts, a.ID)
			}
		}
		return nil
	})
	return accounts, err
}
