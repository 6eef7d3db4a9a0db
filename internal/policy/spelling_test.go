package policy

import (
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestAForbidHoldsInEverySpellingAndNothingThatAllowsIsWider(t *testing.T) {
	// Calls that are refused as they are written, only in another spelling, and never.
	for _, c := range []struct{ effect, condition, always, respelt, never string }{
		{"forbid", `resource.path == "/admin"`, "GET /admin", "GET /ADMIN, GET /admin/, GET /%41dmin.JSON/, GET /admin., GET /admın, GET /admin.tar.gz, GET /admin/.json, GET /Admin/.XML/", "GET /admin/.gitignore, GET /admins, GET /admin/x, GET /admin.d/x, GET /"},
		{"forbid", `resource.path == "/Keys/"`, "GET /Keys/", "GET /keys, GET /KEYS/, GET /%E2%84%AAeys", "GET /keys/1"},
		{"forbid", `resource.path like "/k/*"`, "GET /k/, GET /k/1", "GET /K/1, GET /%E2%84%AA/1", "GET /k, GET /ka/1"},
		{"forbid", `resource.path like "*/Void/*/x"`, "GET /a/Void/1/x", "GET /a/VOID/1/X.xml, GET /void/1/x/", "GET /a/void/1/xy"},
		{"forbid", `resource.path like "*/refund"`, "GET /1/refund", "GET /1/Refund/, GET /1/refund.json", "GET /1/refunds"},
		{"forbid", `resource.path like "*/"`, "GET /a/", "", "GET /a"},
		{"forbid", `resource.path like "/users/*" && resource.depth == 2`, "GET /users/1", "GET /USERS/1.json, GET /users/1/.json", "GET /users/1/orders, GET /users/1/.env"},
		{"forbid", `resource.path like "/users*" && resource.depth < 2`, "GET /users", "GET /users/.json", "GET /users/1"},
		{"forbid", `resource.path like "/users*" && 2 > resource.depth`, "GET /users", "GET /users/.json", "GET /users/1"},
		{"forbid", `resource.path == "/"`, "GET /", "GET /.json", "GET /a, GET /.well-known"},
		{"forbid", `resource.path == "/v1.0"`, "GET /v1.0", "GET /v1.0.json", "GET /v1, GET /v1.1"},
		{"forbid", `resource.path like "/*.b*b"`, "GET /a.bb", "GET /a.bb.c/", "GET /ab.b, GET /a.b.c"},
		{"forbid", `["/a", "/b"].contains(resource.path)`, "GET /b", "GET /A, GET /b/", "GET /c"},
		{"forbid", `resource.path != "/open"`, "GET /OPEN, GET /open/, GET /open.json", "", "GET /open"},
		{"forbid", `resource.path like "/a*" && !(resource.path == "/a/Up.txt")`, "GET /a/up.txt", "GET /A/Up.txt", "GET /a/Up.txt"},
		{"forbid", `if resource.path == "/a" then action == Action::"GET" else action == Action::"PUT"`, "GET /a, PUT /A", "HEAD /A", "PUT /a, GET /b"},
		{"forbid", `(resource.path == "/a") != context.session`, "GET /a", "GET /A", "GET /b"},
		{"forbid", `action == Action::"GET"`, "GET /", "HEAD /, POST /?_method=HEAD", "POST /"},
		{"forbid", `action == Action::"HEAD"`, "HEAD /", "", "GET /"},
		{"forbid", `action != Action::"HEAD"`, "GET /", "", "HEAD /"},
		{"forbid", `action != Action::"GET"`, "HEAD /, POST /?_method=GET", "", "GET /"},
		{"forbid", `action != Action::"POST"`, "PUT /", "POST /?_method=PUT", "POST /, POST /?_method=post"},
		{"forbid", `action == Action::"DELETE"`, "DELETE /", "POST /?_method=DELETE, POST /?%=1&%5fmethod=d%65lete, POST /?_method=GET;.method=DELETE", "POST /?pay_method=DELETE, GET /?_method=DELETE"},
		{"forbid", `(action == Action::"POST") != (action == Action::"PUT")`, "POST /, PUT /, POST /?_method=PUT", "", "GET /"},
		{"permit", `resource.path == "/open" && action == Action::"GET"`, "GET /OPEN, GET /open/, GET /open.json, HEAD /open, POST /open?_method=GET", "", "GET /open"},
		{"permit", `resource.path like "/İd/*/X"`, "GET /id/1/x", "", "GET /İd/1/X"},
	} {
		p := withIssuer(t)
		advance(t, p, &nodev1.Update{Changes: changes{putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: c.effect == "forbid"}), putRule("acme", "it", rule(c.effect, c.condition))}})
		for calls, isRefused := range map[string]bool{c.always: true, c.respelt: true, c.never: false} {
			for line := range strings.FieldsFuncSeq(calls, func(r rune) bool { return r == ',' }) {
				words := strings.Fields(line)
				one, slow := call("key", words[1], method(words[0])), new(Verdict)
				p.DecideSlowly(one, now, slow)
				if quick := decide(p, one); quick.Fault != nil || quick.Reason != slow.Reason || (quick.Reason != Allowed) != isRefused {
					t.Errorf("with %s when %s, %s gets %q, and slowly %q", c.effect, c.condition, words, quick.Reason, slow.Reason)
				}
			}
		}
	}
}

func TestAForbidOnAnAddressHoldsBehindATranslator(t *testing.T) {
	for _, network := range []string{"203.0.113.0/24", "64:ff9b::cb00:7100/120"} {
		p := withIssuer(t)
		advance(t, p, &nodev1.Update{Changes: changes{putRule("acme", "no", rule("forbid", `context.ip.isInRange(ip("`+network+`"))`))}})
		want(t, p, call("key", "/", address("64:ff9b::203.0.113.9")), Rule)
		want(t, p, call("key", "/", address("64:ff9b::203.0.114.9")), Allowed)
	}
}

func TestATranslatorGivesNobodyAPrivateAddress(t *testing.T) {
	p := withIssuer(t)
	outside := rule("forbid", `!context.ip.isLoopback() && !context.ip.isInRange(ip("10.0.0.0/8"))`)
	advance(t, p, &nodev1.Update{Changes: changes{putRule("acme", "no", outside)}})
	want(t, p, call("key", "/", address("10.0.0.1")), Allowed)
	want(t, p, call("key", "/", address("64:ff9b::10.0.0.1")), Rule)
	want(t, p, call("key", "/", address("64:ff9b::127.0.0.1")), Rule)
}

func TestANewForbidInARoutersSyntaxIsFound(t *testing.T) {
	for isRoute, tests := range map[bool][]string{
		true:  {`like "/a/{id}/b"`, `== "/a/*/b"`, `== "/a/:id"`, `like "/a/<int:id>*"`, `like "/a/[0-9]+"`},
		false: {`like "/a/*/b"`, `like "/jobs/*:cancel"`, `== "/Products(7)"`, `like "*{*}*"`, `like "*/<*"`, `like "*${jndi:*}*"`, `like "*${env}*"`, `like "*{{x}}*"`, `like "*/<script*"`, `like "*/<script>*"`, `like "/a/\*"`},
	} {
		for _, test := range tests {
			if found, err := Review(changes{putRule("acme", "it", rule("forbid", "resource.path "+test))}, time.Second); err != nil || (found.Rules[0].Misses != nil) != isRoute {
				t.Errorf("a forbid on a path %s: %v, %v", test, err, found.Rules[0].Misses)
			}
			if permit := (changes{putRule("acme", "it", rule("permit", "resource.path "+test))}); Validate(permit) != nil || (warningsOf(permit) != nil) != isRoute {
				t.Errorf("a permit for a path %s: %v, %q", test, Validate(permit), warningsOf(permit))
			}
		}
	}
}

func TestALimitChargesTheSpellingsThatAForbidRefuses(t *testing.T) {
	for _, c := range []struct {
		limit                   *tollgatev1.Limit
		forbid, charged, spared string
	}{
		{&tollgatev1.Limit{Path: "/v1/payouts"}, `resource.path == "/v1/payouts"`,
			"GET /v1/payouts, GET /v1/payouts/, GET /V1/Payouts, GET /v1/payouts.json, GET /v1/payouts.tar.gz/, GET /v1/payouts/.json, GET /v1/payout%C5%BF",
			"GET /v1/payouts2, GET /v1/payouts/1, GET /v1.0/payouts, GET /v1/payouts/.git"},
		{&tollgatev1.Limit{Path: "/Keys/*/Roll/"}, `resource.path like "/Keys/*/Roll/"`,
			"GET /Keys/1/Roll, GET /keys/1.2/roll.xml, GET /%E2%84%AAeys/1/ROLL/", "GET /keys/roll, GET /keys/1/rolls"},
		{&tollgatev1.Limit{Path: "/users/*"}, `resource.path like "/users/*" && resource.depth == 2`,
			"GET /USERS/1, GET /users/1/.json, GET /users/.json", "GET /users, GET /users/, GET /users/1/a.json"},
		{&tollgatev1.Limit{Path: "/files/**"}, `resource.path == "/files" || resource.path like "/files/*"`,
			"GET /files, GET /FILES/a/b, GET /files.zip", "GET /files.zip/a"},
		{&tollgatev1.Limit{Path: "/a.pdf"}, `resource.path == "/a.pdf"`, "GET /A.PDF, GET /a.pdf.gz", "GET /a, GET /a.txt"},
		{&tollgatev1.Limit{Path: "/"}, `resource.path == "/"`, "GET /, GET /.json", "GET /a"},
		{&tollgatev1.Limit{PathPrefix: "/v1/Charge"}, `resource.path like "/v1/Charge*"`, "GET /v1/Charges, GET /V1/charges", "GET /v1/charg"},
		{&tollgatev1.Limit{PathPrefix: "/export/"}, `resource.path like "/export/*"`, "GET /export/, GET /EXPORT/1", "GET /export, GET /exports"},
		{&tollgatev1.Limit{Method: "GET"}, `action == Action::"GET"`, "GET /, HEAD /, POST /?_method=GET, POST /?_method=HEAD", "POST /"},
		{&tollgatev1.Limit{Method: "HEAD"}, `action == Action::"HEAD"`, "HEAD /", "GET /"},
		{&tollgatev1.Limit{Method: "POST"}, `action == Action::"POST"`, "POST /, POST /?_method=PUT", "PUT /"},
		{&tollgatev1.Limit{Methods: []string{"PUT", "DELETE"}}, `action in [Action::"PUT", Action::"DELETE"]`, "DELETE /, POST /?_method=delete", "POST /, GET /?_method=PUT"},
	} {
		c.limit.Name, c.limit.Per = "it", "key"
		limited, forbidden := withLimits(t, false, c.limit), withIssuer(t)
		advance(t, forbidden, &nodev1.Update{Changes: changes{putRule("acme", "it", rule("forbid", c.forbid))}})
		for calls, matches := range map[string]bool{c.charged: true, c.spared: false} {
			for line := range strings.SplitSeq(calls, ", ") {
				verb, path, _ := strings.Cut(line, " ")
				if v := decide(limited, call("a", path, method(verb))); v.Reason != Allowed || (len(v.Limits) == 1) != matches {
					t.Errorf("with %v, %s gets %q and is charged %d times", c.limit, line, v.Reason, len(v.Limits))
				}
				if v := decide(forbidden, call("key", path, method(verb))); (v.Reason == Rule) != matches {
					t.Errorf("with a forbid when %s, %s gets %q", c.forbid, line, v.Reason)
				}
			}
		}
	}
}
