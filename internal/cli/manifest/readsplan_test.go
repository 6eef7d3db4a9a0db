package manifest

import (
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A keeper of 0.1.0 saves such a rule without reads_plan, and gates then compile it as if no tenant had a plan.
func TestARuleOnThePlanThatAnOldKeeperSavedIsPutAgain(t *testing.T) {
	const cedar = `forbid (principal, action == Action::"DELETE", resource) when { principal has plan && principal.plan == "free" };`
	state := func(readsPlan bool) State {
		return State{ID: "acme", Rules: []*tollgatev1.Rule{{Tenant: "acme", Id: "free-no-deletes", Cedar: cedar, ReadsPlan: readsPlan}}}
	}
	inFile := state(false) // only a keeper sets the mark
	if steps := Diff(state(true), inFile); len(steps) != 0 {
		t.Fatalf("control: a rule that a new keeper saved takes the steps %v", steps)
	}
	if steps := Diff(state(false), inFile); len(steps) != 1 {
		t.Errorf("a rule that gates do not enforce takes %d steps", len(steps))
	}
}
