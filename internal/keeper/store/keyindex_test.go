package store

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// pages returns the ids of a tenant's keys, and the tokens that led from page to page.
func (r *rig) pages(tenant string, size int) (ids, tokens []string) {
	for p, more := (Page{Size: size}), true; more; more = p.From != nil {
		r.view(func(v *View) {
			found, next := v.Keys(tenant, p)
			for _, k := range found {
				ids = append(ids, k.Key.Id)
			}
			p.From, tokens = next, append(tokens, hex.EncodeToString(next))
		})
	}
	return ids, tokens
}

// The ids share prefixes, and keys move between tenants and scopes by edit and by import, so the index has stale and shared rows.
func TestATenantsKeysAreListedOnceAndInOrder(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, owners := open(t, vfs.NewMem()), map[string]string{}
		r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`))
		for step := range rapid.IntRange(1, 40).Draw(t, "steps") {
			id := make([]byte, idSize)
			id[0], id[4] = rapid.SampledFrom([]byte{0, 1, 2, 3, 0xff}).Draw(t, "prefix"), rapid.ByteRange(0, 3).Draw(t, "rest")
			tenant, scope := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "tenant"), rapid.IntRange(0, 2).Draw(t, "scope")
			c := edit("", `{"putKey":{"id":"%x","tenant":%q,"scopes":["%d"]}}`, id, tenant, scope)
			if rapid.Bool().Draw(t, "by import") {
				c = importing(fmt.Sprint(step), tenant, 0, 1)
				c.GetImport().Keys.Ids = id
			}
			r.saves(c)
			owners[hex.EncodeToString(id)] = tenant
		}
		for _, tenant := range []string{"a", "b", ""} {
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(id string) bool { return tenant != "" && owners[id] != tenant })
			if got, _ := r.pages(tenant, rapid.IntRange(1, 5).Draw(t, "size")); !slices.Equal(got, want) {
				t.Fatalf("tenant %q has %q, and the list is %q", tenant, want, got)
			}
		}
	})
}

// If they did, a tenant could move a page's start until its end changed, and so spell out a stranger's id.
func TestATenantsPagesDoNotDependOnStrangersKeys(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`))
	r.saves(importing("i", "a", 0, 30))
	ids, tokens := r.pages("a", 2)
	ends := func() (all []string) { // of pages that start where the tenant chooses
		r.view(func(v *View) {
			for first := range 256 {
				for _, second := range []byte{0, 0xff} {
					_, next := v.Keys("a", Page{Size: 2, From: []byte{byte(first), second}})
					all = append(all, hex.EncodeToString(next))
				}
			}
		})
		return all
	}
	endsAlone := ends()
	strangers := importing("i", "b", 30, 3000)
	for n := range 30 { // these begin as the tenant's own do
		copy(idAt(strangers.GetImport().Keys.Ids, n), id(n)[:idPrefixSize])
	}
	r.saves(strangers)
	if idsNow, tokensNow := r.pages("a", 2); len(ids) != 30 || !slices.Equal(ids, idsNow) || !slices.Equal(tokens, tokensNow) {
		t.Errorf("alone: %q by %q\namong strangers: %q by %q", ids, tokens, idsNow, tokensNow)
	}
	if !slices.Equal(endsAlone, ends()) {
		t.Error("strangers' keys moved the end of a page")
	}
}

func TestAKeyKeepsWhenItWasMadeAndGatesNeverGetItsName(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a"}}, {"putKey":{"id":"K1","tenant":"a","name":"billing job","hint":"a1b2"}}`))
	made := r.time / 1000
	r.pass(1e12)
	r.saves(keyed(`{"expireKey":{"id":"K1","expiresAt":"2040-01-01T00:00:00Z"}}`))
	if k := r.key(1); k.Key.Name != "billing job" || k.Key.Hint != "a1b2" || k.CreatedAt.GetSeconds() != made {
		t.Errorf("after its expiry was set: %v", k)
	}
	r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a","name":"renamed"}}`))
	if k := r.key(1); k.Key.Name != "renamed" || k.CreatedAt.GetSeconds() != made {
		t.Errorf("after it was put again: %v", k)
	}
	feed, _, _, err := r.Tail().Since(history, 1)
	if must(t, err); len(feed) == 0 || bytes.Contains(bytes.Join(feed, nil), []byte("renamed")) {
		t.Errorf("gates are fed %q", feed)
	}
}
