// Package long is the log's record of windows of an hour or more. Such a window outlives every process, so it is dealt to
// regions and not to gates. Package broker lends a region's share to its gates.
//
// Keepers and gates read a Record, from which division.go derives the regions' shares. Only the ledger has a Writer, which
// changes it. Start with transfer.go and tenure.go.
package long

import (
	"iter"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

const (
	// BrokerLead is how far past the log's time a region's horizon is set. A region that has been silent for longer
	// when a window begins cannot have used it. It is also how long the log may lack a leader across a window's start.
	BrokerLead = 5 * time.Second
	// longMargin is how long after its end a window is still served, for calls that are charged to both sides of an edge.
	longMargin = 5 * time.Second
	// NearEdge covers both of those.
	NearEdge = 10 * time.Second
)

// A Record is the log's record of long windows. Keepers and gates each keep a copy, which they feed the ledger's updates.
// It is not safe for concurrent use.
type Record struct {
	Deal Deal
	// Time is the log's time at the last update. While any limit has long windows, an update comes every second.
	Time account.Time

	// regions has a row for each region that has had a gate. A row is replaced and never edited, since updates share it.
	regions [account.MaxRegions]*nodev1.RegionRow
	// accounts is indexed by ID, and is nil where the windows are not long. count is how many are not nil.
	accounts []*Account
	count    int
	// used is as long as accounts, and is set for any that has had a Share. So a pass need not read the idle ones.
	used []bool
	// followers is in step with the accounts that are not nil.
	followers account.Followers
	// slots holds the last lowering of each plan's limit, by the number of its slot (lowering.go).
	slots map[uint32]*nodev1.LongTermsRow
	// lastLowering is the highest loweredIn of the rows that Apply has taken in, and lastEnforcement the highest EnforcedIn.
	lastLowering, lastEnforcement uint64
	// unlisted is indexed by region, and then by place (unlisted.go). A row is replaced and never edited.
	unlisted [account.MaxRegions][]*nodev1.UnlistedRow
	// weighings has the changes of the regions' weights, oldest first (regions.go). It is replaced and never edited.
	weighings []*nodev1.Weighing
	// periods holds every long period that any account has had.
	periods []account.Period
	// counted is what absentNames last found.
	counted struct {
		row   *nodev1.RegionRow
		names int
	}
}

// An Account is an account with long windows.
type Account struct {
	account.Account
	// terms is nil until the account is lowered or reopened, or has a usual region. It is replaced and never edited.
	terms *nodev1.LongTermsRow
	// shares is indexed by the window's number modulo 2, and then by region. An entry may be left from an earlier window, as its End shows.
	shares [2][]Share
}

// A Share is how one region's part of one window differs from its opening. The zero value means that it does not.
type Share struct {
	End account.Time // of the window

	// Moved is what the region has taken from the reserve, less what it has given to it.
	Moved int64
	// Used is what the region's closed spenders have spent. Lost is what they may have spent beyond that.
	Used, Lost int64
	// LostUnder is the highest limit under which any of Lost was counted.
	LostUnder int64
	// LostLately and LentUnder count only in format 8 (format8.go).
	LostLately, LentUnder int64
	// RaisedTo is the highest ceiling up to which the region's broker has said that it lends a raise (lendingcap.go).
	RaisedTo int64
	// Uncounted is how many closed spenders never said what they had counted while the limit was a shadow (shadow.go).
	Uncounted uint32

	// Doubt bounds what the region's doubted spenders may have spent (doubt.go), and Grant is what operators have added (reopen.go).
	// Each is nil if there is none, and is replaced and never edited.
	Doubt *nodev1.Doubt
	Grant *nodev1.Grant
	// Holdings are the parts of Lost that their gates may yet give back (absentee.go). The list is replaced and never edited.
	Holdings []*nodev1.Holding

	// The rest has no bearing on the bound.

	// Spent is what the region is known to have spent. It includes Used, and lags by up to a minute and a half.
	Spent int64
	// Testified is the part of Used that witnesses have recorded, and not the broker of the time.
	Testified int64
	// Want is what the region has yet to get of its last request, which it made at the time Asked.
	// Urgent says that the region was then refusing calls.
	Want    int64
	Asked   account.Time
	Urgent  bool
	ForHeld bool  // its gates are holding calls until the units come
	Least   int64 // see Account.Least
}

// NewRecord returns the record of an empty log.
func NewRecord(d Deal) *Record { return &Record{Deal: d, slots: map[uint32]*nodev1.LongTermsRow{}} }

// Apply takes in a change to the ledger, or a part of a snapshot of it.
func (l *Record) Apply(u *nodev1.LedgerUpdate) {
	l.setDeal(l.Deal.Update(u))
	for _, row := range u.Accounts {
		l.putAccount(account.FromRow(row, l.Deal.Epoch()))
	}
	l.takeSlots(account.SlotsOf(u.Slots, l.Deal.Epoch()))
	l.applyRows(u.Long)
}

// takeSlots gives the accounts that follow some slots their new terms.
func (l *Record) takeSlots(slots account.Slots) {
	for a, t := range l.Following(slots) {
		a.Take(*t)
	}
}

// Following yields the accounts with long windows that follow some slots, as Followers.Of does.
func (l *Record) Following(slots account.Slots) iter.Seq2[*Account, *account.Terms] {
	return func(yield func(*Account, *account.Terms) bool) {
		for id, t := range l.followers.Of(slots, 0, l.IDs()) {
			prefetch.Value(l.Account(id + account.FetchAhead))
			if a := l.accounts[id]; a != nil && !yield(a, t) {
				return
			}
		}
	}
}

func (l *Record) setDeal(d Deal) {
	if d.Epoch() != l.Deal.Epoch() {
		l.enterEpoch()
	}
	l.Deal = d
}

// enterEpoch keeps only what an operator will need to reopen a window: what was known to be spent.
func (l *Record) enterEpoch() {
	l.Time, l.lastLowering, l.lastEnforcement = 0, 0, 0
	clear(l.regions[:])
	clear(l.slots)
	for a := range l.Accounts(0) {
		a.EnterEpoch()
		a.terms = termsInNewEpoch(a.terms)
		for _, shares := range a.shares {
			for i := range shares {
				shares[i] = shares[i].inNewEpoch()
			}
		}
	}
}

func (s Share) inNewEpoch() Share { return Share{End: s.End, Used: s.Spent, Spent: s.Spent} }

func termsInNewEpoch(t *nodev1.LongTermsRow) *nodev1.LongTermsRow {
	if t == nil {
		return nil
	}
	return &nodev1.LongTermsRow{Account: t.Account, Usual: t.Usual, Declared: t.Declared, Grain: t.Grain, LeftEnd: t.LeftEnd, LeftSpent: t.LeftSpent}
}

// putAccount takes in the row of any account, and keeps it if its windows are long.
func (l *Record) putAccount(a account.Account) {
	if held := l.Account(a.ID); held != nil && held.Created != a.Created {
		l.accounts[a.ID] = nil // the ID is used again
		l.count--
	}
	if !a.Period.Long() {
		return
	}
	if grown := int(a.ID) + 1 - len(l.accounts); grown > 0 {
		l.accounts = append(l.accounts, make([]*Account, grown)...)
		l.used = append(l.used, make([]bool, grown)...)
	}
	if l.accounts[a.ID] == nil {
		l.accounts[a.ID] = new(Account)
		l.count++
	}
	l.accounts[a.ID].Account = a
	l.followers.Set(a.ID, a.Slot)
	if !slices.Contains(l.periods, a.Period) {
		l.periods = append(l.periods, a.Period)
	}
}

// applyRows takes in the rows of an update, or saved ones. A saved row may be from an earlier epoch.
func (l *Record) applyRows(u *nodev1.LongUpdate) {
	l.Time = max(l.Time, account.Time(u.GetTime()))
	for _, row := range u.GetRegions() {
		l.regions[row.Region%account.MaxRegions] = row
	}
	if row := u.GetWeighings(); row != nil {
		l.weighings = row.Changes
	}
	for _, row := range u.GetUnlisted() {
		l.putUnlisted(row)
	}
	for _, row := range u.GetTerms() {
		if row.Epoch != 0 && row.Epoch != l.Deal.Epoch() {
			row = termsInNewEpoch(row)
		}
		l.lastLowering = max(l.lastLowering, loweredIn(row))
		l.lastEnforcement = max(l.lastEnforcement, row.EnforcedIn)
		if row.Slot != 0 {
			l.slots[row.Slot] = row
		} else if l.Account(row.Account) != nil {
			l.accounts[row.Account].terms = row
		}
	}
	for _, row := range u.GetShares() {
		s := Share{
			End: account.Time(row.End), Moved: row.Moved, Used: row.Used, Lost: row.Lost, LostUnder: row.LostUnder, LostLately: row.LostLately,
			Spent: row.Spent, Want: row.Want, Asked: account.Time(row.Asked), Urgent: row.Urgent, ForHeld: row.ForHeld, Doubt: row.Doubt, Grant: row.Grant, Testified: row.Testified,
			LentUnder: row.LentUnder, Holdings: row.Holdings, RaisedTo: row.RaisedTo, Uncounted: row.Uncounted, Least: row.Least,
		}
		if row.Epoch != 0 && row.Epoch != l.Deal.Epoch() {
			s = s.inNewEpoch()
		}
		if a := l.Account(row.Account); a != nil {
			l.setShare(a, int(row.Region%account.MaxRegions), s)
		}
	}
}

// Account returns an account, or nil if its windows are not long.
func (l *Record) Account(id uint32) *Account {
	if int64(id) >= int64(len(l.accounts)) {
		return nil
	}
	return l.accounts[id]
}

// Accounts yields the accounts with long windows, in order of ID, beginning at from.
func (l *Record) Accounts(from uint32) iter.Seq[*Account] {
	return func(yield func(*Account) bool) {
		for id := int(from); id < len(l.accounts); id++ {
			if a := l.Account(uint32(id)); a != nil && !yield(a) {
				return
			}
		}
	}
}

// IDs returns a number above the ID of every account with long windows.
func (l *Record) IDs() uint32 { return uint32(len(l.accounts)) }

// Empty reports whether no account has long windows.
func (l *Record) Empty() bool { return l.count == 0 }

// Periods returns every long period that an account has, and perhaps some more.
func (l *Record) Periods() []account.Period { return l.periods }

// Region returns a region's row, or nil if it has had no gate. The row's getters allow for nil.
func (l *Record) Region(region int) *nodev1.RegionRow { return l.regions[region] }

// Regions returns the rows of all regions.
func (l *Record) Regions() [account.MaxRegions]*nodev1.RegionRow { return l.regions }

// Silent reports whether a region's broker has not been heard from for a few seconds, or there is none.
func (l *Record) Silent(region int) bool {
	const silence = 3 * time.Second
	lastHeard := account.Time(l.regions[region].GetHorizon()).Add(-BrokerLead)
	return lastHeard < l.Time.Add(-silence)
}

// Window returns the account's window that ends at the given time, if it is in use or is about to be.
// At most two are, and their numbers are consecutive.
func (l *Record) Window(a *Account, end account.Time) (account.Window, bool) {
	w, ok := a.Period.Ending(end)
	return w, ok && !OverBy(w.End, l.Time) && w.Start <= l.Time.Add(NearEdge)
}

// OverBy reports whether the window with some end is no longer served at the given time of the log.
func OverBy(end, t account.Time) bool { return end.Add(longMargin) <= t }

// Windows yields the windows that Window accepts.
func (l *Record) Windows(a *Account) iter.Seq[account.Window] {
	return func(yield func(account.Window) bool) {
		first := l.oldestWindow(a)
		if yield(first) && first.End <= l.Time.Add(NearEdge) {
			yield(a.Period.At(first.End))
		}
	}
}

// Share returns a region's record of a window.
func (a *Account) Share(w account.Window, region int) Share {
	if shares := a.shares[a.Period.Number(w.Start)%2]; region < len(shares) && shares[region].End == w.End {
		return shares[region]
	}
	return Share{End: w.End}
}

func (l *Record) setShare(a *Account, region int, s Share) {
	l.used[a.ID] = true
	shares := &a.shares[a.Period.Number(s.End-1)%2]
	if region >= len(*shares) {
		grown := make([]Share, max(region+1, assumedRegions))
		copy(grown, *shares)
		*shares = grown
	}
	(*shares)[region] = s
}

// Shares yields the regions that have a record of a window, and those records.
func (a *Account) Shares(w account.Window) iter.Seq2[int, *Share] {
	return func(yield func(int, *Share) bool) {
		shares := a.shares[a.Period.Number(w.Start)%2]
		for region := range shares {
			if shares[region].End == w.End && !yield(region, &shares[region]) {
				return
			}
		}
	}
}

// InUse reports whether any region has a record of a window.
func (a *Account) InUse(w account.Window) bool {
	for range a.Shares(w) {
		return true
	}
	return false
}

// Spent returns what all regions together are known to have spent of a window.
func (a *Account) Spent(w account.Window) (units int64) {
	for _, s := range a.Shares(w) {
		units += s.Spent
	}
	return units
}

// Lost returns what the log has written off of a window. After a lowering, Division.Lost can be less.
func (a *Account) Lost(w account.Window) (units int64) {
	for _, s := range a.Shares(w) {
		units += s.Lost
	}
	return units
}

// Unreplaced returns what the log has written off of a window, less what operators have granted in its place.
func (a *Account) Unreplaced(w account.Window) (units int64) {
	for _, s := range a.Shares(w) {
		units += max(s.Lost-s.Grant.GetUnits(), 0)
	}
	return units
}

// ReopenedSince reports whether an operator has reopened a window in an entry after the given one.
func (a *Account) ReopenedSince(w account.Window, index uint64) bool {
	return a.reopeningOf(w).index > index
}

// Closed reports whether an earlier epoch may have used a window, and no operator has reopened it. Nothing of it is dealt.
func (l *Record) Closed(a *Account, w account.Window) bool {
	return l.Deal.Closed(w) && !a.ReopenedSince(w, 0)
}
