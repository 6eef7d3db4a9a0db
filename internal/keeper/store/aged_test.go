package store

import (
	"bytes"
	"errors"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

func (r *rig) setFormat(format uint32) {
	head := proto.CloneOf(r.head.Load())
	head.Format = format
	r.head.Store(head)
}

func (r *rig) auditAccount(author *nodev1.Author) *nodev1.AuditAccount {
	account := new(nodev1.AuditAccount)
	r.view(func(v *View) { v.read(auditAccounts.row(auditAccount(author)), account) })
	return account
}

// addRecords gives an author so many of the smallest audit records.
func (r *rig) addRecords(author *nodev1.Author, n int) {
	for nothing := by(author, edit("", "")); n > 0; n -= 1000 {
		entries := make([]replog.Entry, min(n, 1000))
		for i := range entries {
			entries[i] = r.entry(nothing)
		}
		r.apply(entries...)
	}
}

// fillTrail makes an author's account full, as if it had more records after those that it has.
func (r *rig) fillTrail(author *nodev1.Author) {
	account := r.auditAccount(author)
	account.Bytes = auditRoom(author)
	value, err := proto.Marshal(account)
	must(r.t, err)
	must(r.t, r.db.Set(auditAccounts.row(auditAccount(author)), value, pebble.NoSync))
}

func editOfEach(from, to int, change string) *nodev1.Command {
	return edit("", "%s", joined(from, to, change))
}

func planOf(id string, limits int) *nodev1.Command {
	return edit("", `{"putPlan":{"id":%q,"limits":[%s]}}`, id, joined(0, limits, `{"name":"`+id+`%d","limit":9,"windowSeconds":60}`))
}

// accountsFed returns how many accounts gates are sent for what some function applies.
func (r *rig) accountsFed(apply func()) (n int) {
	before := r.Tail().Index()
	apply()
	feed, _, _, err := r.Tail().Since(history, before)
	must(r.t, err)
	for _, data := range feed {
		m := new(nodev1.Feed)
		must(r.t, proto.Unmarshal(data, m))
		n += len(m.GetBook().GetAccounts())
	}
	return n
}

func TestLeavingALargePlanIsChargedForAndBounded(t *testing.T) {
	t.Parallel()
	const tenants = maxMatched/policy.MaxPlanLimits + 1
	r := open(t, vfs.NewMem())
	r.saves(planOf("large", policy.MaxPlanLimits))
	leave := editOfEach(0, tenants, `{"putTenant":{"id":"t%d","plan":""}}`)
	if cost := r.estimate(leave); cost > maxCost/10 {
		t.Errorf("for tenants with no plan, it costs %v", cost)
	}
	r.saves(editOfEach(0, 400, `{"putTenant":{"id":"t%d","plan":"large"}}`))
	r.saves(editOfEach(400, tenants, `{"putTenant":{"id":"t%d","plan":"large"}}`))
	if cost := r.estimate(leave); cost <= maxCost {
		t.Errorf("it costs only %v", cost)
	}
	// It may have been estimated before the tenants joined.
	if refusal := r.do(leave).Refusal; refusal == nil || !strings.HasPrefix(refusal.Message, "too large: ") {
		t.Errorf("the log says %v", refusal)
	}
}

func TestAnUpdateThatNoLinkCarriesSendsGatesToASnapshot(t *testing.T) {
	t.Parallel()
	const plans = 72
	var logged bytes.Buffer
	r := open(t, vfs.NewMem())
	r.tail.logger = slog.New(slog.NewTextHandler(&logged, nil))
	before := r.saves(editOfEach(0, plans, `{"putPlan":{"id":"p%d","limits":[`+longLimits()+`]}}`)).Version
	hold := r.Tail().Hold()
	defer hold.Release()
	oversized := r.saves(editOfEach(0, plans, `{"putPlan":{"id":"p%d"}}`)).Version
	later := r.saves(putTenant("later")).Version
	if _, _, _, err := r.Tail().Since(history, before); !errors.Is(err, ErrBehind) || r.Tail().Reaches(history, before) {
		t.Errorf("a gate that lacks the update gets %v", err)
	}
	if _, reached, _, err := r.Tail().Since(history, oversized); err != nil || reached != later {
		t.Errorf("a gate that has it reaches %d of %d: %v", reached, later, err)
	}
	if !strings.Contains(logged.String(), "too large to send") {
		t.Errorf("the keeper logged %q", logged.String())
	}
}

func TestRetiredAccountsAreGivenOutAsFastAsNewOnes(t *testing.T) {
	t.Parallel()
	const tenants = 5000
	r := open(t, vfs.NewMem())
	r.saves(editOfEach(0, tenants, `{"putTenant":{"id":"t%d"}}`))
	put := func(name string) time.Duration {
		c := editOfEach(0, tenants, `{"putLimit":{"tenant":"t%d","name":"`+name+`","limit":1,"windowSeconds":1}}`)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		return procs.TimeOf(func() { r.saves(c) })
	}
	fresh := put("old")
	r.saves(editOfEach(0, tenants, `{"deleteLimit":{"tenant":"t%d","name":"old"}}`))
	r.seal()
	r.pass(time.Hour)
	must(t, r.load()) // as after a restart
	if reused := put("new"); reused > 8*fresh || r.book.NextID() != tenants+1 {
		t.Errorf("new accounts took %v and retired ones %v, and the next is %d", fresh, reused, r.book.NextID())
	}
}

func TestASweepTakesSmallStepsAfterAPlanHasLostItsLimits(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	r.saves(planOf("p", policy.MaxPlanLimits))
	r.saves(editOfEach(0, 400, `{"putTenant":{"id":"t%d","plan":"p"}}`))
	r.saves(planOf("p", 0))
	if refusal := r.do(planOf("p", 1)).Refusal; refusal == nil || refusal.Kind != Unstaged {
		t.Errorf("a new limit got %v", refusal)
	}
	tidied, staged := r.accountsFed(func() { r.pass(time.Second) }), r.accountsFed(func() { r.saves(stage(planOf("p", 1))) })
	if tidied == 0 || max(tidied, staged) > stageAccounts {
		t.Errorf("one entry tidied %d accounts, and one staged %d", tidied, staged)
	}
}

func TestALargeRecordPushesOutSmallOnesAFewAtATime(t *testing.T) {
	t.Parallel()
	const small, rules = 12_000, 60
	r := open(t, vfs.NewMem())
	r.saves(putTenant("t0"))
	r.addRecords(hostile, small)
	r.saves(by(hostile, editOfEach(0, rules, `{"putRule":{"tenant":"t0","id":"r%d","cedar":"`+strings.Repeat("x", 16_000)+`"}}`)))
	deletion := by(hostile, editOfEach(0, rules, `{"deleteRule":{"tenant":"t0","id":"r%d"}}`))
	if cost := r.estimate(deletion); cost > fair.TenantBurst/4 {
		t.Errorf("with room in the trail, it costs %v", cost)
	}
	r.fillTrail(hostile)
	r.saves(deletion)
	first := r.auditAccount(hostile)
	r.saves(by(hostile, edit("", "")))
	if second := r.auditAccount(hostile); first.Dropped > 200 || second.Dropped-first.Dropped > 10 {
		t.Errorf("the large edit dropped %d records, and a small one %d more", first.Dropped, second.Dropped-first.Dropped)
	}
	for range small / (trimWork / recordWork) {
		r.pass(trimEvery)
	}
	trail, last := r.trail(AuditQuery{Actor: hostile.Actor, MaxChanges: 1}), r.auditAccount(hostile)
	if last.Bytes > tenantAuditBytes || trail[len(trail)-1].RecordsDropped != last.Dropped || len(trail)-1+int(last.Dropped) != small+3 {
		t.Errorf("some seconds later the account is %v, and the trail has %d records from %v", last, len(trail), trail[len(trail)-1])
	}
	r.view(func(v *View) {
		if v.has(overfull.row(auditAccount(hostile))) {
			t.Error("it is still listed as overfull")
		}
	})
}
