package admin

import (
	"context"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A reopening grants what `tollgate quota` shows as forfeited or unreachable. Gifts between regions are not in the log, so only a survey can tell that.

func (r *reopening) grantsCommand(g *nodev1.Grants) *nodev1.Command {
	g.FromZero = r.fromZero
	return &nodev1.Command{Reopening: r.name, Kind: &nodev1.Command_Bank{Bank: &nodev1.BankCommand{Grants: g}}}
}

// surveyGrants returns the command that reopens some accounts.
func (r *reopening) surveyGrants(ctx context.Context, accounts []uint32) (*nodev1.Command, error) {
	gates := r.Cluster.Status(ctx).Gates
	standings, err := r.surveyAccounts(ctx, gates, accounts, nil)
	if err != nil {
		return nil, err
	}
	// Units that were only on their way are seldom missed twice.
	if slices.ContainsFunc(standings, func(st *standing) bool { return st != nil && st.lostAtGates+st.withAbsent > 0 }) {
		first := standings
		if standings, err = r.surveyAccounts(ctx, gates, accounts, nil); err != nil {
			return nil, err
		}
		for i, st := range standings {
			if st != nil && first[i] != nil {
				st.lostAtGates, st.withAbsent = min(st.lostAtGates, first[i].lostAtGates), min(st.withAbsent, first[i].withAbsent)
			}
		}
	}
	g := new(nodev1.Grants)
	for i, st := range standings {
		if st != nil {
			g.Grants = append(g.Grants, st.grant(accounts[i]))
		}
	}
	return r.grantsCommand(g), nil
}

// grant returns the totals that make up for all that is out of reach. The log itself works out what a restore has closed.
func (st *standing) grant(account uint32) *nodev1.WindowGrant {
	// Any bank may be a thief's, and say anything. But no more can be gone than has left the reserve, and is in no region's hands.
	gone := max(st.Limit-st.book.Reserve-st.book.Again-st.book.Withheld, 0)
	if st.book.IsClosed {
		gone = st.Spent // by the log alone
	}
	take := func(units int64) int64 {
		units = min(max(units, 0), gone)
		gone -= units
		return units
	}
	for _, share := range st.Shares {
		if !share.Unreachable {
			take(share.Share)
		}
	}
	g := &nodev1.WindowGrant{Account: account, Created: st.book.Created, WindowEnd: int64(st.book.Window.End), Lost: take(st.lostAtGates)}
	if st.withAbsent = take(st.withAbsent); !st.book.PerSubject {
		g.Forgiven = take(st.Spent)
	}
	for i, units := range st.split() {
		g.Lines = append(g.Lines, &nodev1.Move{Line: uint32(st.absent[i].Line), Replaced: units, Deposited: st.absent[i].Deposited})
	}
	return g
}

// tenantsLongAccounts returns the accounts of a tenant that can be reopened.
func (s *Service) tenantsLongAccounts(ctx context.Context, tenant string) (accounts []uint32, err error) {
	limits, err := s.limitsOf(tenant)
	if err != nil {
		return nil, err
	}
	err = s.Banks.ReadBook(ctx, func(b *book.Book) {
		for _, l := range limits {
			if a := b.Account(l.Account); a != nil && a.IsLong() {
				accounts = append(accounts, l.Account)
			}
		}
	})
	return accounts, err
}

// nextLongAccounts returns as many accounts of long windows as one request takes. next is zero if there are no more.
// The first request begins by having the log open the accounts that are made from then on, so that none is left out of both.
func (r *reopening) nextLongAccounts(ctx context.Context, from uint32) (accounts []uint32, next uint32, err error) {
	if from == 0 {
		if _, err := r.commit(ctx, r.grantsCommand(&nodev1.Grants{Later: true})); err != nil {
			return nil, 0, err
		}
	}
	err = r.Banks.ReadBook(ctx, func(b *book.Book) {
		for next = from; next < b.Size() && len(accounts) < accountsInRequest; next++ {
			if a := b.Account(next); a != nil && a.IsLong() && (r.balances || !a.IsBalance()) {
				accounts = append(accounts, next)
			}
		}
		if next >= b.Size() {
			next = 0
		}
	})
	return accounts, next, err
}
