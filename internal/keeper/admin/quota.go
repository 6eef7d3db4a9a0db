package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A survey takes a moment of every gate's time, so a keeper runs only a few at once, one for each
// caller, and each takes at least surveyEvery.
const (
	maxSurveys  = 16
	surveyEvery = 100 * time.Millisecond
)

// Quota tells where the units of a tenant's current windows are. It asks every gate.
func (s *Service) Quota(ctx context.Context, req *connect.Request[v1.QuotaRequest]) (*connect.Response[v1.QuotaResponse], error) {
	r, err := s.quota(ctx, req.Msg.Tenant, req.Msg.Subject)
	callerOf(ctx).hideRegions(r.GetWindows())
	return respond(r, err)
}

// hideRegions leaves a tenant only the totals of its windows, since it is told nothing of the cluster.
func (who caller) hideRegions(windows []*v1.QuotaWindow) {
	if who.role != roleTenant {
		return
	}
	for _, w := range windows {
		w.Shares, w.Reserve, w.Home, w.HomeDeclared = nil, 0, "", false
	}
}

func (s *Service) quota(ctx context.Context, tenant string, subject *string) (*v1.QuotaResponse, error) {
	who := callerOf(ctx)
	tenant, err := who.tenantToRead(tenant)
	if err != nil {
		return nil, err
	}
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	leave, err := awaitSlowWork(ctx, s.surveys)
	if err != nil {
		return nil, failure(connect.CodeUnavailable, "%s is busy with other surveys of quota: try again, or ask another keeper", s.Keeper.Name)
	}
	defer leave()
	if release.Banks {
		return s.askBanks(ctx, tenant, subject)
	}

	deal := s.Store.Ledger().Deal
	var accounts []store.LimitAccount
	err = s.Store.View(func(v *store.View) error {
		if v.Tenant(tenant) == nil {
			return errNoTenant(tenant)
		}
		accounts = v.Accounts(tenant, deal.Epoch)
		return nil
	})
	if err != nil || len(accounts) == 0 {
		return new(v1.QuotaResponse), err
	}

	began := s.Clock.Now()
	now, gates := account.TimeOf(began.Wall), deal.Latest().Gates
	var lines []*nodev1.SurveyLine
	for _, a := range accounts {
		lines = append(lines, &nodev1.SurveyLine{Account: a.ID, End: int64(a.Period.At(now).End), Subject: subjectFor(a.Put, subject)})
	}
	answers := s.AskGates(ctx, gates, &nodev1.Survey{Lines: lines})
	r := new(v1.QuotaResponse)
	for i, a := range accounts {
		answer := func(g *ledger.Gate) *nodev1.SurveyLine {
			if lines := answers[g.Number].GetLines(); lines != nil {
				return lines[i]
			}
			return nil
		}
		if a.PerSubject {
			w := &v1.QuotaWindow{
				Name: a.Name, Per: a.Put.Per, Limit: int64(a.Put.Limit), WindowSeconds: a.Put.WindowSeconds, Burst: int64(a.Put.Burst),
				Start: int64(a.Period.At(now).Start / 1000),
			}
			if r.Windows = append(r.Windows, w); lines[i].Subject != nil {
				w.Subject = subject
				describeSubject(w, deal, answer)
			}
			continue
		}
		w := describeWindow(deal, &a, now, answer)
		s.Long(func(record *long.Record) { describeLong(w, record, a.ID, now) })
		s.describeHome(w, &a)
		w.Shares = slices.DeleteFunc(w.Shares, s.isRetiredAndEmpty)
		r.Windows = append(r.Windows, w)
	}
	clock.Sleep(context.WithoutCancel(ctx), began.Mono+surveyEvery-s.Clock.Now().Mono) // even if the caller has hung up
	return r, nil
}

// subjectFor returns the number that stands for a subject, or nil unless that is of the kind that a limit is counted by.
func subjectFor(l *v1.Limit, text *string) *uint64 {
	if text != nil {
		if subject, ok := policy.ParseSubject(l, *text); ok {
			return &subject
		}
	}
	return nil
}

// describeSubject adds the answer of the one gate in each region that counts a subject. If there is none, that gate is silent.
func describeSubject(w *v1.QuotaWindow, deal *ledger.Deal, answer func(*ledger.Gate) *nodev1.SurveyLine) {
	for _, gates := range deal.Latest().Regions {
		if len(gates) == 0 {
			continue
		}
		share := &v1.QuotaShare{Region: pki.Region(gates[0].Name), Gates: uint32(len(gates)), SilentGates: 1}
		for _, g := range gates {
			if line := answer(g); line != nil && line.Subject != nil {
				share.SilentGates, share.Spent, share.Share = 0, line.Spent, line.Units
			}
		}
		w.Shares, w.Spent = append(w.Shares, share), w.Spent+share.Spent
	}
	slices.SortFunc(w.Shares, byRegion)
}

func byRegion(a, b *v1.QuotaShare) int { return cmp.Compare(a.Region, b.Region) }

// describeWindow adds up the gates' answers about an account. answer returns nil for a gate that gave none.
func describeWindow(deal *ledger.Deal, a *store.LimitAccount, now account.Time, answer func(*ledger.Gate) *nodev1.SurveyLine) *v1.QuotaWindow {
	window := a.Period.At(now)
	w := &v1.QuotaWindow{
		Name: a.Name, Limit: a.Limit, WindowSeconds: uint32((window.End - window.Start) / 1000), Start: int64(window.Start / 1000),
		Reserve: deal.Drawable(&a.Account, window),
	}
	held := int64(0)
	for _, gates := range deal.Latest().Regions {
		if len(gates) == 0 {
			continue
		}
		share := &v1.QuotaShare{Region: pki.Region(gates[0].Name), Gates: uint32(len(gates))}
		for _, g := range gates {
			line := answer(g)
			// A window's units can be told from what is spent, but a bucket that no gate has opened would look empty.
			if line == nil || line.Unopened && a.Bucket.Burst != 0 {
				share.SilentGates++
			}
			share.Share += max(line.GetUnits(), 0)
			share.Spent += line.GetSpent()
			share.RefusedWithRoom += line.GetRefusedEmpty()
			w.RefusedWithRoomToday += line.GetRefusedWithRoomToday()
			w.Refused += line.GetRefusedReached()
		}
		w.Shares = append(w.Shares, share)
		w.Spent += share.Spent
		w.RefusedWithRoom += share.RefusedWithRoom
		held += share.Share
	}
	slices.SortFunc(w.Shares, byRegion)
	if a.Bucket.Burst != 0 {
		return describeBucket(w, a, held)
	}
	w.Forfeited = max(w.Limit-w.Reserve-w.Spent-held, 0)
	return w
}

// describeLong corrects the description of a window, if that is long. The log knows each region's share of it, and what
// gates that have gone had spent. The gates that answered know only what they have spent themselves.
func describeLong(w *v1.QuotaWindow, record *long.Record, id uint32, now account.Time) {
	a := record.Account(id)
	if a == nil {
		if isLong(w) { // the limit is so new that this copy of the log lacks it
			w.Forfeited = 0
		}
		return
	}
	window := a.Period.At(now)
	division := record.Divide(a, window)
	w.Reserve, w.Spent = max(division.Reserve, 0), 0
	w.Limit, w.Granted = w.Limit+division.Granted, division.Granted
	left := division.Reserve
	for region, units := range division.Shares {
		units -= record.InDoubt(a, window, region) // nobody can spend those, unless a dead gate's marks turn up
		name := record.Region(region).GetName()
		i := slices.IndexFunc(w.Shares, func(s *v1.QuotaShare) bool { return s.Region == name })
		if name == "" { // no gate has started there, so any region may have its share
			w.Reserve += units
			left += units
			continue
		}
		if i < 0 {
			i = len(w.Shares)
			w.Shares = append(w.Shares, &v1.QuotaShare{Region: name})
		}
		share, logged := w.Shares[i], a.Share(window, region)
		share.Spent = max(share.Spent+logged.Used, logged.Spent)
		share.Share = max(units-share.Spent, 0)
		w.Spent += share.Spent
		left += units - share.Spent
		share.Unreachable = share.Share > 0 && record.OutOfReach(a, window, region)
		if share.Unreachable {
			w.Unreachable += share.Share
		}
	}
	slices.SortFunc(w.Shares, byRegion)
	if !a.Shadow && record.Unaccounted(a, window) {
		left, w.Reserve = 0, 0
		for _, share := range w.Shares {
			share.Share, share.Unreachable = 0, false
		}
	}
	w.Forfeited = max(w.Limit-w.Spent-max(left, 0), 0)
	w.Unreachable = min(w.Unreachable, max(left, 0)) // after a lowering, the shares can show more than is left
}
