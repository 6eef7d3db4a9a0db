package store

import (
	"fmt"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// This file gives each limit its account in the book.

func accountName(tenant string, l *tollgatev1.Limit) []byte {
	return accountNames.named(tenant, string(accountSuffix(l)))
}

func accountSuffix(l *tollgatev1.Limit) []byte {
	return slices.Concat([]byte(l.GetName()+"\x00"), number(windowKind(l)), []byte(policy.PerOf(l)))
}

// windowKind tells apart the limits of one name that count in different accounts.
func windowKind(l *tollgatev1.Limit) (kind uint64) {
	const bucket, global = 1 << 32, 1 << 33
	if policy.IsGlobal(l) {
		kind = global
	}
	if l.GetBurst() > 0 {
		return kind | bucket | uint64(l.WindowSeconds)
	}
	return kind | uint64(book.SpecOf(l).Period)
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
	u.LimitAccounts = append(u.LimitAccounts, t.putAccount(l.Tenant, l, 0))
}

// putAccount makes or edits a limit's account. One whose limit was deleted comes back with all that it had spent,
// unless it has retired. slot is zero for a tenant's own limit.
func (t *txn) putAccount(tenant string, l *tollgatev1.Limit, slot uint32) uint32 {
	name, spec := accountName(tenant, l), book.SpecOf(l)
	spec.Slot, spec.Home = slot, t.activeHome(t.homeAfterEntry(tenant))
	id, retires := t.accountNamed(name)
	switch {
	case id == 0:
		id = t.unusedAccount()
		t.book.Create(id, spec)
	case t.hasRetired(retires):
		t.book.Create(id, spec)
	default:
		t.book.Edit(id, spec)
	}
	if retires != 0 {
		t.forgetRetirement(retirement{retires, id})
	}
	t.set(name, number(id))
	t.owners.note(id, name)
	return id
}

// retireAccount lets the account of a limit that is deleted, if there was one, be used again in due course.
func (t *txn) retireAccount(l *tollgatev1.Limit) {
	if id, _ := t.account(l); l != nil && id != 0 {
		t.retire(id, accountName(l.Tenant, l))
	}
}

func (t *txn) retire(id uint32, name []byte) {
	r := retirement{uint64(t.book.Delete(id)), id}
	t.set(name, append(number(id), number(r.at)...))
	t.set(r.row(), name)
	t.retiring.add(r)
}

func (t *txn) forgetRetirement(r retirement) {
	t.delete(r.row())
	t.retiring.remove(r)
}

func (t *txn) hasRetired(retires uint64) bool {
	return retires != 0 && retires < uint64(t.entry.Settled)
}

// unusedAccount returns the ID of an account that has retired, or else a new one.
func (t *txn) unusedAccount() uint32 {
	r, found := t.retiring.firstBefore(uint64(t.entry.Settled))
	if !found {
		return t.book.NextID()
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

// A BookedLimit is a limit with the ID of its account.
type BookedLimit struct {
	*tollgatev1.Limit
	Account uint32
}

// BookedLimits returns the limits that are in force for a tenant, in order of name.
func (v *View) BookedLimits(tenant string) (booked []BookedLimit) {
	inForce := v.PlanLimits(tenant)
	for _, value := range v.under(limits.named(tenant, "")) {
		inForce = append(inForce, v.changeIn(value).GetPutLimit())
	}
	for _, l := range inForce {
		if id, _ := v.account(l); id != 0 {
			booked = append(booked, BookedLimit{l, id})
		}
	}
	slices.SortFunc(booked, func(a, b BookedLimit) int { return strings.Compare(a.Name, b.Name) })
	return booked
}
