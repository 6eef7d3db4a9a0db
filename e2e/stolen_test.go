package e2e

import (
	"fmt"
	"strings"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
)

// This follows "A window that a thief has spent" in docs/runbook.md.
func TestAMonthThatAThiefHasSpentCanBeRepaired(t *testing.T) {
	w := up(t, cluster.Options{})
	w.stayWithinToday()
	own, ownKey := w.customer()
	onPlan, planKey := w.customer()
	do := func(args ...string) { w.output(w.operator("us-east", args...)) }
	do("limit", "put", own, "monthly", "20/month")
	do("plan", "put", "pro", "monthly=20/month")
	w.publish(putOnPlan(onPlan, "pro"))

	w.drain(as(ownKey))
	w.drain(as(planKey))
	refused := func() {
		for _, key := range []string{ownKey, planKey} {
			w.eventually(func() error { return w.decide(w.gate("ap-east"), as(key)).unless("limit_reached") })
		}
	}
	refused()
	do("limit", "reopen", "--all", "--yes")
	w.publish(putTenant("bystander", true))
	refused()

	do("limit", "reopen", "--all", "--from-zero", "--yes")
	w.publish(putTenant("bystander", true))
	if audit := w.output(w.operator("us-east", "audit")); !strings.Contains(audit, "from zero, granting 40 units") {
		t.Errorf("the audit trail does not show the grant:\n%s", audit)
	}
	w.ledgerShows(own, func(q []*tollgatev1.QuotaWindow) bool {
		return q[0].Limit == 40 && q[0].Granted == 20 && q[0].Spent == 20
	})
	for _, key := range []string{ownKey, planKey} {
		allowed := 0
		w.eventually(func() error {
			if allowed += w.drain(as(key)); allowed < 20 {
				return fmt.Errorf("only %d calls of 20 were allowed", allowed)
			}
			return nil
		})
		if allowed > 20 {
			t.Errorf("%d calls of 20 were allowed", allowed)
		}
	}
}
