package store

import tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"

// Every gate keeps every key and every set of scopes for ever. So a tenant's tokens may add only so
// many, counted since an operator last created a token for that tenant. An operator's are not counted.
const (
	maxAddedKeys   = 100_000
	maxAddedScopes = 1 << 20 // bytes, roughly as a gate holds them

	profileBytes = 128
	scopeBytes   = 16 // beside its text
)

// additions is what one tenant's tokens have added.
type additions struct {
	tenant string // empty if an edit adds nothing that counts
	keys   uint64
	scopes uint64 // in bytes
}

func additionsRow(tenant string) []byte { return counts.row([]byte("+" + tenant)) }

// additions returns the totals as they would be after some changes, made with a tenant's token.
func (t *txn) additions(tenant string, changes []*tollgatev1.Change, inherited inheritances) (a additions) {
	if tenant == "" {
		return a
	}
	seen := map[string]bool{}
	isNew := func(row []byte) bool {
		defer func() { seen[string(row)] = true }()
		return !seen[string(row)] && !t.has(row)
	}
	for _, c := range changes {
		key := c.GetPutKey()
		if key == nil {
			continue
		}
		id, _ := ParseID(key.Id)
		if isNew(keys.row(id)) {
			a.keys++
		}
		if former := inherited[string(id)]; isNew(profileName(tenant, key.Scopes, former)) {
			a.scopes += profileBytes + uint64(len(former))
			for _, scope := range scopeSet(key.Scopes) {
				a.scopes += scopeBytes + uint64(len(scope))
			}
		}
	}
	if a == (additions{}) {
		return a
	}
	before, _ := t.get(additionsRow(tenant))
	return additions{tenant: tenant, keys: a.keys + numberIn(before), scopes: a.scopes + numberIn(afterNumber(before))}
}

// vet refuses totals that are over the bounds.
func (a additions) vet() Result {
	const advice = "ask an operator to put these keys, or to create a new token for the tenant, which starts the count again"
	switch {
	case a.keys > maxAddedKeys:
		return refuse(Invalid, "the tokens of tenant %q would have added %d keys, and may add %d: %s", a.tenant, a.keys, maxAddedKeys, advice)
	case a.scopes > maxAddedScopes:
		return refuse(Invalid, "the tokens of tenant %q would have added %d bytes of distinct sets of scopes, and may add %d: use a set that one of its keys has had, or %s",
			a.tenant, a.scopes, maxAddedScopes, advice)
	}
	return Result{}
}

func (t *txn) saveAdditions(a additions) {
	if a.tenant != "" {
		t.set(additionsRow(a.tenant), append(number(a.keys), number(a.scopes)...))
	}
}
