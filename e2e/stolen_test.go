package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
)

// This follows "A window that a thief has spent" in docs/runbook.md.
func TestAMonthThatAThiefReportedAsSpentCanBeRepaired(t *testing.T) {
	w := up(t, cluster.Options{})
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 2*patience {
		time.Sleep(left + time.Second) // the month may end with the day
	}
	own, ownKey := w.customer()
	onPlan, planKey := w.customer()
	do := func(args ...string) { w.output(w.operator("us-east", args...)) }
	do("limit", "put", own, "monthly", "1000/month")
	do("plan", "put", "pro", "monthly=1000/month")
	w.publish(putOnPlan(onPlan, "pro"))

	w.reportAllAsSpent("us-west", 2)
	refused := func() {
		for _, key := range []string{ownKey, planKey} {
			w.eventually(func() error { return w.decide(w.gate("ap-east"), as(key)).unless("limit_reached") })
		}
	}
	refused()
	do("limit", "reopen", "--all", "--yes")
	w.publish(putTenant("bystander", true))
	refused()

	do("limit", "put", own, "monthly", "20/month")
	do("plan", "put", "pro", "monthly=20/month")
	do("limit", "reopen", "--all", "--from-zero", "--yes")
	w.publish(putTenant("bystander", true))
	if audit := w.output(w.operator("us-east", "audit")); !strings.Contains(audit, "from zero, granting 40 units") {
		t.Errorf("the audit trail does not show the grant:\n%s", audit)
	}
	w.ledgerShows(own, func(q []*tollgatev1.QuotaWindow) bool {
		return q[0].Limit == 40 && q[0].Granted == 20 && q[0].Spent == 0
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

// reportAllAsSpent steals the key of a region's gate, and tells the broker that the gate has spent so many long windows.
func (w world) reportAllAsSpent(region string, accounts int) {
	cfg, err := config.LoadGate(w.gate(region).Config)
	w.must(err)
	stolen, err := cfg.Credentials()
	w.must(err)
	w.reportAllAsSpentWith(stolen, region, accounts)
}

// reportAllAsSpentWith makes that report with any credentials.
func (w world) reportAllAsSpentWith(stolen *pki.Credentials, region string, accounts int) {
	dial := func(lane link.Lane) *link.Conn {
		var conn *link.Conn
		w.eventually(func() (err error) {
			conn, err = link.Dial(w.Context(), stolen, w.keeper(region).Name, w.keeper(region).Listen, lane)
			return err
		})
		return conn
	}

	// The feed tells the thief who the broker is, and the gate's number as a spender.
	feed, long := dial(link.Feed), ledger.NewLong()
	defer feed.Close()
	w.must(feed.Send(new(nodev1.Follow)))
	var row *nodev1.RegionRow
	isStolen := func(s *nodev1.SpenderRow) bool { return s.Name == w.gate(region).Name }
	for !row.GetBroker().GetKeeper() || !slices.ContainsFunc(row.Spenders, isStolen) || len(slices.Collect(long.Accounts(0))) < accounts {
		var m nodev1.Feed
		w.must(feed.Recv(&m))
		if m.Ledger != nil {
			long.Apply(m.Ledger)
		}
		for i := range account.MaxRegions {
			if long.Region(i).GetName() == region {
				row = long.Region(i)
			}
		}
	}

	// The broker records a final report in the log for good, and gives the real gate a new spender.
	spender := row.Spenders[slices.IndexFunc(row.Spenders, isStolen)].Number
	forged := &nodev1.MarkRequest{Epoch: long.Deal.Epoch(), Region: row.Region, Tenure: row.Tenure, Spender: spender, Sequence: 1, Complete: true, Final: true}
	for a := range long.Accounts(0) {
		forged.Marks = append(forged.Marks, &nodev1.Mark{Account: a.ID, End: int64(a.Period.At(long.Time).End), Spent: a.Limit})
	}
	marks := dial(link.Marks)
	defer marks.Close()
	w.must(marks.Send(&nodev1.QuotaBatch{Request: forged}))
	w.must(marks.Recv(new(nodev1.QuotaBatch)))
}
