package front_test

import (
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The test plays a balancer that the gate was not told of, and 127.0.0.0/8 is the private network.
// In the control it names the caller in X-Forwarded-For.
func TestABalancerWithAnotherHeaderMakesNoCallerPrivate(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, usesAnother bool) {
		header := "X-Forwarded-For: 203.0.113.7"
		if usesAnother {
			if header = "Forwarded: for=203.0.113.7"; knownbug.Shows(t, "EV16c", "passed a rule for the private network") {
				return
			}
		}
		s := proxied(t, nil)
		s.apply(forbid("private", `!context.ip.isInRange(ip("127.0.0.0/8"))`))
		if s.visit("GET /", bearer, header).answer.StatusCode == http.StatusOK {
			t.Error("a caller from the internet passed a rule for the private network")
		}
	})
}
