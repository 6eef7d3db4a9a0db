package policy

import (
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Many APIs serve all these calls alike. Others tell them apart, and rely on TestALimitMatchesOnlyTheSpellingThatIsWritten.
func TestNoOtherSpellingEscapesALimit(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, respelled bool) {
		if respelled && knownbug.Shows(t, "spelling-escapes-a-limit", "is allowed and not charged") {
			return
		}
		p, v := withLimits(t, false, &tollgatev1.Limit{Name: "it", Per: "key", Method: "GET", Path: "/v1/charges"}), new(Verdict)
		advance(t, p, &nodev1.Update{Format: 10})
		calls := []string{"GET /v1/charges"}
		if respelled {
			calls = []string{"HEAD /v1/charges", "GET /V1/charges", "GET /v1/charges.json"}
		}
		for _, line := range calls {
			verb, path, _ := strings.Cut(line, " ")
			if p.Decide(call("a", path, method(verb)), now, v); v.Reason != Allowed {
				t.Errorf("%s gets %q", line, v.Reason)
			} else if len(v.Limits) == 0 {
				t.Errorf("%s is allowed and not charged", line)
			}
		}
	})
}
