package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestASuspensionAndADefaultLeaveEachOtherAlone(t *testing.T) {
	r := open(t, vfs.NewMem())
	for _, step := range []struct {
		changes          string
		allow, suspended bool
	}{
		{`{"putTenant":{"id":"a","allowByDefault":true}}, {"suspendTenant":{"id":"a"}}`, true, true},
		{`{"putTenant":{"id":"a"}}`, false, true},
		{`{"putTenant":{"id":"a","allowByDefault":true}}, {"resumeTenant":{"id":"a"}}`, true, false},
	} {
		r.saves(edit("", "%s", step.changes))
		r.view(func(v *View) {
			if got := v.Tenant("a"); got.AllowByDefault != step.allow || got.Suspended != step.suspended || v.Totals().Tenants != 1 {
				t.Errorf("after %s: %v", step.changes, got)
			}
		})
	}
}

func TestKeepSoonerNeverLengthensAKeysLife(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putKey":{"id":%q,"tenant":"a"}}`, hexID(1)))
	for _, step := range []struct {
		at   string
		want int
	}{{`"2040-01-01T00:00:00Z"`, 2040}, {`"2050-01-01T00:00:00Z"`, 2040}, {`null`, 2040}, {`"2030-01-01T00:00:00Z"`, 2030}} {
		r.saves(edit("", `{"expireKey":{"id":%q,"keepSooner":true,"expiresAt":%s}}`, hexID(1), step.at))
		if got := r.key(1).Key.ExpiresAt.AsTime().Year(); got != step.want {
			t.Errorf("after %s it expires in %d", step.at, got)
		}
	}
}

func TestATenantHoldsOnlySoMuch(t *testing.T) {
	t.Parallel()
	for kind, words := range map[capKind][2]string{ruleKind: {"Rule", "id"}, limitKind: {"Limit", "name"}} {
		r := open(t, vfs.NewMem())
		r.saves(edit("", `{"putTenant":{"id":"a"}}, {"putTenant":{"id":"b"}}`))
		change := func(verb, tenant string, n uint64) string {
			return fmt.Sprintf(`{"%s%s":{"tenant":%q,%q:"%d"}}`, verb, words[0], tenant, words[1], n)
		}
		all := func(changes ...string) *nodev1.Command { return edit("", "%s", strings.Join(changes, ",")) }
		var fill []string
		for n := range kind.most {
			fill = append(fill, change("put", "a", n))
		}
		r.saves(all(fill...))

		extra := change("put", "a", kind.most)
		got := r.do(all(change("delete", "a", kind.most+1), extra, change("put", "b", 0))).Refusal
		if got == nil || !strings.HasPrefix(got.Message, fmt.Sprintf(`changes[1]: tenant "a" would have %d %s`, kind.most+1, kind.noun)) {
			t.Errorf("one too many: %v", got)
		}
		r.saves(all(fill[0], change("put", "b", 0)))
		r.saves(all(extra, extra, change("delete", "a", 0)))
		if r.do(all(fill[0])).Refusal == nil {
			t.Errorf("a swap made room for more %s", kind.noun)
		}
	}
}

func TestATenantsRulesAreOnlySoLong(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	put := func(id string, size uint64) *nodev1.Command {
		return edit("", `{"putRule":{"tenant":"a","id":%q,"cedar":"%s"}}`, id, strings.Repeat("x", int(size)))
	}
	r.saves(put("long", textKind.most-1))
	r.saves(put("short", 1))
	if got := r.do(put("short", 2)).Refusal; got == nil || !strings.Contains(got.Message, textKind.noun) {
		t.Errorf("one byte too many: %v", got)
	}
	r.saves(put("long", 1))
	r.saves(put("short", 2))
}

func TestAnImportIsOneRecordForEachActor(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	for i, actor := range []string{"ann", "ann", "ann", "bob"} {
		r.saves(by(&nodev1.Author{Actor: actor}, importing("i", "a", max(0, 10*i-5), 10*i+10)))
	}
	r.view(func(v *View) {
		var got []string
		records, _ := v.Audit(AuditQuery{}, Page{Size: 9})
		for _, r := range records {
			got = append(got, fmt.Sprint(r.Version, " ", r.Actor, " ", r.Summary))
		}
		if !slices.Equal(got, []string{"5 bob import 10 keys from version 5 on", "4 ann import 30 keys from version 2 on", "1  put 1 tenant"}) {
			t.Errorf("%q", got)
		}
		account := new(nodev1.AuditAccount)
		v.read(auditAccounts.row(auditAccount(&nodev1.Author{Actor: "ann"})), account)
		if size := proto.Size(records[1]) + proto.Size(v.auditDetail(4)); uint64(size) != account.Bytes {
			t.Errorf("an actor has %d bytes of the trail, and is charged %d", size, account.Bytes)
		}
	})
}
