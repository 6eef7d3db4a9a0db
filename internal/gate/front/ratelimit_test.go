package front_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	rlsv3 "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tollgate/tollgate/internal/cli/envoyfile"
	"github.com/tollgate/tollgate/internal/config"
)

const edgeDescriptors = `domain: edge
descriptors:
  - {key: user, rate_limit: {unit: day, requests_per_unit: 2, name: usual}}
  - {key: user, value: banned, rate_limit: {unit: day, requests_per_unit: 0}}
  - {key: user, value: staff}
  - {key: user, value: robot, rate_limit: {unlimited: true, replaces: [{name: usual}]}}
  - {key: trial, shadow_mode: true, rate_limit: {unit: day, requests_per_unit: 1}}
  - {key: tokens, value: all, rate_limit: {unit: week, requests_per_unit: 100}}
  - {key: tokens, rate_limit: {unit: month, requests_per_unit: 100}}
  - {key: path, value: /z/*/edit*, rate_limit: {unit: day, requests_per_unit: 11}}
  - {key: path, value: /*, share_threshold: true, rate_limit: {unit: day, requests_per_unit: 12}}
  - {key: path, value: /z/1/edit, descriptors: [{key: method, rate_limit: {unit: day, requests_per_unit: 13}}]}
  - {key: from, descriptors: [{key: to, rate_limit: {unit: day, requests_per_unit: 14}}]}
  - {key: backend_name, quota_mode: true, rate_limit: {unit: day, requests_per_unit: 1}}
`

type rateSite struct {
	*site
	client rlsv3.RateLimitServiceClient
}

func upWithDescriptors(t *testing.T, settings config.RateLimit) rateSite {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < time.Minute {
		time.Sleep(left + time.Second)
	}
	s := up(t, func(g *config.Gate) { g.RateLimit = settings })
	file := filepath.Join(t.TempDir(), "edge.yaml")
	s.must(os.WriteFile(file, []byte(edgeDescriptors), 0o600))
	domains, _, err := envoyfile.Read([]string{file}, envoyfile.Options{})
	s.must(err)
	changes := []string{`{"putTenant": {"id": "edge"}}`}
	for _, l := range domains[0].Limits {
		changes = append(changes, `{"putLimit": `+protojson.Format(l)+`}`)
	}
	r := rateSite{s, rlsv3.NewRateLimitServiceClient(s.generated())}
	r.publish(changes...)
	return r
}

func (s rateSite) publish(changes ...string) {
	version := strconv.FormatUint(s.apply(changes...), 10)
	s.eventually("the gate has the changes", func() bool { return s.check("Tollgate-Min-Version", version).StatusCode == 200 })
}

// ask takes descriptors such as `a=1 b=2`, each of which may go on with a comma and more of its fields in JSON.
func (s rateSite) ask(hits int, descriptors ...string) (answer *rlsv3.RateLimitResponse, err error) {
	var all []string
	for _, d := range descriptors {
		var entries []string
		pairs, _, _ := strings.Cut(d, ",")
		for pair := range strings.FieldsSeq(pairs) {
			key, value, _ := strings.Cut(pair, "=")
			entries = append(entries, fmt.Sprintf(`{"key": %q, "value": %q}`, key, value))
		}
		all = append(all, `{"entries": [`+strings.Join(entries, ",")+`]`+d[len(pairs):]+`}`)
	}
	request := new(rlsv3.RateLimitRequest)
	s.must(protojson.Unmarshal(fmt.Appendf(nil, `{"domain": "edge", "hitsAddend": %d, "descriptors": [%s]}`, hits, strings.Join(all, ",")), request))
	s.repeatWhileForced(func() (stale bool) {
		answer, err = s.client.ShouldRateLimit(s.Context(), request)
		return strings.HasPrefix(status.Convert(err).Message(), "stale")
	})
	return answer, err
}

func (s rateSite) expect(want string, hits int, descriptors ...string) {
	s.Helper()
	answer, err := s.ask(hits, descriptors...)
	got := answer.GetOverallCode().String() + ":"
	for _, d := range answer.GetStatuses() {
		switch got += " " + d.Code.String(); {
		case d.CurrentLimit != nil:
			got += fmt.Sprintf("(%d of %d/%s%s)", d.LimitRemaining, d.CurrentLimit.RequestsPerUnit, d.CurrentLimit.Unit, strings.TrimRight(" "+d.CurrentLimit.Name, " "))
		case d.LimitRemaining == math.MaxUint32:
			got += "(unlimited)"
		}
	}
	if err != nil {
		got = status.Code(err).String()
	}
	if got = strings.ReplaceAll(got, "OVER_LIMIT", "OVER"); got != want {
		s.Errorf("%.200q\ngot:  %s (%v)\nwant: %s", descriptors, got, err, want)
	}
}

func TestShouldRateLimit(t *testing.T) {
	s := upWithDescriptors(t, config.RateLimit{})

	// Each value has its count, and an exact value comes first.
	s.expect("OK: OK(1 of 2/DAY usual)", 0, "user=ann")
	s.expect("OK: OK(0 of 2/DAY usual) OK(1 of 2/DAY usual)", 1, "user=ann", "user=")
	s.expect("OVER: OVER(0 of 2/DAY usual)", 0, "user=ann")
	s.expect("OK: OK OK OK OK", 0, "user=staff", "nobody=ann", "user=ann more=1", "")
	s.expect("OK: OK OK(unlimited)", 0, "user=ann", "user=robot")
	// A descriptor is counted even if another refuses the call.
	s.expect("OVER: OVER(0 of 0/DAY) OK(1 of 2/DAY usual)", 0, "user=banned", "user=bob")
	s.expect("OK: OK(0 of 2/DAY usual)", 0, "user=bob")
	for range 2 {
		s.expect("OK: OK(0 of 1/DAY)", 0, "trial=ann")
	}

	// The first pattern in the file wins, and a choice is never taken back.
	s.expect("OK: OK(10 of 11/DAY) OK(10 of 11/DAY)", 0, "path=/z/2/edit", "path=/z//edits")
	s.expect("OK: OK(11 of 12/DAY)", 0, "path=/z/edit")
	s.expect("OK: OK(10 of 12/DAY)", 0, "path=/other")
	s.expect("OK: OK OK(12 of 13/DAY) OK", 0, "path=/z/1/edit", "path=/z/1/edit method=GET", "path=other")
	s.expect("OK: OK(13 of 14/DAY) OK(13 of 14/DAY)", 0, "from=ab to=c", "from=a to=bc")

	// Hits that are refused use the window up, and a descriptor with no hits finds that out.
	for d, unit := range map[string]string{"tokens=all": "WEEK", "tokens=ann": "MONTH"} {
		s.expect("OK: OK(100 of 100/"+unit+")", 9, d+`, "hitsAddend": 0`)
		s.expect("OK: OK(40 of 100/"+unit+")", 60, d)
		s.expect("OK: OK(30 of 100/"+unit+")", 60, d+`, "hitsAddend": 10`)
		s.expect("OVER: OVER(0 of 100/"+unit+")", 0, d+`, "hitsAddend": "18446744073709551615"`)
		s.expect("OVER: OVER(0 of 100/"+unit+")", 0, d+`, "hitsAddend": 0`)
		s.expect("OVER: OVER(0 of 100/"+unit+")", 1, d)
	}

	// A descriptor's own limit takes the place of any other.
	const own = `, "limit": {"requestsPerUnit": 3, "unit": "DAY"}`
	s.expect("OK: OK(1 of 3/DAY) OK(1 of 3/DAY)", 2, "user=banned"+own, "nobody=banned"+own)
	s.expect("OVER: OVER(0 of 3/DAY)", 2, "user=banned"+own)

	// In quota mode, a call passes while any backend has room.
	s.expect("OK: OK(0 of 1/DAY)", 0, "backend_name=a")
	s.expect("OK: OVER(0 of 1/DAY) OK(0 of 1/DAY)", 0, "backend_name=a", "backend_name=b")
	s.expect("OVER: OVER(0 of 1/DAY) OVER(0 of 1/DAY) OK", 0, "backend_name=a", "backend_name=b", "nobody=a")

	s.expect("InvalidArgument", 0)
	s.expect("InvalidArgument", 0, make([]string, 129)...)
	s.expect("InvalidArgument", 0, `user=cy, "limit": {"requestsPerUnit": 3}`)
	s.expect("Unimplemented", 0, "user=cy", `user=cy, "limit": {"requestsPerUnit": 3, "unit": "YEAR"}`)
	s.expect("Unimplemented", 0, `user=cy, "isNegativeHits": true`)
	s.expect("OK: OK(1 of 2/DAY usual)", 0, "user=cy")

	s.publish(`{"suspendTenant": {"id": "edge"}}`)
	s.expect("OVER: OVER OVER(0 of 2/DAY usual)", 0, "user=staff", "user=cy")
	s.publish(`{"resumeTenant": {"id": "edge"}}`, `{"putLimit": {"tenant": "edge", "name": "envoy/user:banned", "limit": 0, "windowSeconds": 1}}`)
	s.expect("OK: OK(1 of 2/DAY usual) OK(0 of 2/DAY usual)", 0, "user=banned", "user=cy")
}

func TestRateLimitHeadersDescribeTheNearestLimit(t *testing.T) {
	s := upWithDescriptors(t, config.RateLimit{ResponseHeaders: []string{"L", "R", "T"}, RequestHeaders: []string{"l", "r", "t"}, UnitHeaders: true})
	answer, err := s.ask(1, "tokens=all", "path=/a", "user=ann", "user=staff")
	s.must(err)
	got := ""
	for _, h := range append(answer.ResponseHeadersToAdd, answer.RequestHeadersToAdd...) {
		got += h.Key + "=" + h.Value + " "
	}
	reset := answer.Statuses[2].DurationUntilReset.Seconds
	if want := fmt.Sprintf("RateLimit-Limit-Weeks=100 RateLimit-Remaining-Weeks=99 RateLimit-Limit-Days=2 RateLimit-Remaining-Days=1 L=2 R=1 T=%d l=2 r=1 t=%[1]d ", reset); got != want {
		t.Errorf("got:  %s\nwant: %s", got, want)
	}
	if late := (time.Now().Unix() + reset) % 86400; late > 30 {
		t.Errorf("a day is reset in %d s, which is not at midnight", reset)
	}
}

func TestAGateCanKeepTheRateLimitServiceOff(t *testing.T) {
	upWithDescriptors(t, config.RateLimit{Disabled: true}).expect("Unimplemented", 0, "user=ann")
}

// Envoy sends both filters' calls down one connection, if they name one cluster.
func TestChecksAndRateLimitsShareAConnection(t *testing.T) {
	s := upWithDescriptors(t, config.RateLimit{})
	conn := s.generated()
	s.client = rlsv3.NewRateLimitServiceClient(conn)
	var all sync.WaitGroup
	for range 200 {
		all.Go(func() { s.expect("OVER: OVER(0 of 0/DAY)", 0, "user=banned") })
		all.Go(func() {
			answer, err := authv3.NewAuthorizationClient(conn).Check(t.Context(), new(authv3.CheckRequest))
			if err != nil || answer.GetDeniedResponse() == nil || codes.Code(answer.Status.Code) == codes.OK {
				t.Errorf("got %v, %v", answer, err)
			}
		})
	}
	all.Wait()
}
