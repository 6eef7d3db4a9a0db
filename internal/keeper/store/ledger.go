package store

import (
	"fmt"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// This file applies the log to the quota ledger, and gives each limit its account.

// Ledger returns what a keeper needs to know of the ledger, as of the last Apply.
func (s *Store) Ledger() *ledger.Summary { return s.summary.Load() }

// summarize publishes what other goroutines may know of quota.
func (s *Store) summarize() {
	s.summary.Store(s.ledger.Summary())
	s.bookSummary.Store(s.book.Summary())
	s.accounts.Store(max(s.ledger.NextID(), s.book.NextID()))
}

// beginEntry tells the ledger of an entry, before the entry's command is applied.
func (t *txn) beginEntry(history uint64) {
	e := t.entry
	t.ledgerEntry = ledger.Entry{Index: e.Index, Time: account.Time(e.Time), Keeper: e.Member, Incarnation: e.Incarnation, Epoch: replog.Epoch(history, e.Era)}
	t.ledgerEntry.Settled, t.ledgerEntry.OpensNew = account.Time(e.Settled), e.Witnessed
	for _, span := range e.Used {
		t.ledgerEntry.Closed = append(t.ledgerEntry.Closed, span.From, span.To)
	}
	last := t.ledger.Deal().Epoch
	t.ledger.Begin(t.ledgerEntry)
	if release.Banks {
		t.book.Begin(book.Entry{Index: e.Index, Time: book.Time(e.Time), Epoch: t.ledgerEntry.Epoch, Closed: t.ledgerEntry.Closed})
	}
	if last != t.ledgerEntry.Epoch {
		t.enterEpochWithCarried(history)
	}
}

// endEntry puts what an entry changed in the feed, as one message.
func (t *txn) endEntry() {
	m := &nodev1.Feed{Ledger: t.ledger.End(), Time: t.entry.Time, Format: t.raised, Chapter: t.beginChapter()}
	if t.raised = 0; m.Chapter != nil { // so that a gate which ran all through a migration finds out
		m.Format = t.head.Format
	}
	if release.Banks {
		m.Ledger, m.Book = nil, t.book.End()
	}
	if t.published != nil {
		m.Kind = &nodev1.Feed_Update{Update: t.published}
	} else if m.Ledger != nil || m.Book != nil || m.Chapter != nil {
		m.Index = t.entry.Index // an update would have carried it as its version
	} else {
		return
	}
	t.head.FeedIndex = t.entry.Index
	t.head.FeedTime = t.entry.Time
	t.published = nil
	t.updates = append(t.updates, update{index: t.entry.Index, version: t.head.Version, time: t.entry.Time, feed: t.encode(m)})
}

// feedIndex returns the index of the last entry that gates are told of.
func feedIndex(head *nodev1.Head) uint64 { return max(head.FeedIndex, head.Version) }

func accountName(tenant string, l *tollgatev1.Limit) []byte {
	return accountNames.named(tenant, string(accountSuffix(l)))
}

func accountSuffix(l *tollgatev1.Limit) []byte {
	return slices.Concat([]byte(l.GetName()+"\x00"), number(windowKind(l)), []byte(policy.PerOf(l)))
}

// windowKind tells apart the limits of one name that count in different accounts.
func windowKind(l *tollgatev1.Limit) uint64 {
	const bucket = 1 << 32
	if l.GetBurst() > 0 {
		return bucket | uint64(l.WindowSeconds)
	}
	return uint64(account.PeriodOf(l))
}

// shareAccount reports whether two limits would share an account, if one tenant had them in turn.
func shareAccount(a, b *tollgatev1.Limit) bool {
	return a.GetName() == b.GetName() && windowKind(a) == windowKind(b) && policy.PerOf(a) == policy.PerOf(b)
}

// account returns a limit's account or zero, and when that retires if the limit has been deleted.
func (r *reader) account(l *tollgatev1.Limit) (id uint32, retires uint64) {
	return r.accountNamed(accountName(l.GetTenant(), l))
}

func (r *reader) accountNamed(name []byte) (id uint32, retires uint64) {
	value, _ := r.get(name)
	return uint32(numberIn(value)), numberIn(afterNumber(value))
}

// putLimit is called before a limit's row is written.
func (t *txn) putLimit(l *tollgatev1.Limit, u *nodev1.Update) {
	if old := t.Limit(l.Tenant, l.Name); old != nil && !shareAccount(old, l) {
		t.retireAccount(old)
	}
	u.LimitAccounts = append(u.LimitAccounts, t.putAccount(l.Tenant, l, nil))
}

// putAccount makes or edits a limit's account. One whose limit was deleted comes back with all that it had spent.
// slot is nil for a tenant's own limit.
func (t *txn) putAccount(tenant string, l *tollgatev1.Limit, slot *nodev1.Slot) uint32 {
	if release.Banks {
		return t.putBookAccount(tenant, l, slot.GetNumber())
	}
	name, terms := accountName(tenant, l), account.TermsOf(l)
	if slot != nil {
		terms = account.SlotTerms(slot, t.ledger.Deal().Epoch)
	}
	id, retires := t.accountNamed(name)
	terms.Tenant, terms.Home = tenant, t.homeAfterEntry(tenant)
	switch {
	case id == 0:
		id = t.unusedAccount()
		t.ledger.Create(id, terms)
	case t.hasRetired(retires): // a new account is dealt to the gates that are up now
		t.ledger.Create(id, terms)
	case t.ledger.Account(id).HasLapsed(t.trustedTime()): // the old account retires with no name
		t.set(retirement{retires, id}.row(), nil)
		id, retires = t.unusedAccount(), 0
		t.ledger.Create(id, terms)
	default:
		t.ledger.Edit(id, terms)
		t.ledger.SetHome(id, terms.Home)
	}
	t.openCarried(name, id)
	if retires != 0 {
		t.forgetRetirement(retirement{retires, id})
	}
	t.set(name, number(id))
	return id
}

// retireAccount lets the account of a limit that is deleted, if there was one, be used again in due course.
func (t *txn) retireAccount(l *tollgatev1.Limit) {
	if id, _ := t.account(l); l != nil && id != 0 {
		t.retire(id, accountName(l.Tenant, l))
	}
}

func (t *txn) retire(id uint32, name []byte) {
	r := retirement{account: id}
	if release.Banks {
		r.at = uint64(t.book.Delete(id))
	} else {
		r.at = uint64(t.ledger.Delete(id))
	}
	t.set(name, append(number(id), number(r.at)...))
	t.set(r.row(), name)
	t.retiring.add(r)
}

func (t *txn) forgetRetirement(r retirement) {
	t.delete(r.row())
	t.retiring.remove(r)
}

func (t *txn) hasRetired(retires uint64) bool {
	return retires != 0 && account.Time(retires) < t.trustedTime()
}

// trustedTime returns the time by which accounts lapse and retire.
func (t *txn) trustedTime() account.Time { return t.ledger.Trusted(account.Time(t.entry.Settled)) }

// unusedAccount returns the ID of an account that has retired, or else a new one.
func (t *txn) unusedAccount() uint32 {
	r, found := t.retiring.firstBefore(uint64(t.trustedTime()))
	if !found {
		return max(t.ledger.NextID(), t.book.NextID()) // one of them has no accounts
	}
	name, found := t.get(r.row())
	if !found {
		t.check(fmt.Errorf("%w: the retirement of account %d is missing", errCorrupt, r.account))
	}
	t.forgetRetirement(r)
	if len(name) > 0 {
		t.delete(name)
	}
	return r.account
}

func (t *txn) saveLedger() {
	t.check(t.ledger.Save(func(key, value []byte) {
		if value == nil {
			t.delete(ledgerRows.row(key))
		} else {
			t.set(ledgerRows.row(key), value)
		}
	}))
}

func (v *View) loadLedger() *ledger.Ledger {
	l := ledger.New()
	for _, value := range v.under(ledgerRows.row()) {
		if err := l.Load(value); err != nil {
			v.check(fmt.Errorf("%w: %w", errCorrupt, err))
			break
		}
	}
	l.ResolveSlots(v.slots(l.Deal().Epoch))
	return l
}

// quotaParts writes the part of a snapshot that is about quota.
func (v *View) quotaParts(write func(*nodev1.Feed)) {
	if release.Banks {
		for part := range v.BookParts {
			write(&nodev1.Feed{Book: part})
		}
		return
	}
	for part := range v.LedgerParts {
		write(&nodev1.Feed{Ledger: part})
	}
}

// LedgerParts yields the ledger for a snapshot.
func (v *View) LedgerParts(yield func(*nodev1.LedgerUpdate) bool) {
	var epoch uint64
	var slots account.Slots
	v.savedLedgerParts(func(part *nodev1.LedgerUpdate) bool {
		if part.Epoch != nil { // it comes before any account
			epoch, slots = part.Epoch.Epoch, v.slots(part.Epoch.Epoch)
		}
		for i, row := range part.Accounts {
			part.Accounts[i] = slots.Resolve(row, epoch)
		}
		return yield(part)
	})
}

func (v *View) savedLedgerParts(yield func(*nodev1.LedgerUpdate) bool) {
	const accountsInPart, rostersInPart = 4096, 8
	part, size := new(nodev1.LedgerUpdate), 0
	for _, value := range v.under(ledgerRows.row()) {
		v.check(ledger.AddToSnapshot(part, value))
		size += len(value)
		if size >= partBytes || len(part.Accounts)+len(part.Long.GetTerms())+len(part.Long.GetShares()) >= accountsInPart || len(part.Rosters) == rostersInPart {
			if !yield(part) {
				return
			}
			part, size = new(nodev1.LedgerUpdate), 0
		}
	}
	yield(part)
}

// A LimitAccount is a limit with its account.
type LimitAccount struct {
	Name string
	account.Account
	Put *tollgatev1.Limit // as the operator wrote it
}

// Accounts returns the accounts of a tenant's limits, in order of name.
func (v *View) Accounts(tenant string, epoch uint64) (accounts []LimitAccount) {
	inForce := v.PlanLimits(tenant)
	slots := account.SlotsOf(v.plan(v.Tenant(tenant).GetPlan()).GetSlots(), epoch)
	for _, value := range v.under(limits.named(tenant, "")) {
		inForce = append(inForce, v.changeIn(value).GetPutLimit())
	}
	for _, l := range inForce {
		row := new(nodev1.LedgerRow)
		if id, _ := v.account(l); v.read(ledgerRows.row(ledger.AccountKey(id)), row) {
			accounts = append(accounts, LimitAccount{l.Name, account.FromRow(slots.Resolve(row.GetAccount(), epoch), epoch), l})
		}
	}
	slices.SortFunc(accounts, func(a, b LimitAccount) int { return strings.Compare(a.Name, b.Name) })
	return accounts
}
