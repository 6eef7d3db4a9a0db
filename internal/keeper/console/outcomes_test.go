package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

const (
	someID     = "0123456789abcdef0123456789abcdef"
	someKey    = `{"key":{"key":{"id":"` + someID + `","tenant":"acme"}}}`
	allowed    = `{"decision":"allow","status":200}`
	badGateway = `504 {"message":"upstream timed out"}`
)

func TestExplainAsksWhatWasWrittenOrNothing(t *testing.T) {
	s := newStandIn(t)
	s.answer("Explain", `{"decision":"allow","status":200,"shadowRules":[{"id":"next","cedar":"forbid","shadow":true}]}`)
	s.open("/")
	s.press("#explain summary")
	for _, attrs := range []string{"currency: eur", "currency = eur", "currency=eur, country=de", "a=1,b=2", "a=1 A=2", "a='b'", `a="b`} {
		s.fill("#explain [name=attrs]", attrs+"\r")
		s.see("#explain .error", "attribute")
	}
	s.fill("#explain [name=host]", "shop.example")
	s.fill("#explain [name=attrs]", `currency=eur agent="a b, c=d" none=`+"\r")
	s.see("#explain .result", `allow · 200.*would change.*\*/next`)
	for _, part := range []string{`"host":"shop.example"`, `"attrs":{"currency":"eur","agent":"a b, c=d","none":""}`} {
		if sent := s.requestOf("Explain"); s.callsOf("Explain") != 1 || !strings.Contains(sent, part) {
			t.Errorf("the last of %d requests lacks %s: %s", s.callsOf("Explain"), part, sent)
		}
	}
	s.fill("#explain [name=key]", "another")
	s.see("#explain .result", "^$")
}

func TestASlowAnswerDoesNotReplaceALaterOne(t *testing.T) {
	s := newStandIn(t)
	s.open("/")
	s.see("#why", "Why")
	s.do(chromedp.Evaluate[chromedp.Void](`{
		const send = fetch;
		window.whys = [];
		window.fetch = (url, request) => !url.endsWith("Why") ? send(url, request) : new Promise((answer) => whys.push(() => answer({ ok: true, json: async () =>
			({ summary: JSON.parse(request.body).id, time: "2030-01-01T00:00:00Z", key: { id: "0123", name: "checkout" } }) })));
	}`))
	s.fill("#why [name=decision]", "first\r")
	s.fill("#why [name=decision]", "second\r")
	s.do(chromedp.Evaluate[chromedp.Void]("whys[1]()"))
	s.see("#why .result", "second.*checkout.*0123")
	s.do(chromedp.Evaluate[chromedp.Void]("whys[0]()"))
	s.seeNow("#why .result", "second")
}

func TestAWriteIsCalledRejectedOnlyIfItWas(t *testing.T) {
	s := newStandIn(t)
	s.open(acmesPage)
	s.fill("#revoke [name=key]", "a key\r")
	s.press("#revoke .danger")
	s.see("#revoke .result", "Nothing was sent")
	if left := evaluate[string](s.tab, `document.querySelector("#revoke [name=key]").value`); left != "" {
		t.Errorf("the box still has %q", left)
	}

	s.answer("GetKey", someKey)
	for _, step := range [][2]string{
		{`403 {"code":"permission_denied","message":"no"}`, "Rejected: no"},
		{badGateway, "Unknown"},
		{`401 {"code":"unauthenticated","message":"expired"}`, "Unknown.*expired"}, // the try before may have been saved
	} {
		s.answer("Apply", step[0])
		s.press("#revoke .danger")
		s.see("#revoke .result", step[1])
	}

	s.answer("Apply", badGateway)
	s.press("#tenant button")
	s.press("#tenant .danger")
	s.see("#tenant", "may or may not be saved")
}

func TestSigningInSaysWhatIsWrong(t *testing.T) {
	s := newStandIn(t)
	const badToken = `401 {"code":"unauthenticated","message":"send a header"}`
	s.answer("WhoAmI", badToken)
	s.answer("Status", badToken)
	s.open("/#token=wrong")
	s.see("#sign-in .error", "token is wrong")

	s.answer("WhoAmI", "")
	s.answer("Status", `403 {"code":"permission_denied","message":"has ROLE_TENANT"}`)
	s.open("/?again")
	s.see("#sign-in .error", "^cut off")
	s.answer("WhoAmI", `{"actor":"token:acme","role":"ROLE_TENANT","tenant":"acme"}`)
	s.do(chromedp.Evaluate[chromedp.Void]("due.splice(0).forEach((wake) => wake())"))
	s.see("#tenant", "acme active")
	s.see("#sign-in", "^$")
}

func TestPanelsTellAllThatTheCommandsDo(t *testing.T) {
	s := newStandIn(t)
	s.answer("Status", `{"name":"a/k","current":true,"keepers":[{"name":"a/k","region":"a","standing":"current"},{"name":"b/k","region":"b","standing":"current","leader":"c/k"}]}`)
	s.answer("ListLimits", `{"limits":[{"name":"daily","limit":"1000","windowSeconds":86400}]}`)
	s.answer("Quota", `{"windows":[{"name":"daily","limit":"1860","windowSeconds":86400,"forfeited":"860","granted":"860"}]}`)
	s.answer("ListUsage", `{"partial":true,"crashHours":["2030-01-01T05:00:00Z"]}`)
	s.do(chromedp.EmulateViewport(390, 800))
	s.open(acmesPage)
	s.see("#health", "regions deciding")
	s.see("#limits", "860 forfeited 860 granted")
	s.see("#usage .error", "(?s)partial.*crashed.*2030-01-01 05:00")
}

func TestNothingIsCutOffOnALaptopOrAPhone(t *testing.T) {
	s := newStandIn(t)
	const uuid = "3f2b8c1e-7a94-4d6b-9e05-c81d2f6a7b30"
	s.answer("ListAudit", fmt.Sprintf(`{"records":[{"version":"1886984924419965","time":"2030-01-01T00:00:00Z","actor":"token:%s","summary":"suspend 1 tenant",
		"tenants":[%q],"changes":[{"suspendTenant":{"id":%[2]q}}]}]}`, strings.Repeat("incident-", 6), uuid))
	s.answer("ListKeys", `{"keys":[{"key":{"id":"`+someID+`","name":"checkout","scopes":["charges:write","refunds:write","customers:read"]},"createdAt":"2030-01-01","lastUsed":"2030-01-02"}]}`)
	s.answer("Explain", allowed)
	for _, width := range []int64{1280, 390} {
		s.do(chromedp.EmulateViewport(width, 800))
		for path, shown := range map[string][2]string{"/": {"#changes", "suspend 1 tenant"}, acmesPage: {"#keys", "2030-01-02"}} {
			s.open(path)
			s.see(shown[0], shown[1])
			s.press("#explain summary")
			if faults := evaluate[string](s.tab, `[
				...[...document.querySelectorAll("html, %[1]s .result, %[1]s .result *")].filter((e) => e.scrollWidth > e.clientWidth + 1 && e.clientWidth),
				...[...document.querySelectorAll("#explain input")].filter((e) => e.offsetWidth < 100),
			].map((e) => e.outerHTML.slice(0, 60)).join("\n")`, shown[0]); faults != "" {
				t.Errorf("at %d px, %s cuts off:\n%s", width, path, faults)
			}
		}
	}
}
