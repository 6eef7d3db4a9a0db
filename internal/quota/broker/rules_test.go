package broker_test

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// takeOut shows that the tests notice the loss of each rule: they did for all 24 that there then were. It is off
// because it builds and tests the package again for each rule. `make plant` turns it on; do so
// after a change to a rule or its tests. See journal/audits/long-windows-attacked.md.
var takeOut = flag.Bool("rules", false, "take each rule out in turn, and expect a test of this package to fail")

// A rule is a piece of the product's code, and what to put in its place to do without it.
type rule struct{ name, file, with, without string }

// The numbers are those of the package comment. The log's rules that only format 8 has are held by the digest of its ledger.
var rules = []rule{
	{"1: only the answer to the latest request raises a mark", "broker/spender.go", " || reply.Sequence != r.Sequence", ""},
	{"1: a request that was overtaken lowers none", "broker/serve.go", "request.Sequence <= s.sequence:", "false:"},
	{"1: a gate that hands over keeps no units", "grant/long.go", "balance{number: b.number, elsewhere", "balance{number: b.number, units: b.units, elsewhere"},
	{"1: a gate drops its units at a lowering", "grant/long.go", "a.balances[i].units = 0", "a.balances[i].units += 0"},
	{"1: and at an enforcement", "broker/review.go", "if enforced {", "if false {"},
	{"1: and takes none from a broker that has not heard of that", "broker/spender.go", "!unaware &&", "(unaware || true) &&"},
	{"1: and keeps none of an edited window once no recall can reach it", "broker/spender.go", "s.dropUnrecallable(now)", ""},
	{"2: marks count against the share", "broker/view.go", " - used - marks", " - used - known"},
	{"2: so does what closed spenders used", "broker/view.go", " - used - marks", " - marks"},
	{"2: and what is being given", "broker/view.go", "used - marks - ws.giving", "used - marks"},
	{"2: regions make up for debts after a lowering", "broker/view.go", "if v.holdsBack {", "if false {"},
	{"2: and settle them", "broker/debt.go", "overdrawn := v.holdsBack || v.free < 0", "overdrawn := false"},
	{"2: a region that has yet to settle one counts as having spent its old share", "long/settling.go", "share+l.beyondShare(a, w, region)", "share"},
	{"2: it settles only once the log knows what it has spent", "broker/settling.go", "return ws.toReport == 0", "return true"},
	{"2: nothing of an enforced shadow is lent until every region has", "broker/view.go", "!b.long.HasAllCounts(a, w)", "b.long.Unaccounted(a, w)"},
	{"2: and its broker has every mark", "broker/settling.go", " || len(b.missing) > 0", ""},
	{"2: a silent region may have spent its whole share of an enforced shadow too", "broker/debt.go", " && !b.long.EnforcedSince(a, w, 0)", ""},
	{"2: in format 8, a region lends only its opening until the log knows that it has heard of one", "broker/view.go", "min(v.free, most-used-marks)", "max(v.free, min(most, 0))"},
	{"2: even if its word of a higher limit is still on its way", "long/format8.go", "max(s.LentUnder, stating)", "s.LentUnder"},
	{"2: and less what it has lost already", "long/format8.go", " - l.costOfLoss(a, w, region, s), true", ", true"},
	{"2: a spender that is closing is granted nothing", "broker/serve.go", "s != nil && !s.closing && (", "s != nil && ("},
	{"2: a deleted account has no later windows", "broker/serve.go", " || a.ClosedFor(w)", ""},
	{"2: nor does one that counts from zero", "broker/serve.go", "m.Created > a.Created", "false"},
	{"2: new weights deal no window that a broker may have opened", "long/regions.go", "l.weighings[:heard]", "l.weighings[:max(heard, len(l.weighings))]"},
	{"3: a retired region's gates may have spent all that it held", "long/regions.go", "l.setDoubted(r, &nodev1.BrokerCommand{Doubted: all, Unheard: all})", "r.Spenders = r.Spenders[len(all):]"},
	{"3: a missing spender may have all the rest", "broker/view.go", "mark = max(ws.unclaimed, 0)", "mark = 0"},
	{"3: under the highest limit that the window has had", "long/lowering.go", "max(a.Limit, ceilingOf(a.terms, w), ceilingOf(l.slotLowering(a), w))", "a.Limit"},
	{"3: no broker grants units beyond its horizon", "broker/serve.go", "dealt > b.row().Horizon || !long.WithinHorizon(s.SpenderRow, dealt)", "dealt < 0"},
	{"3: or of a limit that was raised beyond it", "broker/serve.go", "if b.long.RaisedAfter(", "if false && b.long.RaisedAfter("},
	{"3: a plan's raise says nothing of a tenant that joined later", "long/raise.go", "if joinsLate ||", "if joinsLate && false ||"},
	{"3: or of the limit that it had before it joined", "long/raise.go", "max(r.Ceiling, ceilingOf(a.terms, w))", "r.Ceiling"},
	{"3: a region lends no raise until the log has its word", "broker/view.go", "min(v.lendable, v.underCap)", "v.lendable"},
	{"3: and the log remembers that word", "long/lendingcap.go", "max(l.ceilingBeforeRaises(a, w), a.Share(w, region).RaisedTo), l.ceiling(a, w))", "l.ceilingBeforeRaises(a, w), l.ceiling(a, w))"},
	{"3: a plan's cap leaves out no higher limit that a tenant had before it joined", "long/lendingcap.go", "max(slot.RaisedFrom, ceilingOf(a.terms, w))", "max(slot.RaisedFrom, 0)"},
	{"3: a cap hides nothing that is known to be spent", "long/division.go", "max(units, s.Spent-s.Used)", "max(units, 0)"},
	{"3: nor does a share that a shadow has passed", "long/division.go", "if !l.Deal.InFormat8() {", "if !l.Deal.InFormat8() && ceiling < l.ceiling(a, w) {"},
	{"3: or of a window that a spender has forgotten", "broker/serve.go", " || long.OverBy(w.End, b.latestLogTime)", ""},
	{"3: a doubted spender is granted nothing", "broker/serve.go", " || b.isFrozen(s)", ""},
	{"3: a record of doubt covers only those that were doubted by then", "long/doubt.go", "IsDoubted(s) && s.Doubted <= d.GetIndex()", "d != nil"},
	{"4: only the last broker to hear a spender is its witness", "long/tenure.go", "r.Broker.Name != nobody {", "r.Broker.Name != nobody && r.Earlier == nil {"},
	{"4: and it passes that on only if it never heard it", "broker/doubt.go", "i >= 0 && n.witnesses[i].spenders[listed.Number].sequence == 0", "i >= 0"},
	{"4: the log takes no command of an earlier broker", "long/tenure.go", "r.Tenure == c.Tenure && r.Broker.Incarnation == c.Sender", "r.Tenure >= c.Tenure && e.Keeper == r.Name+\"/keeper\""},
	{"4: or one that it has applied or passed over", "long/tenure.go", " && r.Applied < c.Sequence", ""},
	{"4: it records what a dead gate may have spent", "long/tenure.go", "account.Bounded(s.Lost + account.Bounded(use.Lost))", "s.Lost"},
	{"4: a lowering excuses none of that", "long/division.go", "if l.Deal.InFormat8() {", "if true {"},
	{"format 8: the log sets a loss against the limit that it was spent under", "long/division.go", ", s.LostLately)", ", 0)"},
	{"format 8: but not against a limit that the broker did not go by", "long/tenure.go", "min(use.Ceiling, l.ceiling(a, w))", "l.ceiling(a, w)"},
	{"format 8: it spreads a loss only under a limit that the broker went by", "long/format8.go", "min(lentUnder, s.LostUnder)", "max(s.LostUnder, lentUnder)"},
	{"format 8: and goes by a doubt's limit only for the spenders that it covers", "long/format8.go", "d := l.doubt(a, w, region); d.GetLentUnder()", "d := s.Doubt; d.GetLentUnder()"},
	{"format 8: and not what other gates lost under a lower one", "long/format8.go", "if lentUnder > s.LentUnder {", "if false {"},
	{"4: an absentee gives back only what it did not spend", "long/absentee.go", "account.Bounded(s.Used+more), account.Bounded(s.Spent+more)", "s.Used, account.Bounded(s.Spent+0*more)"},
	{"format 8: and not out of a later loss, if a lowering had excused its own", "long/division.go", "s.Lost -= l.Returnable(s, region)", "s.Lost -= 0"},
	{"format 8: or out of one that was spread", "long/format8.go", " + l.Returnable(s, region)", ""},
	{"format 8: and its return hides no later loss", "long/absentee.go", "max(s.Doubt.Lost-h.Units, 0)", "s.Doubt.Lost + 0"},
	{"4: a gate that is partly recorded spends no more as that spender", "broker/spender.go", "(listed == nil || long.IsClosing(listed))", "(listed == nil)"},
	{"4: the log takes a share only if no gate can have any of it", "long/transfer.go", "account.Time(r.GetHorizon()) < a.DealtAt(w) ||", "l.Silent(region) ||"},
	{"4: a restore closes the windows in use", "long/record.go", "return l.Deal.Closed(w) && ", "return false && "},
}

// TestEveryRuleIsNeeded plants a bug against each rule. Without -rules it only checks that they are still in the code.
func TestEveryRuleIsNeeded(t *testing.T) {
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			without := r.overlay(t)
			if !*takeOut {
				return
			}
			var out []byte
			for _, tests := range [][]string{ // the quickest first
				{"-run=AsItWasReleased", "../ledger", "../long"},
				{"-skip=TestEveryRule|TestTranscripts|TestAMonth|TestNoHistory|Fuzz" + expectedFailures(t), ".", "-histories=3000", "-failures=1"},
				{"-run=TestNoHistory", ".", "-histories=3000", "-failures=1"},
			} {
				if isDigest := tests[1] != "."; isDigest != strings.HasPrefix(r.name, "format 8:") {
					continue
				}
				out, _ = exec.CommandContext(t.Context(), "go", append([]string{"test", "-overlay", without, "-vet=off", "-failfast", "-timeout=50m"}, tests...)...).CombinedOutput()
				if caught := regexp.MustCompile(`FAIL: Test\w+.*\n.*`).Find(out); caught != nil {
					t.Logf("%s", caught)
					return
				}
			}
			t.Errorf("no test fails without this rule:\n%s", out)
		})
	}
}

// overlay writes a copy of the rule's file without the rule, and returns the file that tells the go command to use it.
func (r rule) overlay(t *testing.T) string {
	edited := overlay.New(t.TempDir())
	if err := errors.Join(edited.Replace(filepath.Join("..", r.file), r.with, r.without), edited.Save()); err != nil {
		t.Fatal(err)
	}
	return edited.Path()
}

// expectedFailures returns "|" and the name of each test that shows a known bug. Such a test also fails if a missing rule
// hides that bug or changes its symptom, which says nothing about the rule.
func expectedFailures(t *testing.T) (names string) {
	files, _ := filepath.Glob("*_test.go")
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`func (Test\w+)\(.*\n\s*(?:if )?knownbug\.`).FindAllSubmatch(source, -1) {
			names += "|" + string(match[1])
		}
	}
	return names
}
