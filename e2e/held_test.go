package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/port"
)

// An asker has one call decided. It returns whether that was allowed and, if not, its Tollgate-Retry-After-Ms.
type asker func(key string) (allowed bool, retryMs string)

// burstsWait sends a newcomer's burst of three times its region's share, first with no wait and then with one.
// A host that stalls for a second defeats any wait, so it tries again with another newcomer until a burst goes as it should.
func (w world) burstsWait(ask asker) {
	const limit, calls = 25, 15
	burst := func(waitMs int) (allowed, toldWhen int) {
		tenant, key := w.customer()
		w.publish(object{"putLimit": object{"tenant": tenant, "name": "api", "limit": limit, "windowSeconds": 600, "waitMs": waitMs}})
		answers := make(chan *int)
		for range calls {
			go func() {
				ok, retryMs := ask(key)
				switch ms, _ := strconv.Atoi(retryMs); {
				case ok:
					answers <- &allowed
				case ms > 0 && ms <= 1000:
					answers <- &toldWhen
				default:
					answers <- new(int)
				}
			}()
		}
		for range calls {
			*<-answers++
		}
		return allowed, toldWhen
	}
	for _, waitMs := range []int{0, 1000} {
		w.eventually(func() error {
			if allowed, toldWhen := burst(waitMs); allowed+toldWhen != calls || (allowed == calls) != (waitMs > 0) {
				return fmt.Errorf("with a wait of %d ms, %d of %d calls were allowed, and %d were told when to retry", waitMs, allowed, calls, toldWhen)
			}
			return nil
		})
	}
}

func (a answer) allowedOrWhen() (allowed bool, retryMs string) {
	return a.status == 200, a.Get("Tollgate-Retry-After-Ms")
}

func (p proxy) heldCalls() {
	p.burstsWait(func(key string) (bool, string) { return p.call("GET", "/", as(key)).allowedOrWhen() })
}

func TestCallsAreHeldHoweverAGateIsAsked(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(api.Close)
	proxyPort, err := port.Reserve("")
	world{T: t}.must(err)
	t.Cleanup(func() { proxyPort.Release() })
	w := up(t, cluster.Options{Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		if g.Name == proxiedRegion+"/gate-0" {
			g.Proxy = &config.Proxy{Listen: proxyPort.Address(), Upstream: api.URL}
		}
	}}})
	w.heldHoweverAsked(w.gate(proxiedRegion), proxyPort.Address())
}

func (w world) heldHoweverAsked(gate cluster.Gate, proxyAddress string) {
	conn, err := grpc.NewClient(gate.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	w.must(err)
	defer conn.Close()
	stream := w.client(client.Config{}, gate)

	ways := map[string]func(world){}
	for name, ask := range map[string]asker{
		"http": func(key string) (bool, string) { return w.check(gate, as(key)).allowedOrWhen() },
		"reverse proxy": func(key string) (bool, string) {
			return send("GET", "http://"+proxyAddress+"/", as(key), "").allowedOrWhen()
		},
		"stream": func(key string) (bool, string) {
			a, _ := stream.Check(w.Context(), callWith(key))
			return a.Allowed(), fmt.Sprint(a.UnitsAfter.Milliseconds())
		},
		"ext_authz": func(key string) (bool, string) {
			request := new(authv3.CheckRequest)
			protojson.Unmarshal(fmt.Appendf(nil, `{"attributes": {"source": {"address": {"socketAddress": {"address": "203.0.113.7"}}},
				"request": {"http": {"method": "GET", "path": "/", "headers": {"authorization": "Bearer %s"}}}}}`, key), request)
			got, _ := authv3.NewAuthorizationClient(conn).Check(w.Context(), request)
			for _, h := range got.GetDeniedResponse().GetHeaders() {
				if strings.EqualFold(h.Header.Key, "Tollgate-Retry-After-Ms") {
					return false, h.Header.Value
				}
			}
			return got.GetOkResponse() != nil, ""
		},
	} {
		ways[name] = func(w world) { w.burstsWait(ask) }
	}
	w.together(ways)
}
