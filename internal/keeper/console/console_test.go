package console_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/encoding/protojson"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

var pictures = flag.String("pictures", "", "save screenshots in this folder; docs/console.png is cut-dark.png, and docs/console-tenant.png is merchant-light.png")

const (
	busy   = "sk_live_busy"
	stolen = "0123456789abcdef0123456789abcdef" // a key, though it looks like an id
	leaked = "sk_live_leaked"
)

func TestConsole(t *testing.T) {
	lab := clustertest.Up(t, cluster.Options{})
	b := openTab(t)
	seed(t, lab)
	traffic(t, lab)

	// Nothing shows without a good token, and a token in a link leaves the address bar.
	home := lab.Keepers()[0].Admin
	b.do(chromedp.Navigate(home))
	b.fill("[name=token]", "wrong\r")
	b.see("#sign-in .error", "token")
	b.see("main", "^$")
	b.do(chromedp.Navigate(home + "/#token=" + lab.AdminToken))
	b.see("#regions article", `^(\S+ deciding \d\.\d\d s lease.*\n?){5}$`)
	if at, _ := chromedp.Run(b.ctx, chromedp.Location()); at != home+"/" {
		t.Errorf("the address is %s", at)
	}
	b.see("#changes tr", "globex.*root")

	// What a tenant writes is shown as text.
	b.fill("#explain [name=key]", busy)
	b.fill("#explain [name=uri]", "/markup\r")
	b.see("#explain .result", `deny · 403 rule.*acme/markup.*<img src=x>`)
	b.fill("#explain [name=uri]", "/v1/charges\r")
	b.see("#explain .result", `allow · 200.*Charged to api`)
	b.fill("#explain [name=uri]", "/internal/ledger\r")
	b.see("#explain .result", `deny · 403 rule.*acme/office-only`)

	b.fill("#revoke [name=key]", "no such key\r")
	b.see("#revoke .result", "No tenant has this key")
	revoke(b, lab, stolen, 5)

	b.see("#regions .bank", `^(bank: gate\S* · backed up by \S*keeper\S*\n?){5}$`)
	b.see("#quota .flow li", `^(\S+ .*left\n?){5}$`)
	b.see("#quota .legend", `[1-9][\d,]* spent`)
	b.see("#quota [data-region=us-east] .moved", `\+[1-9]`)

	// The busiest region is sent 100 calls a second, a few of which are refused.
	b.see("#regions .traffic", `^(([1-9][\d.]*) decisions/s p50 ≤ [\d.]+ [µm]s p99 ≤ .*\n?){5}$`)
	b.see("#refused tr", `acme rule [1-9]`)
	b.see("#refused tr", `globex .*key_revoked [1-9]`)
	b.fill("#why [name=decision]", "nonsense\r")
	b.see("#why .error", ".")
	b.fill("#why [name=decision]", refusal(t, lab)+"\r")
	b.see("#why .result", `deny · 403 rule.*acme/office-only.*Because.*office-only.*root`)
	b.picture("healthy")

	seeKeylessCallers(b, lab)

	// A region that is cut off stands out, and a revocation does not claim to have reached it.
	inject(t, lab, cluster.Cut)
	b.see("#regions .weakest", "^ap-south out of touch")
	b.see("#health", "4 of 5 regions deciding")
	revoke(b, lab, leaked, 4)
	b.see("#revoke .tiles .warn", "^ap-south no lease$")
	b.see("[data-region=ap-south] .traffic", `^\? decisions/s`)
	b.picture("cut")
	inject(t, lab, cluster.Heal)
	b.see("#health", "All 5 regions deciding")

	// A tenant's page is a click away from the list of the refused.
	b.click(`#refused a[href="?tenant=acme"]`)
	seeAcme(b)
	b.click("#tenant button")
	b.click("#tenant .danger")
	b.see("#tenant", "^acme suspended")
	b.click("#tenant button")
	b.see("#tenant", "^acme active")
	b.picture("tenant")
	b.fill("#find input", "nobody\r")
	b.see("#tenant", "^nobody There is no such tenant")

	// The tenant's own token has that page, whichever it asks for, and nothing of the cluster or of other tenants.
	merchant := newToken(t, lab, &tollgatev1.Token{Name: "acme", Role: tollgatev1.Role_ROLE_TENANT, Tenant: "acme"})
	b.do(chromedp.Navigate(home + "/?tenant=globex#token=" + merchant))
	seeAcme(b)
	b.fill("#why [name=decision]", refusal(t, lab)+"\r")
	b.see("#why .result", `acme/office-only.*an operator`)
	b.see("#tenant button, #find, #regions, #refused, #changes, .error", "^$")
	page, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.textContent"))
	if leak := regexp.MustCompile(`globex|us-east|keeper-|gate-|root`).FindString(page); leak != "" || page == "" {
		t.Errorf("the merchant's page has %q", leak)
	}
	b.picture("merchant")
	b.do(chromedp.EmulateViewport(390, 800))
	b.picture("phone")

	b.click("#sign-out")
	b.see("#sign-in", "Sign in")
}

func seeAcme(b tab) {
	b.Helper()
	b.see("#tenant", "^acme active On the plan pro")
	b.see("#usage .legend", `^[1-9][\d,]* allowed \d[\d,]* limited [1-9][\d,]* denied$`)
	b.see("#limits tr", `(?s)monthly 5,000,000 a calendar month plan pro [\d,]+.*api 12,000 a minute its own [\d,]+`)
	b.see("#keys tr", policy.HashKey([]byte(busy)).String()+` checkout …busy charges:write active \d{4}-\S+ \d{4}-`)
	b.see("#rules pre", `(?s)<img src=x>.*office-only`)
}

// refusal returns the id of a call that a rule of acme's refuses.
func refusal(t *testing.T, lab *cluster.Lab) string {
	for range 100 { // a gate answers 503 for a moment after a cut
		if _, id := ask(lab.Gates()[0], busy, "/internal/ledger"); id != "" {
			return id
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatal("no refusal had an id")
	return ""
}

// revoke revokes a key on the page. Once the page says so, no gate may allow it.
func revoke(b tab, lab *cluster.Lab, key string, green int) {
	b.Helper()
	if status := check(lab.Gates()[0], key); status != http.StatusOK {
		b.Fatalf("before it is revoked, the key gets %d", status)
	}
	b.fill("#revoke [name=key]", key+"\r")
	b.see("#revoke .result", "A key of globex")
	b.click("#revoke .danger")
	b.see("#revoke .result", "No gate can allow this key now")
	for _, g := range lab.Gates() {
		if status := check(g, key); status != http.StatusUnauthorized && status != http.StatusServiceUnavailable {
			b.Errorf("%s answers %d", g.Name, status)
		}
	}
	b.see("#revoke .tiles .good", fmt.Sprintf(`^(\S+ [\d.]+ m?s\n?){%d}$`, green))
	b.see("#changes tr", "^.*revoke")
}

func seed(t *testing.T, lab *cluster.Lab) {
	key := func(secret, tenant string) string {
		return fmt.Sprintf(`{"putKey": {"id": "%s", "tenant": %q, "scopes": ["charges:write"], "name": "checkout", "hint": %q}}`,
			policy.HashKey([]byte(secret)), tenant, secret[len(secret)-4:])
	}
	rule := func(id, cedar string) string {
		return fmt.Sprintf(`{"putRule": {"tenant": "acme", "id": %q, "cedar": %q}}`, id, cedar)
	}
	for _, changes := range []string{
		`{"putPlan": {"id": "pro", "limits": [{"name": "monthly", "limit": 5000000, "calendarMonth": true}]}}`,
		`{"putTenant": {"id": "acme", "allowByDefault": true, "plan": "pro"}}, {"putTenant": {"id": "globex", "allowByDefault": true}}`,
		rule("markup", `forbid (principal, action, resource) when { ["/markup", "<img src=x>"].contains(resource.path) };`),
		key(busy, "acme"),
		`{"putLimit": {"tenant": "acme", "name": "api", "limit": 12000, "windowSeconds": 60}}`,
		rule("office-only", "forbid (principal, action, resource)\nwhen { resource.path like \"/internal/*\" }\nunless { context.ip.isInRange(ip(\"10.0.0.0/8\")) };"),
		key(stolen, "globex") + "," + key(leaked, "globex"),
	} {
		request := new(tollgatev1.ApplyRequest)
		err := protojson.Unmarshal([]byte(`{"changes": [`+changes+`]}`), request)
		if err == nil {
			_, err = lab.Admin(lab.Keepers()[0]).Apply(t.Context(), connect.NewRequest(request))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

// traffic spends acme's limit, mostly in the first region, which therefore has to draw.
func traffic(t *testing.T, lab *cluster.Lab) {
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for i, perSecond := range []time.Duration{100, 15, 55, 5, 20} {
		senders.Go(func() {
			for tick := time.Tick(time.Second / perSecond); t.Context().Err() == nil; <-tick {
				check(lab.Gates()[i], busy)
				if rand.N(10) == 0 {
					ask(lab.Gates()[i], busy, "/internal/ledger")
				}
			}
		})
	}
}

func check(g cluster.Gate, key string) (status int) {
	status, _ = ask(g, key, "/")
	return status
}

func ask(g cluster.Gate, key, uri string) (status int, decisionID string) {
	request, _ := http.NewRequest(http.MethodGet, g.HTTP+"/v1/check", nil)
	request.Header = http.Header{"Authorization": {"Bearer " + key}, "X-Forwarded-Method": {"GET"}, "X-Forwarded-Uri": {uri}, "X-Forwarded-For": {"203.0.113.7"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	response.Body.Close()
	return response.StatusCode, response.Header.Get("Tollgate-Decision-Id")
}

func inject(t *testing.T, lab *cluster.Lab, verb cluster.Verb) {
	if _, err := lab.Inject(t.Context(), cluster.Fault{Verb: verb, Target: "ap-south"}); err != nil {
		t.Fatal(err)
	}
}

func (b tab) picture(name string) {
	if *pictures == "" {
		return
	}
	for _, scheme := range []string{"dark", "light"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		png, err2 := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		if err := errors.Join(err, err2, os.WriteFile(filepath.Join(*pictures, name+"-"+scheme+".png"), png, 0o644)); err != nil {
			b.Fatal(err)
		}
	}
}
