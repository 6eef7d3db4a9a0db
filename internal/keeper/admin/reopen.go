package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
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
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	r := new(v1.ReopenLimitsResponse)
	var accounts []uint32
	what := "reopen the long windows of every tenant"
	if !req.Msg.All {
		what = "reopen the long windows of tenant " + tenant
		var err error
		if accounts, err = s.longAccountsOf(tenant); err != nil {
			return nil, err
		}
	}
	if req.Msg.FromZero {
		what += " from zero"
		// This is asked before any commit, since the refusal says that nothing changed.
		if err := s.checkFormat(ctx, &nodev1.Command{Kind: &nodev1.Command_Quota{Quota: &nodev1.QuotaCommand{Restart: []uint32{1}}}}); err != nil {
			return nil, err
		}
	}
	// The attempt is recorded first, so that none is missing from the audit trail.
	if err := s.addToAudit(ctx, "ask to "+what); err != nil {
		return nil, err
	}
	if req.Msg.All {
		if req.Msg.From == 0 {
			if err := s.reopenNew(ctx); err != nil {
				return nil, err
			}
		}
		accounts, r.Next = s.longAccountsFrom(req.Msg.From)
	}
	var commits errgroup.Group
	var granted atomic.Int64
	for part := range slices.Chunk(accounts, accountsInReopening) {
		c := &nodev1.QuotaCommand{Reopen: part}
		if req.Msg.FromZero {
			c = &nodev1.QuotaCommand{Restart: part}
		}
		commits.Go(func() error {
			result, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Quota{Quota: c}})
			granted.Add(result.Granted)
			return err
		})
	}
	err := commits.Wait()
	r.Limits, r.Granted = uint64(len(accounts)), granted.Load()
	if r.Granted > 0 {
		what += fmt.Sprintf(", granting %d units", r.Granted)
	}
	switch {
	case err == nil && r.Next == 0:
		// A note is a version, so a caller can wait for gates to have all that came before it.
		var result store.Result
		result, err = s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Note{Note: what}})
		r.Version = result.Version
	case r.Granted > 0:
		err = cmp.Or(err, s.addToAudit(ctx, "in part, "+what))
	}
	// The usual errors say that nothing changed, or that it is safe to send the request again.
	if err != nil && req.Msg.FromZero && (r.Granted > 0 || connect.CodeOf(err) == connect.CodeUnavailable) {
		err = failure(connect.CodeUnavailable, "%s could not finish, and some or all of the windows may have been granted their limits", s.Keeper.Name)
	}
	return respond(r, err)
}

// reopenNew has the log reopen the accounts that are made from now on. It returns once this keeper's record of
// long windows has every earlier one, so that no account is left out of both.
func (s *Service) reopenNew(ctx context.Context) error {
	_, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Quota{Quota: &nodev1.QuotaCommand{ReopenNew: true}}})
	for err == nil {
		behind := false
		s.Long(func(long *ledger.Long) { behind = s.Store.Ledger().Deal.Reopened() && !long.Deal.Reopened() })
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
	s.Long(func(long *ledger.Long) {
		for a := range long.Accounts(first) {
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
func (s *Service) longAccountsOf(tenant string) (accounts []uint32, err error) {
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
