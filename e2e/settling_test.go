package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	logdatav3 "github.com/envoyproxy/go-control-plane/envoy/data/accesslog/v3"
	accesslogv3 "github.com/envoyproxy/go-control-plane/envoy/service/accesslog/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
)

// TestSettlingFromOutside settles by every way in, and judges each only by how later calls are answered.
func TestSettlingFromOutside(t *testing.T) {
	alone := world{T: t}
	alone.output(exec.Command("make", "-C", "..", "client/typescript/dist")) // before TestClients can build the same
	arrivals := map[string]chan string{}
	apiFor := func(way string) http.HandlerFunc {
		arrivals[way] = make(chan string)
		return costingAPI(arrivals[way])
	}
	ways, gatesAPI := map[string]string{"the gate's proxy": alone.unusedAddress()}, alone.standIn(apiFor("the gate's proxy"))
	w := up(t, cluster.Options{Gates: 2, Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		alone.withSPOE(g)
		if g.Name == proxiedRegion+"/gate-0" {
			g.Proxy = &config.Proxy{Listen: ways["the gate's proxy"], Upstream: "http://" + gatesAPI}
		}
		g.TrustFacts = !strings.HasPrefix(g.Name, "ap-south/")
	}}})
	w.stayWithinToday()
	gates := w.region(proxiedRegion).Gates

	ways["Go"] = w.standIn(w.client(client.Config{}, gates...).Middleware(apiFor("Go"), nil).ServeHTTP)
	ways["Express"] = w.unusedAddress()
	_, number, _ := net.SplitHostPort(ways["Express"])
	w.background(exec.Command("node", "testdata/express-api.mjs", number, w.standIn(apiFor("Express")), gates[1].HTTP))
	for _, s := range []shipped{debianProxies[0], debianProxies[2]} {
		toAPI := strings.NewReplacer("127.0.0.1:9000", w.standIn(apiFor(s.name))).Replace
		ways[s.name] = s.start(w, addressesOf(gates), switchedOn("settle"), toAPI).address
	}

	tests := map[string]func(world){
		"HTTP":       func(w world) { w.settlesOverHTTP(gates) },
		"the stream": func(w world) { w.settlesOverTheStream(gates) },
		"Envoy":      func(w world) { w.settlesFromEnvoysLog(gates) },
	}
	for name, address := range ways {
		tests[name] = func(w world) {
			p := proxy{world: w, address: address}
			p.settlesByItself(name, call{}, arrivals[name])
			if name == "the gate's proxy" { // which leaves such calls to net/http
				p.settlesByItself(name, call{}.with("Te", "trailers"), arrivals[name])
			}
		}
	}
	w.together(tests)
}

// The limits of these tests. Their holds outlast a test, so only a settlement can make room.
var (
	oneOpenCall  = object{"limit": 1, "open": true, "scope": "region", "holdSeconds": 3600}
	tokensOfADay = object{"limit": 1_000_000, "windowSeconds": aDay, "meter": "tokens", "costFromAnswer": true, "holdSeconds": 3600}
	freeFailures = object{"limit": 3, "windowSeconds": aDay, "freeOn": []string{"5xx"}, "holdSeconds": 3600, "waitMs": 1000}
)

const allTokens = "cents=7,tokens=2000000000"

func (w world) customerWith(terms object) (key string) {
	tenant, key := w.customer()
	limit := object{"tenant": tenant, "name": "api"}
	for name, value := range terms {
		limit[name] = value
	}
	w.publish(object{"putLimit": limit})
	return key
}

// until repeats a call until it gets a status, and returns that answer.
func (w world) until(status int, what string, try func() answer) (a answer) {
	w.Helper()
	w.eventually(func() error {
		if a = try(); a.status != status {
			return fmt.Errorf("%s got %v; want %d", what, a, status)
		}
		return nil
	})
	return a
}

func (p proxy) settlesByItself(way string, header call, arrived <-chan string) {
	callerOf := func(key string) call {
		return forgingASettlement(header.with("Authorization", "Bearer "+key))
	}
	until := func(status int, target string, c call) {
		p.Helper()
		a := p.until(status, target, func() answer { return p.raw("GET", target, c, "") })
		if a.Get("Tollgate-Ticket")+a.Get("Tollgate-Cost") != "" || status == http.StatusOK && target == "/shown" && a.body != "" {
			p.Errorf("%s got %v with %v", target, a, a.Header)
		}
	}

	// Express's test app passes on no trailer, and nginx and HAProxy read none in HTTP/1.
	isOurs := way == "Go" || way == "the gate's proxy"
	for _, target := range []string{"/header?", "/large?", "/trailer?"} {
		if c := callerOf(p.customerWith(tokensOfADay)); isOurs || target != "/trailer?" {
			until(http.StatusOK, target+allTokens, c)
			until(http.StatusTooManyRequests, "/shown", c)
		}
	}

	c := callerOf(p.customerWith(freeFailures))
	for range 5 {
		until(http.StatusInternalServerError, "/fail", c)
	}

	c = callerOf(p.customerWith(oneOpenCall))
	for _, target := range []string{"/held", "/stream", "/socket"} {
		if target == "/socket" && way == "Express" {
			continue
		}
		until(http.StatusOK, "/shown", c)
		var conn net.Conn
		p.eventually(func() (err error) { conn, err = p.leaveOpen(target, c, arrived); return err })
		if target != "/held" { // which ends by itself
			p.want(p.raw("GET", "/shown", c, ""), "too_many_open")
		}
		conn.Close()
	}
	until(http.StatusOK, "/shown", c)
	p.eventually(func() error {
		if a := p.raw("GET", "/panic", c, ""); a.status == http.StatusTooManyRequests {
			return errors.New("no place is free")
		}
		return nil
	})
	until(http.StatusOK, "/shown", c)
}

func (w world) settlesOverHTTP(gates []cluster.Gate) {
	key := w.customerWith(oneOpenCall)
	check := func() answer { return w.check(gates[0], as(key)) }
	settleAt := func(g cluster.Gate, c call, body string) answer { return send("POST", g.HTTP+"/v1/settle", c, body) }
	first := w.until(http.StatusOK, "the first call", check)
	if policy := first.Get("RateLimit-Policy"); policy != `"api";q=1;qu="concurrent-requests"` {
		w.Errorf("the policy is %s", policy)
	}
	ticket := first.Get("Tollgate-Ticket")
	good := call{}.with("Tollgate-Ticket", ticket)
	for what, a := range map[string]answer{
		"Tollgate-Ticket": settleAt(gates[1], call{}, ""),
		"ticket":          settleAt(gates[1], call{}.with("Tollgate-Ticket", ticket[1:]), ""),
		"cost":            settleAt(gates[1], good.with("Tollgate-Cost", "tokens=-1"), ""),
		"status":          settleAt(gates[1], good.with("Tollgate-Status", "99"), ""),
		"more than once":  settleAt(gates[1], good.with("Tollgate-Cost", "1", "2"), ""),
		"trust_facts":     settleAt(w.gate("ap-south"), good, ""),
	} {
		if a.status != http.StatusBadRequest || !strings.Contains(a.body, what) {
			w.Errorf("got %v; want 400, and a word on %s", a, what)
		}
	}
	if a := settleAt(w.gate("us-east"), good, ""); a.status != http.StatusServiceUnavailable {
		w.Errorf("another region answered %v", a)
	}
	w.want(check(), "too_many_open") // so none of those changed anything

	w.until(http.StatusNoContent, "a settlement", func() answer { return settleAt(gates[1], good, "") })
	second := w.until(http.StatusOK, "the second call", check).Get("Tollgate-Ticket")
	w.until(http.StatusNoContent, "a repeated settlement", func() answer { return settleAt(gates[0], good, "") })
	w.want(check(), "too_many_open")

	list := fmt.Sprintf(`[{"ticket": %q, "cost": "x"}, {"ticket": "forged"}, {"ticket": %q, "cost": "0", "status": 200}]`, second, second)
	w.eventually(func() error {
		if a := settleAt(gates[0], call{}, list); strings.Count(a.body, `{"status":400,"reason":"bad_request"`) != 2 || !strings.HasSuffix(a.body, `{"status":204}]`) {
			return fmt.Errorf("a list got %v", a)
		}
		return nil
	})
	w.until(http.StatusOK, "the third call", check)
}

func (w world) settlesOverTheStream(gates []cluster.Gate) {
	c, elsewhere := w.client(client.Config{}, gates[0]), w.client(client.Config{}, w.gate("us-east"), gates[1])
	until := func(call client.Call, status int) (a client.Answer) {
		w.eventually(func() (err error) {
			if a, err = c.Check(w.Context(), call); err == nil && a.Reason.Status() != status {
				err = fmt.Errorf("got %q; want %d", a.Reason, status)
			}
			return err
		})
		return a
	}
	call := callWith(w.customerWith(tokensOfADay))
	ticket := until(call, http.StatusOK).Ticket
	for what, err := range map[string]error{
		"ticket":      c.Settle(w.Context(), "forged", client.Outcome{}),
		"cost":        c.Settle(w.Context(), ticket, client.Outcome{Meters: map[string]int64{"tokens": -1}}),
		"trust_facts": w.client(client.Config{}, w.gate("ap-south")).Settle(w.Context(), ticket, client.Outcome{}),
	} {
		if r, ok := errors.AsType[*client.Refusal](err); !ok || r.Reason != batch.BadRequest || !strings.Contains(r.Detail, what) {
			w.Errorf("got %v; want a refusal with a word on %s", err, what)
		}
	}
	elsewhere.SettleLater(ticket, client.Outcome{Status: http.StatusOK, Meters: map[string]int64{"tokens": 2_000_000_000}})
	elsewhere.Close()
	until(call, http.StatusTooManyRequests)

	call = callWith(w.customerWith(object{"limit": 1000, "windowSeconds": aDay, "meter": "cents", "costFromCall": true}))
	call.Meters = map[string]int64{"cents": 1, "tokens": 5000}
	until(call, http.StatusOK)
	call.Meters["cents"] = 1001
	until(call, http.StatusTooManyRequests)
	call.Meters["cents"] = 0
	until(call, http.StatusBadRequest)
}

// settlesFromEnvoysLog plays Envoy, as deploy/envoy/envoy.yaml sets it up.
func (w world) settlesFromEnvoysLog(gates []cluster.Gate) {
	conn, err := grpc.NewClient(gates[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	w.must(err)
	defer conn.Close()
	request := new(authv3.CheckRequest)
	w.must(protojson.Unmarshal(fmt.Appendf(nil, `{"attributes": {"source": {"address": {"socketAddress": {"address": "203.0.113.7"}}},
		"request": {"http": {"method": "GET", "path": "/", "headers": {"authorization": "Bearer %s"}}}}}`, w.customerWith(tokensOfADay)), request))
	until := func(denied int) (got *authv3.CheckResponse) {
		w.eventually(func() (err error) {
			if got, err = authv3.NewAuthorizationClient(conn).Check(w.Context(), request); int(got.GetDeniedResponse().GetStatus().GetCode()) != denied {
				err = fmt.Errorf("got %v; want %d", got, denied)
			}
			return err
		})
		return got
	}
	allowed := until(0)
	if ticket := allowed.GetDynamicMetadata().GetFields()["ticket"].GetStringValue(); strings.Contains(allowed.GetOkResponse().String(), ticket) {
		w.Errorf("the ticket %q is missing, or is in a header: %v", ticket, allowed)
	}
	fromScript := &structpb.Struct{Fields: map[string]*structpb.Value{"trailing_cost": structpb.NewStringValue(allTokens)}}
	metadata := &corev3.Metadata{FilterMetadata: map[string]*structpb.Struct{"envoy.filters.http.ext_authz": allowed.DynamicMetadata, "tollgate": fromScript}}
	entries := []*logdatav3.HTTPAccessLogEntry{{}, {CommonProperties: &logdatav3.AccessLogCommon{Metadata: metadata}}}
	log, err := accesslogv3.NewAccessLogServiceClient(conn).StreamAccessLogs(w.Context())
	w.must(err)
	w.must(log.Send(&accesslogv3.StreamAccessLogsMessage{LogEntries: &accesslogv3.StreamAccessLogsMessage_HttpLogs{
		HttpLogs: &accesslogv3.StreamAccessLogsMessage_HTTPAccessLogEntries{LogEntry: entries},
	}}))
	until(http.StatusTooManyRequests)
	if _, err := log.CloseAndRecv(); err != nil {
		w.Errorf("the log ended with %v", err)
	}
}
