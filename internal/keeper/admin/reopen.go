package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

const (
	// accountsInReopening bounds one entry of the log, in which each account changes up to a dozen rows.
	accountsInReopening = 1000
	// accountsInRequest bounds one request. Its answer says where the next should go on from.
	accountsInRequest = 8000
)

// ReopenLimits gives back what crashes or a restore took from open long windows.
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
	if req.Msg.All {
		accounts, r.Next = s.longAccountsFrom(req.Msg.From)
	} else {
		what = "reopen the long windows of tenant " + tenant
		var err error
		if accounts, err = s.longAccountsOf(tenant); err != nil {
			return nil, err
		}
	}
	// The attempt is recorded first, so that none is missing from the audit trail.
	if err := s.addToAudit(ctx, "ask to "+what); err != nil {
		return nil, err
	}
	var commits errgroup.Group
	commit := func(c *nodev1.QuotaCommand) {
		commits.Go(func() error {
			_, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Quota{Quota: c}})
			return err
		})
	}
	if req.Msg.All && req.Msg.From == 0 {
		commit(&nodev1.QuotaCommand{ReopenNew: true})
	}
	for part := range slices.Chunk(accounts, accountsInReopening) {
		commit(&nodev1.QuotaCommand{Reopen: part})
	}
	r.Limits = uint64(len(accounts))
	if r.Next != 0 {
		return respond(r, commits.Wait())
	}
	if err := commits.Wait(); err != nil {
		return nil, err
	}
	// A note is a version, so a caller can wait for gates to have all that came before it.
	result, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Note{Note: what}})
	r.Version = result.Version
	return respond(r, err)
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
