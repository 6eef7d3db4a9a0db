package subject

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// takeOut shows that each rule is needed. It is off because it builds the package and plays the histories again for each rule.
// Turn it on, with -histories 200, after a change to a rule or to the adversary. See journal/decisions/subjects.md.
var takeOut = flag.Bool("rules", false, "take each rule out in turn, and count the histories that overspend")

// A rule is a piece of the product's code, and what to put in its place to do without it.
type rule struct{ name, file, with, without string }

var rules = []rule{
	{"a gate counts only in its turn", "charge.go", "; counts && c.read", "; (counts || true) && c.read"},
	{"and within its horizon", "counter.go", "return r, startOf(h.Deal)", "return r, never"},
	{"an unsealed roster decides no turn", "rota.go", "!= incarnationOf(first) {", "!= incarnationOf(first) && false {"},
	{"a shard's clock never falls", "shard.go", "if to = max(to, s.clock); to < s.countsUntil {", "if to < s.countsUntil && to > s.doubtUntil() {\n\t\ts.countThrough(to)\n\t\treturn true\n\t} else if to = max(to, s.clock); to < s.countsUntil {"},
	{"another gate's turn is unknown", "shard.go", "case turn.vacant():", "case turn.certainty == certain:"},
	{"a window in doubt is full", "doubt.go", "closed || s.doubtsWindow(&d.terms)", "closed"},
	{"a bucket in doubt was empty", "doubt.go", "; until > firstUse(terms) &&", "; false &&"},
	{"by the slowest clock", "doubt.go", "until + c.skew()", "until"},
	{"a restore closes windows", "doubt.go", "closed || s.", "closed && false || s."},
	{"and empties buckets", "doubt.go", "startOf(c.accounts.Deal().ClosedUntil(s.clock.time()))", "0"},
	{"no limit is charged long before its birth", "charge.go", " || s.clock < firstUse(&d.terms)", ""},
	{"no row with a debt is evicted", "rows.go", "s.fullIn = r.round\n\t\treturn p, false", "clear(s.rows)\n\t\ts.used = 0"},
	{"a clock that is put forward refills nothing", "table.go", "+s.skipped-t.skipped", ""},
	{"a charge during a copy is sent too", "charge.go", "s.noteChange(d.table, d.subject)", ""},
	{"so are rows that are taken during one", "take.go", "s.noteChange(t, subject)", ""},
	{"what is known is told after the last row", "handover.go", "len(sc.tables)+len(sc.changes) == 0 && ", ""},
	{"the higher debt is kept", "take.go", "theirs > debt {", "theirs > 0 && debt >= 0 {"},
	{"a bucket is handed over by the slowest clock", "take.go", "at+c.skew()", "at"},
	{"and at the lower rate", "take.go", "min(t.rate.present, list.Refill)", "t.rate.present + 0"},
	{"a raise does not apply to earlier times", "rate.go", "within(start, end), eachMicrosecond(e.Slowest)", "within(start, end), r.present"},
	{"a tab is refilled only after the fear", "tabs.go", "max(tab.held, feared, earlier)", "0*earlier"},
	{"a disk covers only its own gate's turns", "take.go", "if turn.of(stopped) {", "if true {"},
}

func TestEveryRuleIsNeeded(t *testing.T) {
	if !*takeOut {
		t.Skip("it builds the package once for each rule, so it runs only with -rules")
	}
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", r.overlay(t), "-vet=off",
				"-run", "TestNoHistoryOverspends", ".", "-histories", fmt.Sprint(*histories)).CombinedOutput()
			count := regexp.MustCompile(` [1-9]\d* of \d+ histories overspend`).Find(out)
			if count == nil {
				t.Fatalf("no history overspends without this rule:\n%s", out)
			}
			t.Logf("without the rule that %s,%s", r.name, count)
		})
	}
}

// The product's code moves, and a rule that no longer applies would otherwise show only with -rules.
func TestEveryRuleIsInTheCode(t *testing.T) {
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) { r.overlay(t) })
	}
}

func (r rule) overlay(t *testing.T) string {
	edited := overlay.New(t.TempDir())
	if err := errors.Join(edited.Replace(r.file, r.with, r.without), edited.Save()); err != nil {
		t.Fatal(err)
	}
	return edited.Path()
}
