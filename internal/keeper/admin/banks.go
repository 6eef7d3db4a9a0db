package admin

import (
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Banks is what the API needs of quota.
type Banks interface {
	// ReadBook lends a book that has every entry that the store had applied. Calls may wait for read, so it must be brief.
	ReadBook(ctx context.Context, read func(*book.Book)) error
	// Survey asks some nodes a question, each by way of the keeper that its status names. It returns the answers that come in time, by name.
	Survey(ctx context.Context, nodes []*v1.GateStatus, question *nodev1.Survey) map[string]*nodev1.Survey
	Losses() Losses
}

// Losses is what the log shows that faults have done to open windows of an hour or more.
type Losses struct {
	ForfeitedLimits int
	SilentRegions   []string
	// These are zero unless an earlier epoch has closed windows that are yet to end.
	ClosedFrom, ClosedUntil book.Time
}

func (l Losses) describe(r *v1.StatusResponse) {
	if r.ForfeitedLimits, r.SilentQuotaRegions = uint64(l.ForfeitedLimits), l.SilentRegions; l.ClosedUntil != 0 {
		r.ClosedFrom, r.ClosedUntil = timestamppb.New(time.UnixMilli(int64(l.ClosedFrom))), timestamppb.New(time.UnixMilli(int64(l.ClosedUntil)))
	}
}

// describeBanks lists the regions' banks, in order of region.
func (s *Service) describeBanks() (banks []*v1.BankStatus) {
	summary := s.Store.Book()
	for region, post := range summary.Posts {
		if post.Line == 0 {
			continue
		}
		b := &v1.BankStatus{Region: summary.Regions[region], Bank: post.Bank.Name, Dealt: summary.Deal.Lines[region] == post.Line, Tenure: post.Tenure}
		for _, backup := range post.Backups {
			b.Backups = append(b.Backups, backup.Name)
		}
		slices.Sort(b.Backups)
		banks = append(banks, b)
	}
	slices.SortFunc(banks, func(a, b *v1.BankStatus) int { return strings.Compare(a.Region, b.Region) })
	return banks
}

func nameBanks(shares []*v1.QuotaShare, banks []*v1.BankStatus) {
	for _, share := range shares {
		if i := slices.IndexFunc(banks, func(b *v1.BankStatus) bool { return b.Region == share.Region }); i >= 0 {
			share.Bank, share.Backups = banks[i].Bank, banks[i].Backups
		}
	}
}

// accountsInSurvey keeps an answer within what keepers carry.
const accountsInSurvey = 500

// surveyAccounts asks every gate and bank about the present windows of some accounts. subjects may be nil, or have one for each.
// The result has nil for an account that is gone.
func (s *Service) surveyAccounts(ctx context.Context, gates []*v1.GateStatus, accounts []uint32, subjects []*uint64) ([]*standing, error) {
	question, statements := new(nodev1.BankSurvey), make([]book.Statement, len(accounts))
	err := s.Banks.ReadBook(ctx, func(b *book.Book) {
		now := s.now()
		for i, id := range accounts {
			if a := b.Account(id); a != nil && a.Bucket {
				statements[i] = b.Statement(id, book.Period(1).At(now))
			} else if a != nil {
				statements[i] = b.Statement(id, a.Period.At(now))
			}
			question.Balances = append(question.Balances, &nodev1.Balance{Account: id, Created: statements[i].Created, WindowEnd: int64(statements[i].Window.End)})
		}
	})
	if err != nil {
		return nil, err
	}
	for i, subject := range subjects {
		question.Balances[i].Subject = subject
	}
	nodes := slices.Clone(gates)
	for _, post := range s.Store.Book().Posts {
		if post.Bank.Keeper {
			nodes = append(nodes, &v1.GateStatus{Name: post.Bank.Name, Keeper: post.Bank.Name})
		}
	}
	inReach := slices.DeleteFunc(slices.Clone(nodes), func(g *v1.GateStatus) bool { return g.Keeper == "" })
	answers, regions := s.Banks.Survey(ctx, inReach, &nodev1.Survey{Bank: question}), map[string][]nodeAnswer{}
	for i, n := range nodes {
		a := nodeAnswer{answers[n.Name].GetBank(), i < len(gates) && !n.Front}
		if len(a.GetBalances()) != len(accounts) {
			a.BankSurvey = nil
		}
		regions[pki.Region(n.Name)] = append(regions[pki.Region(n.Name)], a)
	}
	standings := make([]*standing, len(accounts))
	for i := range statements {
		if statements[i].Period != 0 {
			standings[i] = newStanding(&statements[i], regions, i)
		}
	}
	return standings, nil
}

// askBanks tells where the units of a tenant's present windows are.
func (s *Service) askBanks(ctx context.Context, tenant string, subject *string) (*v1.QuotaResponse, error) {
	r := new(v1.QuotaResponse)
	limits, err := s.limitsPaidBy(tenant)
	limits = slices.DeleteFunc(limits, func(l store.BookedLimit) bool { return l.GetEnvoy().GetKind() != descriptor.Counted }) // these have no units
	if err != nil || len(limits) == 0 {
		return r, err
	}
	next := time.Now().Add(surveyEvery)
	defer func() { clock.Sleep(context.WithoutCancel(ctx), time.Until(next)) }() // even if the caller has hung up
	gates, banks := s.Cluster.Status(ctx).Gates, s.describeBanks()
	for part := range slices.Chunk(limits, accountsInSurvey) {
		accounts, subjects := make([]uint32, len(part)), make([]*uint64, len(part))
		for i, l := range part {
			accounts[i], subjects[i] = l.Account, subjectFor(l.Limit, subject)
		}
		standings, err := s.surveyAccounts(ctx, gates, accounts, subjects)
		if err != nil {
			return nil, err
		}
		for i, st := range standings {
			if st == nil {
				continue
			}
			w := st.QuotaWindow
			w.Scope = part[i].Scope
			if w.Name, w.Per = policy.NameFor(tenant, part[i].Limit), part[i].Per; part[i].Tenant != tenant {
				w.Parent = part[i].Tenant
			}
			if w.Shares = slices.DeleteFunc(w.Shares, s.isRetiredAndEmpty); subjects[i] != nil && w.Per != "" {
				w.Subject = subject
			} else if w.Per != "" {
				w.Shares = nil
			}
			if w.Open = part[i].Open; w.Open {
				w.Start, w.WindowSeconds = 0, 0
			}
			nameBanks(w.Shares, banks)
			r.Windows = append(r.Windows, w)
		}
	}
	return r, nil
}

// awaitDeal returns once the latest deal is in force, so that a limit which is made next is dealt by it. That takes about 2 s.
// It gives up in time, since the change has been saved.
func (s *Service) awaitDeal(ctx context.Context) {
	const margin = 100 * time.Millisecond // for the log's time, which goes by other clocks
	ctx, cancel := clock.WithTimeoutAwake(ctx, majorityTimeout)
	defer cancel()
	for d := s.Store.Book().Deal; !d.Sealed() || s.now() <= d.From.Add(margin); d = s.Store.Book().Deal {
		if !clock.Sleep(ctx, margin/4) {
			return
		}
	}
}

func (s *Service) now() book.Time { return book.Time(s.Clock.Now().Wall / int64(time.Millisecond)) }

// limitsOf returns a tenant's limits, with their accounts.
func (s *Service) limitsOf(tenant string) (limits []store.BookedLimit, err error) {
	err = s.Store.View(func(v *store.View) error {
		if v.Tenant(tenant) == nil {
			return errNoTenant(tenant)
		}
		limits = v.BookedLimits(tenant)
		return nil
	})
	return limits, err
}
