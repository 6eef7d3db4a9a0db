package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func (r *rig) stateCost(c *nodev1.Command) (cost time.Duration) {
	r.view(func(v *View) { cost = v.StateCost(c, time.Hour) })
	return cost
}

func TestARotationIsChargedForTheDeletedRulesThatItPasses(t *testing.T) {
	t.Parallel()
	const deleted = 10_000
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"t"}}, {"putKey":{"id":%q,"tenant":"t"}}`, hexID(1)))
	var litter []string
	for i := range deleted {
		litter = append(litter, fmt.Sprintf(`{"putRule":{"tenant":"t","id":"%d"}}, {"deleteRule":{"tenant":"t","id":"%[1]d"}}`, i))
	}
	r.saves(edit("", "%s", strings.Join(litter, ",")))
	rotation := edit("", `{"putKey":{"id":%q,"tenant":"t","replaces":%q}}`, hexID(2), hexID(1))
	for _, where := range []string{"in memory", "on disk"} {
		if cost := r.stateCost(rotation); cost < deleted*searchRowCost {
			t.Errorf("with the deleted rules %s, it costs %v", where, cost)
		}
		must(t, r.Sync())
	}
}

func TestAnEditOfRulesIsChargedForTheMergeThatItMaySetOff(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putTenant":{"id":"large"}}, {"putTenant":{"id":"small"}},
		{"putRule":{"tenant":"large","id":"r","weight":20000000}}, {"putRule":{"tenant":"small","id":"r","weight":2000}}`))
	cost := func(tenant string) time.Duration {
		return r.stateCost(by(&nodev1.Author{Tenant: tenant}, edit("", `{"putRule":{"tenant":%q,"id":"a"}}, {"putRule":{"tenant":%[1]q,"id":"b"}}`, tenant)))
	}
	if large, small := cost("large"), cost("small"); large < 7*time.Millisecond || large > 20*time.Millisecond || small > 10*time.Microsecond {
		t.Errorf("it costs %v for a large tenant, and %v for a small one", large, small)
	}
	var tiny []string
	for i := range 10_000 {
		tiny = append(tiny, fmt.Sprintf(`{"putRule":{"tenant":"small","id":"%d"}}`, i))
	}
	r.saves(edit("", "%s", strings.Join(tiny, ",")))
	if many := cost("small"); many < 2*time.Millisecond {
		t.Errorf("it costs %v for a tenant with many light rules", many)
	}
}

func TestTheMeterIsToldOfTenantsCommandsEvenIfTheyAreRefused(t *testing.T) {
	r := open(t, vfs.NewMem())
	var told []string
	r.SetMeter(func(tenant string, _ time.Time, _ time.Duration, _ bool) { told = append(told, tenant) })
	r.saves(putTenant("t"))
	r.saves(by(&nodev1.Author{Tenant: "t"}, edit("", `{"putKey":{"id":%q,"tenant":"t"}}`, hexID(1))))
	r.do(by(&nodev1.Author{Tenant: "u"}, edit("", `{"revokeKey":{"id":%q}}`, hexID(1))))
	if fmt.Sprint(told) != "[t u]" {
		t.Errorf("it was told of %v", told)
	}
}

func TestAnImportOfOneKeyIsRecordedInTheSingular(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("t"))
	version := r.saves(importing("i", "t", 0, 1)).Version
	r.view(func(v *View) {
		if got := v.AuditRecord(version).GetSummary(); !strings.HasPrefix(got, "import 1 key from") {
			t.Error(got)
		}
	})
}
