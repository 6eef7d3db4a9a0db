package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnEditWhoseBoundNeedsFormat10IsRefusedBeforeIt(t *testing.T) {
	t.Parallel()
	own := func(tenant, name string, limit int, more string) string {
		return fmt.Sprintf(`{"putLimit":{"tenant":%q,"name":%q,"limit":%d,"windowSeconds":60%s}}`, tenant, name, limit, more)
	}
	plan := func(id, name string, limit int) string {
		return fmt.Sprintf(`{"putPlan":{"id":%q,"limits":[{"name":%q,"limit":%d,"windowSeconds":60}]}}`, id, name, limit)
	}
	const shadow, bucket, always = `,"shadow":true`, `,"burst":600`, 8
	allowedFrom := map[string]uint32{
		own("a", "api", 999, ""):                       10,
		own("a", "api", 1001, ""):                      always,
		own("a", "api", 999, shadow):                   always,
		own("a", "new", 1, ""):                         always,
		own("a", "trial", 2000, ""):                    10,
		own("a", "deleted", 5, ""):                     10,
		own("a", "fast", 1200, bucket):                 9,
		own("a", "fast", 300, bucket):                  always,
		own("t1", "api", 99, ""):                       10,
		plan("pro", "api", 99):                         10,
		plan("pro", "api", 101):                        always,
		plan("pro", "other", 1):                        9,
		plan("free", "api", 1):                         always,
		`{"putTenant":{"id":"t1","plan":"free"}}`:      10,
		`{"putTenant":{"id":"a","plan":"free"}}`:       always,
		`{"putTenant":{"id":"new","plan":"free"}}`:     always,
		`{"deleteLimit":{"tenant":"a","name":"api"}}`:  10,
		`{"deleteLimit":{"tenant":"a","name":"fast"}}`: always,
	}
	for format := uint32(8); format <= 10; format++ {
		r := open(t, vfs.NewMem())
		r.setFormat(format)
		r.saves(edit("", "%s", strings.Join([]string{
			plan("pro", "api", 100), plan("free", "api", 10), `{"putTenant":{"id":"a","plan":"pro"}}`,
			own("a", "api", 1000, ""), own("a", "trial", 1000, shadow), own("a", "fast", 600, bucket), own("a", "deleted", 10, ""),
		}, ",")))
		r.saves(edit("", `{"deleteLimit":{"tenant":"a","name":"deleted"}}`))
		r.putOnPlan("pro", 1, inlineAccounts+2)
		for change, from := range allowedFrom {
			r.view(func(v *View) {
				refusal := v.VetTightenings(edit("", "%s", change).GetEdit().Changes)
				if refused := refusal != nil && strings.Contains(refusal.Error(), "upgrade finish"); refused != (format < from) {
					t.Errorf("in format %d, %s got %v", format, change, refusal)
				}
			})
		}
	}
}

func TestAShadowBucketFromBeforeFormat10WaitsForTheLongerOfItsTwoFillTimes(t *testing.T) {
	t.Parallel()
	for _, form := range []string{
		`{"putLimit":{"tenant":"a","name":"api","limit":%d,"windowSeconds":60,"burst":%d,"shadow":%t}}`,
		`{"putPlan":{"id":"pro","limits":[{"name":"api","limit":%d,"windowSeconds":60,"burst":%d,"shadow":%t}]}}`,
	} {
		r := open(t, vfs.NewMem())
		r.setFormat(9)
		r.saves(edit("", `{"putPlan":{"id":"pro"}},{"putTenant":{"id":"a","plan":"pro"}}`))
		r.saves(edit("", form, 600, 100, true))
		r.setFormat(10)
		r.saves(edit("", `{"putTenant":{"id":"b"}}`))
		r.pass(time.Minute)
		r.saves(edit("", `{"putTenant":{"id":"c"}}`))
		for terms, want := range map[[2]int]bool{{600, 100}: false, {600, 3000}: true, {20, 100}: true} {
			r.view(func(v *View) {
				if refusal := v.VetTightenings(edit("", form, terms[0], terms[1], false).GetEdit().Changes); want != (refusal != nil) {
					t.Errorf("%s got %v", fmt.Sprintf(form, terms[0], terms[1], false), refusal)
				}
			})
		}
	}
}

func TestAShadowFromBeforeFormat10IsNotEnforcedInThatWindow(t *testing.T) {
	t.Parallel()
	for _, form := range []string{
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"shadow":%t}}`,
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"per":"key","scope":"region","shadow":%t}}`,
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"burst":9,"shadow":%t}}`,
		`{"putPlan":{"id":"pro","limits":[{"name":%q,"limit":9,"windowSeconds":86400,"shadow":%t}]}}`,
	} {
		r := open(t, vfs.NewMem())
		wantRefused := func(name string, want bool) {
			t.Helper()
			r.view(func(v *View) {
				if refusal := v.VetTightenings(edit("", form, name, false).GetEdit().Changes); want != (refusal != nil) {
					t.Errorf("in format %d, %s got %v", v.Head.Format, fmt.Sprintf(form, name, false), refusal)
				}
			})
		}
		r.setFormat(9)
		r.saves(edit("", `{"putPlan":{"id":"pro"}},{"putTenant":{"id":"a","plan":"pro"}}`))
		r.saves(edit("", form, "old", true))
		wantRefused("old", true)
		r.setFormat(10)
		r.saves(edit("", `{"putTenant":{"id":"b"}}`))
		wantRefused("old", true)
		r.saves(edit("", form, "new", true))
		wantRefused("new", false)
	}
}
