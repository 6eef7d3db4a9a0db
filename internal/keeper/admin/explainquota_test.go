package admin

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestWhatAWindowWouldDoToACall(t *testing.T) {
	const cost = 2
	for window, want := range map[string]policy.Reason{
		`"limit": 10, "windowSeconds": 60, "spent": 9, "shares": [{"share": 1}]`:                      policy.LimitReached,
		`"limit": 10, "windowSeconds": 60, "spent": 8, "shares": [{"share": 1}, {"share": 1}]`:        policy.Allowed,
		`"limit": 20, "windowSeconds": 60, "spent": 10, "refused": 5, "reserve": 10`:                  policy.Allowed, // it has been raised
		`"limit": 10, "windowSeconds": 60, "spent": 1, "shares": [{"silentGates": 1}]`:                policy.Allowed,
		`"limit": 10, "windowSeconds": 60, "spent": 1, "forfeited": 9, "refused": 1`:                  policy.LimitReached,
		`"limit": 10, "windowSeconds": 60, "spent": 1, "forfeited": 9`:                                policy.Allowed, // they may be on their way
		`"limit": 10, "windowSeconds": 3600, "spent": 1, "forfeited": 9`:                              policy.LimitReached,
		`"limit": 10, "windowSeconds": 3600, "spent": 7, "unreachable": 2, "shares": [{"share": 3}]`:  policy.ShareEmpty,
		`"limit": 10, "windowSeconds": 3600, "spent": 6, "unreachable": 2, "shares": [{"share": 4}]`:  policy.Allowed,
		`"limit": 10, "windowSeconds": 1, "spent": 4, "refusedWithRoom": 1, "shares": [{"share": 6}]`: policy.ShareEmpty,
		`"limit": 1, "windowSeconds": 60, "burst": 10, "inBucket": 1`:                                 policy.LimitReached,
		`"limit": 1, "windowSeconds": 60, "burst": 10, "inBucket": 2`:                                 policy.Allowed,
		`"limit": 1, "windowSeconds": 60, "burst": 10, "inBucket": 2, "refused": 1`:                   policy.ShareEmpty,
		`"limit": 1, "windowSeconds": 60, "burst": 10, "inBucket": 1, "shares": [{"silentGates": 1}]`: policy.Allowed,
	} {
		w := new(v1.QuotaWindow)
		if err := protojson.Unmarshal([]byte("{"+window+"}"), w); err != nil {
			t.Fatal(err)
		}
		if got, _ := judgeWindow(w, cost); got != want {
			t.Errorf("%s: got %q, want %q", window, got, want)
		}
	}
}
