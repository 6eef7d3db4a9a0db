package store

import (
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A gate writes a tenant's whole record afresh for any change of the tenant, or of its rules, limits or accounts.
// The record holds all of the tenant's own limits, which may take 2 MB.

// copiedByteCost is for each byte of those limits. A gate copies them up to four times, into memory that it has yet to touch.
const copiedByteCost = 3 * time.Nanosecond

// These two decide what entries do, so they can change only with the format.
const (
	// sweptBytes is about how much of those limits the tenants that one entry sweeps may have.
	sweptBytes = 16 << 20
	// fewLimits come to about sweptBytes at most, even if stageAccounts tenants have them. So a sweep does not read them.
	fewLimits = 2
)

func (r *reader) countLimits(tenant string) uint64 {
	return r.readNumber(tenantCount{limitKind, tenant}.row())
}

// copyCost estimates the copying that some changes cause. It stops counting past most.
func (v *View) copyCost(changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	if v.Head.Totals.Limits == 0 {
		return 0
	}
	seen := map[string]bool{"": true}
	for _, c := range changes {
		tenant, _ := Subject(c)
		if seen[tenant] || c.GetPutKey() != nil || cost > most {
			continue
		}
		if seen[tenant] = true; v.countLimits(tenant) > 0 {
			for _, value := range v.under(limits.named(tenant, "")) {
				cost += times(len(value), copiedByteCost)
			}
		}
	}
	return cost
}

// bytesToSweep returns how much a tenant counts against sweptBytes.
func (t *txn) bytesToSweep(tenant string) (n int) {
	if t.boundsSweptBytes() && t.countLimits(tenant) > fewLimits {
		t.scanPrefix(limits.named(tenant, ""), func(_, value []byte) bool { n += len(value); return true })
	}
	return n
}

func (t *txn) boundsSweptBytes() bool {
	return t.head.Totals.Limits > fewLimits*inlineAccounts
}

// sweepsTooManyBytes reports whether the tenants of the plans that an edit gives new limits have over sweptBytes. They must be few.
func (t *txn) sweepsTooManyBytes(e planEdit) bool {
	bytes := 0
	for id, p := range e.plans {
		if prefix := planTenants.named(id, ""); t.boundsSweptBytes() && countUnready(t.plan(id), p.GetLimits()) > 0 {
			t.scanPrefix(prefix, func(key, _ []byte) bool {
				bytes += t.bytesToSweep(string(key[len(prefix):]))
				return bytes <= sweptBytes
			})
		}
	}
	return bytes > sweptBytes
}
