package keeper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

func (n *node) putRegion(name string) {
	n.Helper()
	must(n.TB, n.call(root, "PutRegion", fmt.Sprintf(`{"name":%q,"weight":0}`, name), nil))
}

func (n *node) retireRegion(name string) {
	n.Helper()
	n.eventually(func() error {
		var r v1.RetireRegionResponse
		if err := n.call(root, "RetireRegion", fmt.Sprintf(`{"name":%q}`, name), &r); err != nil || r.Region.GetState() != v1.RegionState_REGION_STATE_RETIRED {
			return fmt.Errorf("the retirement got %v, %v", &r, err)
		}
		return nil
	})
}

func TestALargeEditThatIsRepeatedGetsItsFirstAnswerThoughItsHomeIsGone(t *testing.T) {
	play := func(t *testing.T, isRetired bool) {
		n := alone(t)
		n.putRegion("edge")
		var puts []string
		for i := range 1000 {
			puts = append(puts, fmt.Sprintf(`{"putTenant":{"id":"tenant-%d","home":"edge"}}`, i))
		}
		edit := `{"id":"once","changes":[` + strings.Join(puts, ",") + `]}`
		var first, second v1.ApplyResponse
		if must(t, n.call(root, "Apply", edit, &first)); isRetired {
			n.retireRegion("edge")
		}
		if err := n.call(root, "Apply", edit, &second); err != nil || second.Version != first.Version {
			t.Errorf("the edit was saved at %d, and its repeat got %d, %v", first.Version, second.Version, err)
		}
	}
	t.Run("active", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("retired", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}

// A keeper that is cut off may know neither that the region has been put, nor that this very edit is saved.
func TestAKeeperThatIsCutOffDoesNotRejectAHomeThatItHasNotHeardOf(t *testing.T) {
	play := func(t *testing.T, home string) {
		nodes := up(plan(t, three...)...)
		nodes[1].stop()
		nodes[2].stop()
		time.Sleep(5 * time.Second)
		expect(t, nodes[0].call(root, "Apply", fmt.Sprintf(`{"id":"once","changes":[{"putTenant":{"id":"acme","home":%q}}]}`, home), nil), "unavailable")
	}
	t.Run("an old region", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, "a") }) })
	t.Run("a new region", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, "new") })
	})
}

// A revocation times out, so the operator runs it again, and then makes a token of that name. The first try arrives after all.
func TestALateTryOfARevocationSparesTheNextTokenOfThatName(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const description = `{"name":"ci","role":"ROLE_ADMIN"}`
		n := alone(t)
		first := n.token(description)
		revocation := fmt.Sprintf(`{"name":"ci","ifUnchangedSince":%d}`, n.apply(`{"putTenant":{"id":"a"}}`))
		must(t, n.call(root, "RevokeToken", revocation, nil))
		expect(t, n.call(first, "ListTenants", `{}`, nil), "401")
		next := n.token(description)
		expect(t, n.call(root, "RevokeToken", revocation, nil), "failed_precondition")
		must(t, n.call(next, "ListTenants", `{}`, nil))
	})
}

// A command of 0.2.0 sends no condition. The keeper cannot tell its late try from a new request.
func TestALateTryWithNoConditionSparesTheNextTokenOfThatName(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, arrives bool) {
		if arrives && knownbug.Shows(t, "LE5", "the new token gets 401") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			const description, revocation = `{"name":"ci","role":"ROLE_ADMIN"}`, `{"name":"ci"}`
			n := alone(t)
			n.token(description)
			must(t, n.call(root, "RevokeToken", revocation, nil))
			next := n.token(description)
			if arrives {
				_ = n.call(root, "RevokeToken", revocation, nil) // nobody waits for its answer
			}
			if err := n.call(next, "ListTenants", `{}`, nil); err != nil {
				t.Errorf("the new token gets %v", err)
			}
		})
	})
}

func TestALateTryOfARegionsWeightUndoesNoLaterOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := alone(t)
		before := n.apply(`{"putTenant":{"id":"a"}}`)
		put := func(region string, weight int) error {
			return n.call(root, "PutRegion", fmt.Sprintf(`{"name":%q,"weight":%d,"ifUnchangedSince":%d}`, region, weight, before), nil)
		}
		must(t, put("a", 7))
		must(t, put("b", 7))
		expect(t, put("a", 3), "failed_precondition")
	})
}
