package policy

import (
	"strings"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestALimitThatMissesWhatWasMeantIsWarnedOf(t *testing.T) {
	for limit, want := range map[*tollgatev1.Limit]string{
		{Method: "GET"}:                     "",
		{Method: "CONNECT"}:                 "charges no call",
		{PathPrefix: "/v1/refunds/*"}:       "not a pattern",
		{PathPrefix: "/v1/{id}/capture"}:    "not a pattern",
		{PathPrefix: "/v1/:id"}:             "not a pattern",
		{PathPrefix: "/v1/refunds$"}:        "not a pattern",
		{PathPrefix: "/v1/refunds "}:        "space",
		{Methods: []string{"POST", "GET"}}:  "",
		{Methods: []string{"HEAD", "GET"}}:  "",
		{Path: "/v1/{id}/capture"}:          "only * and **",
		{Path: "/v1/*/capture/**"}:          "",
		{Limit: 4, Cost: 5}:                 "refuses every call",
		{Limit: 5, Cost: 5, Method: "HEAD"}: "",
		{Limit: 1, Cost: 5, Burst: 10}:      "",
		{Limit: 0, Cost: 5}:                 "",
		{PathPrefix: "/v1/jobs:run/$batch"}: "",
	} {
		own := &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}
		ofPlan := &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: &tollgatev1.Plan{Limits: []*tollgatev1.Limit{limit}}}}
		for _, change := range []*tollgatev1.Change{own, ofPlan} {
			if got := strings.Join(warningsOf([]*tollgatev1.Change{change}), "\n"); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("%v: the warnings are %q", change, got)
			}
		}
	}
}

func warningsOf(changes []*tollgatev1.Change) []string {
	found, _ := Review(changes, time.Second)
	found.WarnOfLimits(changes)
	return found.Warnings
}
