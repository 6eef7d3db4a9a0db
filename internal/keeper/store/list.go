package store

import (
	"bytes"
	"encoding/hex"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A Page asks for a part of a list.
type Page struct {
	From []byte // empty, or the `next` of the page before
	Size int
}

// A page ends early rather than grow too large or take too long.
const (
	pageBytes = 2 << 20
	scanBytes = 64 << 20
)

// list returns a page of what pick finds in the rows under a prefix. next is empty at the end of the list.
func list[T any](v *View, prefix []byte, p Page, pick func(key, value []byte) *T) (items []*T, next []byte) {
	seen, bytes := 0, 0
	for key, value := range v.between(slices.Concat(prefix, p.From), prefixEnd(prefix)) {
		if len(items) >= p.Size || bytes >= pageBytes || seen >= scanBytes {
			return items, slices.Clone(key[len(prefix):])
		}
		seen += len(key) + len(value)
		if item := pick(key, value); item != nil {
			items, bytes = append(items, item), bytes+len(value)
		}
	}
	return items, nil
}

// Tenants lists the tenants whose ids begin with prefix.
func (v *View) Tenants(prefix string, p Page) ([]*tollgatev1.Tenant, []byte) {
	return list(v, tenants.row([]byte(prefix)), p, func(_, value []byte) *tollgatev1.Tenant { return v.changeIn(value).GetPutTenant() })
}

// Rules lists a tenant's rules, or all if tenant is nil.
func (v *View) Rules(tenant *string, p Page) ([]*tollgatev1.Rule, []byte) {
	prefix := rules.row()
	if tenant != nil {
		prefix = rules.named(*tenant, "")
	}
	return list(v, prefix, p, func(_, value []byte) *tollgatev1.Rule { return v.changeIn(value).GetPutRule() })
}

// Limits lists a tenant's limits, or all if tenant is empty.
func (v *View) Limits(tenant string, p Page) ([]*tollgatev1.Limit, []byte) {
	prefix := limits.row()
	if tenant != "" {
		prefix = limits.named(tenant, "")
	}
	return list(v, prefix, p, func(_, value []byte) *tollgatev1.Limit { return v.changeIn(value).GetPutLimit() })
}

// profilesOf returns the numbers of a tenant's profiles.
func (v *View) profilesOf(tenant string) map[uint32]bool {
	numbers := map[uint32]bool{}
	for _, value := range v.under(profileNames.named(tenant, "")) {
		numbers[uint32(numberIn(value))] = true
	}
	return numbers
}

// Sessions lists those that outlive now, soonest to expire first: a key's, or all if key is empty.
func (v *View) Sessions(key []byte, now time.Time, p Page) ([]*tollgatev1.SessionInfo, []byte) {
	return list(v, sessions.row(), p, func(row, owner []byte) *tollgatev1.SessionInfo {
		if len(row) < 1+idSize {
			return nil
		}
		id := len(row) - idSize
		expiry := time.UnixMilli(int64(numberIn(row[1:id])))
		if !expiry.After(now) || len(key) > 0 && !bytes.Equal(owner, key) {
			return nil
		}
		return &tollgatev1.SessionInfo{Id: hex.EncodeToString(row[id:]), Key: hex.EncodeToString(owner), ExpiresAt: timestamppb.New(expiry)}
	})
}

// Tokens lists the admin tokens, by name.
func (v *View) Tokens(p Page) ([]*tollgatev1.Token, []byte) {
	return list(v, tokenNames.row(), p, func(_, hash []byte) *tollgatev1.Token { return v.Token(hash) })
}

// ShadowRules returns those of a tenant's rules that are not enforced.
func (v *View) ShadowRules(tenant string) (found []*tollgatev1.Rule) {
	count := int(v.readNumber(tenantCount{shadowKind, tenant}.row()))
	for _, value := range v.under(rules.named(tenant, "")) {
		if len(found) == count {
			break
		}
		if r := v.changeIn(value).GetPutRule(); r.GetShadow() {
			found = append(found, r)
		}
	}
	return found
}
