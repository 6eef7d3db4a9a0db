package client

import (
	"testing"
	"testing/synctest"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestOneTenantsUnavailableQuotaSendsNoOtherAbroad(t *testing.T) {
	if knownbug.Shows(t, "CL5", `after a call by "stranded", another tenant's went to the "far" gate`) {
		return
	}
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

// A gate counts all calls that get 401 as one tenant, so under a flood of dead keys it sheds a call with no key too.
func TestAFloodOfDeadKeysDoesNotRefuseACallWithAnOlderToken(t *testing.T) {
	if knownbug.Shows(t, "CL8", `with the token 5, a good key got "overloaded"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		flooded := func(call *batch.Call) batch.Answer {
			if string(call.Key) != "good" {
				return batch.Answer{Reason: batch.Overloaded}
			}
			return batch.Answer{Reason: batch.Allowed, Version: 10}
		}
		for _, token := range []uint64{0, 5} { // the first is the control
			c := &Client{gates: []*gate{scripted(t, flooded)}}
			c.Observe(10)
			if a, err := c.Check(t.Context(), Call{Key: "good", MinVersion: token}); err != nil || !a.Allowed() {
				t.Fatalf("with the token %d, a good key got %q (%v)", token, a.Reason, err)
			}
		}
	})
}
