package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

const acmesPage = "/?tenant=acme"

func TestAFailedSuspensionStaysOnThePage(t *testing.T) {
	s := newStandIn(t)
	s.open(acmesPage)
	s.press("#tenant button")
	s.press("#tenant .danger")
	s.see("#tenant", "cut off")
	s.poll("ListTenants")
	s.seeNow("#tenant", "Try again.*cut off")
	s.answer("Apply", `{"version":"7"}`)
	s.answer("ListTenants", `{"tenants":[{"id":"acme","suspended":true}]}`)
	s.press("#tenant button:first-of-type")
	s.see("#tenant", "acme suspended.*Resume")
}

func TestATenantsLimitShowsWhatIsForfeited(t *testing.T) {
	s := newStandIn(t)
	s.answer("ListLimits", `{"limits":[{"name":"daily","limit":"1000","windowSeconds":86400}]}`)
	s.answer("Quota", `{"windows":[{"name":"daily","limit":"1000","windowSeconds":86400,"spent":"4","forfeited":"996"}]}`)
	s.open(acmesPage)
	s.see("#limits", `daily 1,000 a day .*\b4\b`)
	s.seeNow("#limits", "996")
}

func TestALimitShowsItsCost(t *testing.T) {
	s := newStandIn(t)
	s.answer("ListLimits", `{"limits":[{"name":"daily","limit":"100","windowSeconds":86400,"cost":5}]}`)
	s.open(acmesPage)
	s.see("#limits", "daily 100 .*a day")
	s.seeNow("#limits", "5 a call")
}

func TestATenantSeesItsCreditsItsMetersAndItsParentsLimits(t *testing.T) {
	s := newStandIn(t)
	s.answer("ListLimits", `{"limits":[{"name":"credits","forever":true,"meter":"tokens"}]}`)
	s.answer("Quota", `{"windows":[{"name":"credits","limit":"1000","spent":"1000","balance":"0"},
		{"name":"parent:api","parent":"platform","limit":"60","windowSeconds":60,"spent":"7"},{"name":"parent:credits","parent":"platform","spent":"5","balance":"-5"}]}`)
	s.answer("ListUsage", fmt.Sprintf(`{"usage":[{"start":%q,"allowed":"1","units":"1","meters":{"tokens":"1200"}}]}`, time.Now().UTC().Truncate(24*time.Hour).Format(time.RFC3339)))
	s.open(acmesPage)
	s.see("#limits", "credits a prepaid balance on the meter tokens .* 0 left")
	s.seeNow("#limits", `parent:api 60 a minute parent platform 7 .*parent:credits a prepaid balance parent platform 5 5 owed`)
	s.see("#usage", "1 units, 1,200 tokens")
}

func TestWhereTheUnitsAreTakesNoOtherLimitForAPlainWindow(t *testing.T) {
	s := newStandIn(t)
	s.answer("ListLimits", `{"limits":[{"tenant":"acme"}]}`)
	show := func(more string) {
		s.answer("Quota", fmt.Sprintf(`{"windows":[{"name":"api","limit":"60","windowSeconds":3600,"start":"%d",%s}]}`, time.Now().Unix(), more))
		s.open("/")
		s.poll("Quota")
	}
	show(`"spent":"25"`)
	s.see("#quota .result", "25 spent.*of 60")
	show(`"per":"key"`)
	s.seeNow("#quota .result", "per key")
	show(`"burst":"20","inBucket":"15"`)
	s.seeNow("#quota .result", "of 20")
}

func TestATenantsPageThatIsLoadedInACutRecovers(t *testing.T) {
	s := newStandIn(t)
	s.open(acmesPage)
	s.see("#tenant", "acme active.*Suspend")

	me, tenants := s.answer("WhoAmI", ""), s.answer("ListTenants", "")
	s.open(acmesPage)
	s.see("#tenant", "cut off")
	s.answer("WhoAmI", me)
	s.answer("ListTenants", tenants)
	s.poll("ListTenants")
	s.see("#tenant", "acme active")
	s.seeNow("#tenant", "Suspend")
}

func TestOneCanReadWhatOneIsAboutToRevoke(t *testing.T) {
	t.Run("a subject on a phone", func(t *testing.T) {
		s := newStandIn(t)
		s.answer("ListIssuers", `{"issuers":[{"issuer":{"id":"partner","issuer":"partner","audience":"api","tenants":["acme"]}}]}`)
		s.open("/")
		s.see("#revoke-jwt", "partner")
		for _, window := range []int64{1440, 390} {
			s.do(chromedp.EmulateViewport(window, 800))
			if box := evaluate[int](s.tab, `document.querySelector("#revoke-jwt [name=value]").offsetWidth`); box < 100 {
				t.Fatalf("in a window of %d px, the subject's box has %d", window, box)
			}
		}
	})
	t.Run("the hint of a key with a long name", func(t *testing.T) {
		s := newStandIn(t)
		s.do(chromedp.EmulateViewport(1280, 800))
		for _, name := range []string{"checkout", strings.Repeat("checkout-", 8)} {
			s.answer("ListKeys", fmt.Sprintf(`{"keys":[{"key":{"id":"%032d","name":%q,"hint":"wxyz"}}]}`, 1, name))
			s.open(acmesPage)
			s.see("#keys", name)
			const isCutOff = `[...document.querySelectorAll("#keys td *")].some((e) =>
				e.textContent.includes("wxyz") && e.getBoundingClientRect().right > e.closest("td").getBoundingClientRect().right)`
			if evaluate[bool](s.tab, isCutOff) {
				t.Fatalf("a name of %d letters hides the key's hint", len(name))
			}
		}
	})
}
