package adminclient

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestUsageIsInOrderOfPeriodAndThenOfTenant(t *testing.T) {
	got := ""
	for u := range byTenant(func(yield func(*tollgatev1.Usage, error) bool) {
		for i, tenant := range "cabba" {
			yield(&tollgatev1.Usage{Tenant: string(tenant), Start: &timestamppb.Timestamp{Seconds: int64(i / 3)}}, nil)
		}
	}) {
		got += fmt.Sprint(u.Tenant, u.Start.Seconds)
	}
	if got != "a0b0c0a1b1" {
		t.Error(got)
	}
}
