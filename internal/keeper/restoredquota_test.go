package keeper

import (
	"bytes"
	"math"
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/lab/virtual"
)

// reports tells the log what the gate's line has spent of a window.
func (g *mockBank) reports(account uint32, w book.Window, spent int64) {
	m := &nodev1.Move{Account: account, WindowEnd: int64(w.End), Line: uint32(g.line), Spent: spent, Traded: new(int64)}
	g.commands(&nodev1.BankCommand{Epoch: g.epoch, Moves: []*nodev1.Move{m}})
	settle(g.n)
}

func (n *node) restoreFrom(backup []byte) {
	n.stop()
	must(n, os.RemoveAll(n.cfg.Data))
	get(Restore(n.cfg, bytes.NewReader(backup)))(n)
	up(n)
}

func TestARestoreGivesNoUnitAgainUntilAReopeningGrantsWhatTheBackupHadLeft(t *testing.T) {
	if virtual.Runs(t, TestARestoreGivesNoUnitAgainUntilAReopeningGrantsWhatTheBackupHadLeft) {
		return
	}
	period, w := lastingWindow(86400)
	n := alone(t)
	old := joins(n, "b/gate", 1)
	must(t, n.call(root, "PutRegion", `{"name":"b","weight":3}`, nil))
	n.apply(`{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":"day","limit":100000,"windowSeconds":%d}}`, period)
	n.apply(`{"putLimit":{"tenant":"t","name":"second","limit":100,"windowSeconds":1}}`)
	old.draws(1, w, 40000)
	old.reports(1, w, 30000)
	n.restoreFrom(n.backupBytes())

	// What the old bank still sends is for an epoch that has ended.
	late := greets(n, "b/gate", 1).ignores()
	late.epoch, late.line = old.epoch, old.line
	late.draws(1, w, math.MaxInt64)
	b, c := joins(n, "b/gate", 2), joins(n, "c/gate", 3)
	drawAll := func() int64 {
		b.draws(1, w, math.MaxInt64)
		c.draws(1, w, math.MaxInt64)
		settle(n)
		return b.has(1, w) + c.has(1, w) + late.has(1, w)
	}
	var s v1.StatusResponse
	if must(t, n.call(root, "Status", `{}`, &s)); drawAll() != 0 || s.ForfeitedLimits != 1 || len(s.Banks) != 2 {
		t.Errorf("after the restore, banks have %d units, and the status is %v", drawAll(), &s)
	}
	if second := book.Period(1).At(bookTime()); b.has(2, second) != 75 || c.has(2, second) != 25 {
		t.Errorf("a later window is dealt as %d and %d, by weights of 3 and 1", b.has(2, second), c.has(2, second))
	}

	var r v1.ReopenLimitsResponse
	if must(t, n.call(root, "ReopenLimits", `{"tenant":"t"}`, &r)); r.Granted != 70000 || drawAll() != 70000 {
		t.Errorf("%d units were granted, and banks have %d; the backup had 70,000 left", r.Granted, drawAll())
	}
}

// The log reopens the limits that are made after it is told to. Every earlier one must be in the keeper's list.
func TestReopeningAllMissesNoLimitThatIsMadeMeanwhile(t *testing.T) {
	if virtual.Runs(t, TestReopeningAllMissesNoLimitThatIsMadeMeanwhile) {
		return
	}
	period, w := lastingWindow(86400)
	n := alone(t)
	n.apply(`{"putTenant":{"id":"t"}}`)
	n.restoreFrom(n.backupBytes())
	joins(n, "b/gate", 1).follows() // so each survey waits for it
	made := 0
	makeLimit := func() {
		made++
		n.apply(`{"putLimit":{"tenant":"t","name":"l%d","limit":10,"windowSeconds":%d}}`, made, period)
	}
	if makeLimit(); !n.book().IsClosed(1, w) {
		t.Fatal("a limit that is made after the restore is open, so this test proves nothing")
	}
	reopened := make(chan error, 1)
	go func() { reopened <- n.apart().call(root, "ReopenLimits", `{"all":true}`, nil) }()
	for ; len(reopened) == 0; time.Sleep(time.Duration(made) * time.Millisecond) {
		makeLimit()
	}
	must(t, <-reopened)
	makeLimit()
	b := n.book()
	for id := range uint32(made) {
		if b.IsClosed(id+1, w) {
			t.Errorf("limit %d of %d is still closed", id+1, made)
		}
	}
}
