package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	commonv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	filterv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/ratelimit/v3"
	hcmv3 "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	rlsv3 "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

func TestEnvoyRefusesACallWhenTheRateLimitServiceErrs(t *testing.T) {
	w := world{T: t}
	text, err := os.ReadFile("../deploy/envoy/ratelimit.yaml")
	w.must(err)
	manager, filter := new(hcmv3.HttpConnectionManager), new(filterv3.RateLimit)
	w.must(w.fitsEnvoysSchema(string(text)).StaticResources.Listeners[0].FilterChains[0].Filters[0].GetTypedConfig().UnmarshalTo(manager))
	w.must(manager.HttpFilters[0].GetTypedConfig().UnmarshalTo(filter))
	if !filter.FailureModeDeny || filter.Timeout.AsDuration() <= time.Second {
		t.Errorf("it lets such a call through, or gives up on one that is held: %v", filter)
	}
}

// TestTheRateLimitPage does as docs/ratelimit.md says, in the manner of TestTutorial.
func TestTheRateLimitPage(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	page, err := os.ReadFile("../docs/ratelimit.md")
	w.must(err)
	file := filepath.Join(t.TempDir(), "edge.yaml")
	w.must(os.WriteFile(file, []byte(blocks(string(page), "yaml")[0]), 0o600))
	clustertest.Reserve(t)
	w.follow(w.dev()+fmt.Sprintf("cd %q\n", filepath.Dir(file)), string(page))
}

const shopDescriptors = `domain: shop
descriptors:
  - {key: user, rate_limit: {unit: day, requests_per_unit: %d}}
  - {key: route, value: search, rate_limit: {unit: week, requests_per_unit: 200}}
  - {key: route, value: export, rate_limit: {unit: month, requests_per_unit: 3}}
  - {key: route, value: ping, rate_limit: {unlimited: true}}
`

// An rls is the rate limit service of one gate, as a stock client sees it.
type rls struct{ rlsv3.RateLimitServiceClient }

func (w world) rls(g cluster.Gate) rls {
	conn, err := grpc.NewClient(g.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	w.must(err)
	w.Cleanup(func() { conn.Close() })
	return rls{rlsv3.NewRateLimitServiceClient(conn)}
}

func (w world) rate(at rls, key, value string) (*rlsv3.RateLimitResponse_DescriptorStatus, error) {
	entries := []*commonv3.RateLimitDescriptor_Entry{{Key: key, Value: value}}
	answer, err := at.ShouldRateLimit(w.Context(), &rlsv3.RateLimitRequest{Domain: "shop", Descriptors: []*commonv3.RateLimitDescriptor{{Entries: entries}}})
	if err != nil {
		return nil, err
	}
	return answer.Statuses[0], nil
}

// spendsExactly asks until so many calls have passed, and then requires that no more do. A call whose hop was given up may have been charged,
// or may be refunded later. So it returns how many fewer passed, and takes that as spare from an earlier turn on the same count.
func (w world) spendsExactly(want, spare int64, services []rls, key, value string) (unspent int64) {
	w.Helper()
	var passed, givenUp atomic.Int64
	burst := func(calls int) {
		var all sync.WaitGroup
		for i := range calls * len(services) {
			all.Go(func() {
				if s, err := w.rate(services[i%len(services)], key, value); s.GetCode() == rlsv3.RateLimitResponse_OK {
					passed.Add(1)
				} else if strings.HasPrefix(status.Convert(err).Message(), "quota_unavailable") {
					givenUp.Add(1)
				}
			})
		}
		all.Wait()
	}
	w.eventually(func() error {
		burst(4)
		if s, err := w.rate(services[0], key, value); s.GetCode() == rlsv3.RateLimitResponse_OK {
			passed.Add(1)
		} else if err != nil {
			givenUp.Add(1)
			return err
		}
		if passed.Load()+givenUp.Load() < want {
			return fmt.Errorf("%s=%s has passed %d times, and not %d", key, value, passed.Load(), want)
		}
		return nil
	})
	if burst(20); passed.Load() > want+spare {
		w.Errorf("%s=%s passed %d times, and not %d", key, value, passed.Load(), want)
	}
	return want + spare - passed.Load()
}

func TestGatesTakeThePlaceOfEnvoysRateLimitService(t *testing.T) {
	w := up(t, cluster.Options{Gates: 2})
	w.stayWithinToday()
	var all []rls
	in := map[string][]rls{}
	for _, r := range w.Regions {
		for _, g := range r.Gates {
			service := w.rls(g)
			all, in[r.Name] = append(all, service), append(in[r.Name], service)
		}
	}
	importing := func(w world, waitMs, text string) {
		file := filepath.Join(w.TempDir(), "shop.yaml")
		w.must(os.WriteFile(file, []byte(text), 0o600))
		w.output(w.command("tollgate", "ratelimit", "import", file, "--wait-ms", waitMs, "--admin", w.keeper("us-east").Admin, "--token", w.AdminToken))
		w.publish(putTenant("later", false))
	}

	w.step("it is off until a domain is imported", func(w world) {
		w.eventually(func() error {
			if _, err := w.rate(all[0], "user", "ann"); status.Code(err) != codes.Unimplemented {
				return fmt.Errorf("got %v", err)
			}
			return nil
		})
		importing(w, "500", fmt.Sprintf(shopDescriptors, 5))
	})
	var ofSearch, ofAnn, ofAnnInTheWest int64
	w.step("an exact value has one count over all regions", func(w world) {
		ofSearch = w.spendsExactly(200, 0, all, "route", "search")
		w.spendsExactly(3, 0, in["eu-west"], "route", "export")
	})
	w.step("each value is counted in each region, by all of its gates", func(w world) {
		ofAnn = w.spendsExactly(5, 0, in["us-east"], "user", "ann")
		w.spendsExactly(5, 0, in["us-east"], "user", "bob")
		ofAnnInTheWest = w.spendsExactly(5, 0, in["us-west"], "user", "ann")
	})
	w.step("another import keeps the counts, and drops what the file has lost", func(w world) {
		importing(w, "0", strings.Replace(fmt.Sprintf(shopDescriptors, 7), "value: export", "value: other", 1))
		w.spendsExactly(2, ofAnn, in["us-east"], "user", "ann")
		w.spendsExactly(0, ofSearch, all, "route", "search")
		w.eventually(func() error {
			if s, err := w.rate(in["eu-west"][0], "route", "export"); s.GetCode() != rlsv3.RateLimitResponse_OK || s.CurrentLimit != nil {
				return fmt.Errorf("got %v, %v", s, err)
			}
			return nil
		})
	})
	w.step("a gate that starts again has the domain", func(w world) {
		g := w.region("us-west").Gates[1]
		w.fault(cluster.Kill, g.Name)
		w.fault(cluster.Start, g.Name)
		w.whole()
		w.spendsExactly(2, ofAnnInTheWest, in["us-west"][1:], "user", "ann")
	})
	w.step("a region that is cut off gives errors", func(w world) {
		w.fault(cluster.Cut, "eu-west")
		time.Sleep(bound)
		for _, value := range []string{"ping", "search", "unknown"} {
			if s, err := w.rate(in["eu-west"][0], "route", value); status.Code(err) != codes.Unavailable {
				w.Errorf("route=%s got %v, %v", value, s, err)
			}
		}
		w.fault(cluster.Heal, "eu-west")
		w.whole()
		w.spendsExactly(7, 0, in["eu-west"], "user", "cy")
	})
}
