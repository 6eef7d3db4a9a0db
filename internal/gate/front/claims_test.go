package front_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestAFactThatIsNeededAndNotBelievedRefusesTheCall(t *testing.T) {
	s := up(t, func(g *config.Gate) { withEveryListener(t, g); g.TrustFacts = false })
	s.apply(forbid("currency", `resource.hasTag("currency") && resource.getTag("currency") == "xyz"`),
		forbid("note", `resource.hasTag("note") && resource.getTag("note") like "*secret*"`),
		forbid("staff", `resource.path == "/staff" && !resource.hasTag("staff")`),
		`{"putLimit": {"tenant": "acme", "name": "items", "limit": 1000000, "windowSeconds": 1, "pathPrefix": "/items", "costFromCall": true}}`,
		`{"putLimit": {"tenant": "acme", "name": "trial", "limit": 1000000, "windowSeconds": 1, "pathPrefix": "/trial", "costFromCall": true, "shadow": true}}`,
		`{"putLimit": {"tenant": "acme", "name": "each", "limit": 1000, "windowSeconds": 1, "pathPrefix": "/each", "per": "attr:account", "scope": "region"}}`)
	s.eventually("the gate has the edit", func() bool { return s.listeners()["http"](call(1, "/staff")) == http.StatusForbidden })
	amount := func(n int64) func(*batch.Call) { return func(c *batch.Call) { c.Amount, c.HasAmount = n, true } }
	cost := func(n int64) func(*batch.Call) { return func(c *batch.Call) { c.Cost, c.HasCost = n, true } }
	attr := func(name, value string) func(*batch.Call) {
		return func(c *batch.Call) { c.Attrs = []batch.Attr{{Name: []byte(name), Value: []byte(value)}} }
	}
	for name, test := range map[string]struct {
		path  string
		claim func(*batch.Call)
		want  int
	}{
		"an amount that a forbid would refuse":    {"/", amount(101), 400},
		"an amount that changes nothing":          {"/", amount(100), 200},
		"an amount on a call that is denied":      {"/admin", amount(101), 403},
		"an attribute that a forbid would refuse": {"/", attr("Currency", "xyz"), 400},
		"an attribute that changes nothing":       {"/", attr("Currency", "eur"), 200},
		"an attribute that would let a call in":   {"/staff", attr("staff", "yes"), 400},
		"an attribute that cannot be read":        {"/", attr("note", strings.Repeat("x", 2000)), 400},
		"another that cannot be read":             {"/each", attr("colour", strings.Repeat("x", 2000)), 200},
		"an attribute that a limit counts by":     {"/each", attr("account", "7"), 400},
		"another attribute under that limit":      {"/each", attr("colour", "red"), 200},
		"a cost that a limit would charge":        {"/items", cost(30), 400},
		"the cost that it charges anyway":         {"/items", cost(1), 200},
		"a cost that only a shadow would count":   {"/trial", cost(30), 200},
		"a cost that nothing needs":               {"/", cost(30), 200},
	} {
		for listener, send := range s.listeners() {
			c := call(1, test.path)
			test.claim(c)
			if got := s.decided(send, c); got != test.want {
				t.Errorf("%s, by %s: got %d, want %d", name, listener, got, test.want)
			}
		}
	}
	if got := s.check("Tollgate-Amount: 5000.00"); !strings.Contains(got.body, "trust_facts") {
		t.Errorf("over HTTP, the refusal is %d %s", got.StatusCode, got.body)
	}
	if got := s.check("Tollgate-Cost: 1.5"); got.StatusCode != http.StatusOK {
		t.Errorf("a malformed cost, where rules need only other facts, got %d", got.StatusCode)
	}
	if got := s.check("Tollgate-Attr-Currency: eur", "Tollgate-Attr-Currency: xyz"); got.StatusCode != http.StatusBadRequest {
		t.Errorf("a repeated attribute, whose second value a forbid would refuse, got %d", got.StatusCode)
	}
	var tooMany []string
	for i := range policy.MaxAttrs {
		tooMany = append(tooMany, fmt.Sprintf("Tollgate-Attr-A%d: x", i))
	}
	if got := s.check(append(tooMany, "Tollgate-Attr-Currency: xyz")...); got.StatusCode != http.StatusBadRequest {
		t.Errorf("an attribute that a forbid would refuse, after too many others, got %d", got.StatusCode)
	}
	stream, large := s.dial(), call(1, "/")
	amount(101)(large)
	s.eventually("the stream names the setting", func() bool {
		s.must(stream.Send(messageOf(large)))
		return strings.Contains(string(s.answers(stream, 1)[1].Detail), "trust_facts")
	})
	s.apply(`{"deleteRule": {"tenant": "acme", "id": "amount"}}`, `{"deleteRule": {"tenant": "acme", "id": "currency"}}`)
	s.eventually("facts that nothing needs may be malformed", func() bool {
		return s.check("Tollgate-Amount: 5000.00", "Tollgate-Cost: 0", "Tollgate-Cost: 1").StatusCode == http.StatusOK
	})
	for _, test := range []struct {
		path    string
		headers []string
		want    int
	}{
		{"/items", []string{"Tollgate-Amount: 1.5"}, 200},
		{"/each", []string{"Tollgate-Amount: 1.5"}, 200},
		{"/each", []string{"Tollgate-Amount: 1", "Tollgate-Amount: 2", "Tollgate-Cost: x"}, 200},
		{"/items", []string{"Tollgate-Amount: 1.5", "Tollgate-Cost: 30"}, 400},
		{"/each", []string{"Tollgate-Amount: 1.5", "Tollgate-Attr-Account: 7"}, 400},
		{"/items", []string{"Tollgate-Cost: 1.5"}, 400},
		{"/items", []string{"Tollgate-Cost: 30", "Tollgate-Cost: 1"}, 400},
		{"/each", []string{"Tollgate-Attr-Account: " + strings.Repeat("x", 2000)}, 400},
	} {
		if got := s.send(web, "http://"+s.gate.Proxy.Listen+test.path, append(test.headers, bearer)...); got.StatusCode != test.want {
			t.Errorf("%s with %.40q: got %d, want %d", test.path, test.headers, got.StatusCode, test.want)
		}
	}
}

func TestAnEditThatNeedsFactsWarnsOfAGateThatIgnoresThem(t *testing.T) {
	for name, test := range map[string]struct {
		tune  func(*config.Gate)
		warns bool
	}{
		"by default":         {func(g *config.Gate) { g.TrustFacts = false }, true},
		"with its own proxy": {func(g *config.Gate) { withEveryListener(t, g) }, true},
		"with trust_facts":   {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := up(t, test.tune)
			for change, needsFacts := range map[string]bool{
				forbid("a", `context has amount`):   true,
				forbid("b", `resource.hasTag("b")`): true,
				forbid("c", `context.session`):      false,
				`{"putLimit": {"tenant": "acme", "name": "d", "limit": 9, "windowSeconds": 1, "costFromCall": true}}`:                       true,
				`{"putPlan": {"id": "pro", "limits": [{"name": "e", "limit": 9, "windowSeconds": 1, "per": "attr:e", "scope": "region"}]}}`: true,
				`{"putLimit": {"tenant": "acme", "name": "f", "limit": 9, "windowSeconds": 1, "per": "ip", "scope": "region"}}`:             false,
			} {
				request := new(tollgatev1.ApplyRequest)
				s.must(protojson.Unmarshal([]byte(`{"id": "`+rand.Text()+`", "changes": [`+change+`]}`), request))
				s.eventually("a change is saved", func() bool {
					saved, err := s.admin.Apply(t.Context(), authorized(s, request))
					if err == nil && strings.Contains(strings.Join(saved.Msg.Warnings, ""), "trust_facts") != (needsFacts && test.warns) {
						t.Errorf("%s has the warnings %q", change, saved.Msg.Warnings)
					}
					return err == nil
				})
			}
		})
	}
}
