package client

import (
	"testing"
	"testing/synctest"

	"github.com/tollgate/tollgate/api/batch"
)

func TestOneTenantsUnavailableQuotaSendsNoOtherAbroad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := func(place string) []*gate {
			return []*gate{scripted(t, func(call *batch.Call) batch.Answer {
				if place == "near" && string(call.Key) == "stranded" { // the gate that counts for it hangs
					return batch.Answer{Reason: batch.QuotaUnavailable}
				}
				return batch.Answer{Reason: batch.Allowed, Tenant: []byte(place)}
			})}
		}
		c := &Client{gates: at("near"), backups: at("far")}
		for _, first := range []string{"control", "stranded"} {
			c.Check(t.Context(), Call{Key: first})
			if a, err := c.Check(t.Context(), Call{Key: "bystander"}); err != nil || a.Tenant != "near" {
				t.Fatalf("after a call by %q, another tenant's went to the %q gate (%v)", first, a.Tenant, err)
			}
		}
	})
}
