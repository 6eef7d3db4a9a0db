package main

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// takeOut shows that the adversary and the judge notice each broken rule. It is off because it builds the simulation again for
// each. `make plant` turns it on; do so after a change to internal/bank. See journal/decisions/bank-simulation.md.
var takeOut = flag.Bool("rules", false, "take each rule of the banks out in turn, and look for a seed that fails")

type patch struct{ file, with, without string }

// rules has the clauses of the rules in internal/bank/doc.go, how to break each, and the failure that should follow.
var rules = []struct {
	name, failure string
	patches       []patch
}{
	{"1 nobody acts past the horizon", "overspent", []patch{{"book/book.go", "b.horizon = max(b.horizon, t)", "b.horizon = max(b.horizon, t+60_000)"}}},
	{"1 a change holds after every horizon that lacks it", "overspent|panic", []patch{
		{"book/steps.go", "0, max(s.from, horizon+1), true", "0, s.from-1900, true"}, {"book/deal.go", "0, max(d.From, horizon+1)", "0, d.From-1900"}}},
	{"1 a gate has the least of the prospects", "overspent", []patch{{"doubt.go", "part = smaller(part, other)", "_ = other"}}},
	{"1 so has a pool", "overspent", []patch{{"doubt.go", "smaller(pool.Share, other.Share), min(pool.most, other.most),", "pool.Share, max(pool.most, 0*other.most),"}}},
	{"1 an advance is part of what is dealt", "overspent|panic", []patch{{"doubt.go", "max(part.Flow-p.asides.at(id).advance, 0)", "part.Flow"}}},
	{"1 the least of the prospects holds once a lowering is due", "overspent", []patch{{"book/doubt.go", "sealed.IsOutdated || !awaitsDeposits &&", "false && !awaitsDeposits &&"}}},
	{"1 and a reserve counts it from then", "overspent", []patch{{"book/window.go", "-1), dealtAt), whenDue)", "-1), dealtAt), whenInForce)"}}},
	{"1 a window opens by routine only until the regime or the seats change", "overspent", []patch{{"routine.go", "w.End > r.until ||", "r.until == 0 ||"}}},
	{"1 a pool fills by its noted tap only until then", "overspent", []patch{{"rows.go", "min(e.tap.until, b.book.Horizon())", "b.book.Horizon()"}}},
	{"1 a float ends with its lease", "overspent", []patch{{"purse.go", "if s.from = max(s.from, p.leaseEnds+1); s.until < s.from {",
		"if s.from, s.until = max(s.from, p.leaseEnds+1), s.until+60_000; s.until < s.from {"}}},

	{"2 a gift stays in its window", "overspent", []patch{{"trade.go", "p := e.pile(g.lot); p != nil", "p := &e.latest; g.lot != 0"}}},
	{"2 a top-up stays in its window", "overspent", []patch{{"teller.go", "l := c.lot(u.lot); l != nil", "l := &c.latest; l != nil"}}},
	{"2 a window that is forgotten stays shut", "overspent", []patch{{"purse.go", "if t < c.latest.asOf {", "if t < c.latest.asOf && t >= c.latest.asOf-c.length() {"}}},
	{"2 a call at an edge pays both windows", "overspent", []patch{{"purse.go", "item.lots, item.has = [2]*lot{&c.latest, &c.earlier}, min(c.latest.left, c.earlier.left)",
		"if item.lots[0] = &c.latest; t < start {\nitem.lots[0] = &c.earlier\n}\nitem.has = item.lots[0].left"}}},

	{"3 units are credited only where there is room", "overspent", []patch{{"bucket.go", "max(l.left, min(l.left+units, room-takenSince))", "l.left + max(units, 0)"}}},
	{"3 a spill drains", "overspent", []patch{{"bucket.go", "s.units+over-r.Whole.Flow*float64(passed)", "s.units+over"}}},
	{"3 units leave with the room that is lent", "overspent", []patch{{"trade.go", "p.left = min(p.left-g.units, room)", "_ = room"}}},
	{"3 a bucket's room allows for the clocks", "overspent", []patch{{"book/regime.go", "return Share{flow, burst - margin}", "return Share{flow, burst}"}}},

	{"4 an old float is kept back", "overspent", []patch{{"rows.go", "out = larger(now, b.floated(e, &e.was, t, d, seats))", "out = now"}}},
	{"4 a pool's noted tap ends with a change of its float or its loans", "overspent", []patch{{"rows.go", "if e.Bucket {\n\t\te.generation = 0", "if false {\n\t\te.generation = 0"}}},
	{"4 a round waits for every seat", "overspent", []patch{{"notices.go", "at, heard := b.heard(r)", "at, heard := b.time, true"}}},
	{"4 seats change after every lease", "overspent", []patch{{"seats.go", "max(b.leasesEnd, used)+1, 0", "used+1, 0"}}},
	{"4 a gate keeps to a lease that it has shortened", "overspent", []patch{{"joining.go", "number(t.out.add(shortenedKind), &t.leaseEnds)", "number(t.out.add(shortenedKind), &t.latest)"}}},
	{"4 a closed window has no float", "panic", []patch{{"floats.go", " && r.Whole.Flow > 0:", ":"}}},

	{"5 what is in a float is not lent", "overspent|panic", []patch{{"trade.go", "return isDealt && e.float.from != 0 && !e.isFloating() &&", "return isDealt &&"}}},
	{"5 a loan ends when a region stops being dealt", "overspent|panic", []patch{{"loans.go", " && d.Since[a] <= madeUnder && d.Since[b] <= madeUnder", ""}}},

	{"6 a gift is taken once", "overspent|panic", []patch{{"mail.go", "serial <= r.saved {", "serial <= r.saved {\nb.takeBatch(from, gifts)"}}},
	{"6 what a hop has brought is kept or returned", "overspent", []patch{{"teller.go", "!c.bucket && !answer.kept {", "!c.bucket {"}}},
	{"6 a sale is undone only if its hop was given up", "overspent|panic", []patch{{"receipts.go", "if isGivenUp(s.hop) {", "if true {"}}},
	{"6 a bucket gets back only what it cannot have refilled", "overspent", []patch{{"receipts.go", "s.units-refilled,", "s.units+0*refilled,"}}},
	{"6 a sale is not spent until it is confirmed", "reached early", []patch{{"receipts.go", "pile.unconfirmed += s.units", "_ = pile"}, {"receipts.go", "p.unconfirmed -= s.units", ""}}},
	{"6 no units are on a link as a bank hands over", "stranded", []patch{{"backups.go", "!b.setQuiet(isDue) || !isDue", "!isDue"}}},
	{"6 a refund is taken once", "overspent|panic", []patch{{"transit.go", "if p.serial <= t.lastParcel {", "if false {"}}},
	{"6 so is a top-up", "overspent|panic", []patch{{"transit.go", "u.serial == 0 || u.serial > t.lastTopUp", "true"}}},
	{"6 what a hop has brought is refunded only if it never arrived", "overspent|panic", []patch{{"transit.go", "p.hop == 0 || p.hop > t.lastHop", "true"}}},
	{"6 a new bank takes no refund that the last may have", "overspent|panic", []patch{{"transit.go", "&bankTransit{lastParcel: h.lastParcel}", "new(bankTransit)"}}},
	{"6 a refund is repeated", "stranded", []patch{{"teller.go", "t.repeatParcels()", ""}}},
	{"6 a gift is repeated", "stranded", []patch{{"mail.go", "r.mailed, r.repeatedAt = first-1, b.awake", "r.repeatedAt = b.awake"}}},
	{"6 a gate that stops gives back its units", "stranded", []patch{{"departure.go", "units: max(l.left, 0)", "units: 0"}}},
	{"6 and its seat", "stranded", []patch{{"departure.go", "vacant++", "_ = v"}}},
	{"6 whose part of a window counts once", "overspent|panic", []patch{{"teller.go", "t.departure, t.spans = saidGoodbye, nil", "t.departure = saidGoodbye"}}},

	{"7 a gate spends nothing of an overdrawn window", "overspent", []patch{{"purse.go", "; c.frozen {", "; false {"}}},
	{"7 nor does a bank", "overspent", []patch{{"sales.go", " || b.isFrozen(e, pile, last)", ""}}},
	{"7 banks deposit in an overdrawn reserve", "stranded|never reached", []patch{{"reserve.go", "units := math.Floor(min(lacking, p.left))", "units := 0.0"}}},

	{"8 a sale waits for the backups", "overspent", []patch{{"bank.go", "g.held.front().flush <= b.backed", "g.held.front().flush <= b.flushed+1"}}},
	{"8 so does a gift", "overspent|panic", []patch{{"mail.go", "if next.flush > b.backed {", "if false {"}}},
	{"8 for every backup", "overspent", []patch{{"backups.go", "if to.state != copying {", "if to.state != copying && !to.isLost {"}}},
	{"8 an heir's fleeting pools are empty", "overspent", []patch{{"bank.go", "if !v.exact && v.sellsUntil > v.lastCrash() {", "if false {"}}},
	{"8 a small bucket's lacks its slack", "overspent", []patch{{"slack.go", "max(l.left-poolSlack, 0)", "max(l.left, 0)"}}},
	{"8 beyond which a sale waits", "overspent", []patch{{"slack.go", "+units > poolSlack", "+units < 0"}}},
	{"8 a keeper's are until its appointment is known", "overspent", []patch{{"bank.go", "!v.exact && n.self.Keeper && post.Continues", "false"}}},
	{"8 and until then it goes by the seats that it knows of", "overspent|at phase", []patch{{"rows.go", " || b.isSeatingUnbacked(usedAt)", ""}}},
	{"8 a window is said to be spent only once the backups know", "reached early", []patch{{"rows.go", "!e.Bucket && e.flush > b.backed", "false"}}},
	{"8 and only with the word of every gate that may have units", "reached early", []patch{{"notices.go", "r.doubted = true\n\t\t}\n\t}\n\treturn at", "_ = r\n\t\t}\n\t}\n\treturn at"}}},

	{"9 a backup has every row", "overspent|panic", []patch{{"vault.go", "r.created != 0 && at.segment == 0", "false"}}},
	{"9 a keeper's copy goes on only from the heir's flush", "overspent|panic|reached early", []patch{{"resume.go", " && n.copy.version == v", ""}}},
	{"9 a stranger begins a new line", "overspent", []patch{{"book/post.go", "p.Line, p.Ended = l.lastLine, l.endedAfter(old)", "if p.Line == 0 {\np.Line = l.lastLine\n}"}}},
	{"9 a file goes on only from the latest tenure", "overspent|panic", []patch{
		{"will.go", "w.tenure == post.Tenure", "post.Tenure != 0"}, {"standby.go", "fileTenure = n.will.tenure", "fileTenure = n.post.Tenure"},
		{"standby.go", "will.tenure == post.Tenure-1:", "true:"}}},
	{"9 a restore closes the open windows", "overspent", []patch{{"book/window.go", "for i := 0; i+1 < len(b.closed); i += 2 {", "for i := 0; false; i += 2 {"}}},

	{"a restore withholds a balance", "overspent", []patch{{"book/credits.go", "c.Withheld, c.spentAtGrant = max(c.Net()-spent, 0),", "c.Withheld, c.spentAtGrant = 0,"}}},
	{"a cancelled grant is taken back", "overspent", []patch{{"book/credits.go", "return c.Credited - c.Cancelled", "return c.Credited"}}},

	{"a subject owes its slack after a crash", "overspent", []patch{{"subjects.go", "return product(most, fine(a)), true", "return 0, true"}}},
	{"a subject's charge beyond its slack waits for the backups", "overspent", []patch{{"subjects.go", " || u.older+u.newer+part > 1", " || u.older+u.newer+part < 0"}}},
	{"a new line does not know what subjects have spent", "overspent", []patch{{"standby.go", "v.followsALine = post.Tenure > 1", "v.followsALine = false"}}},

	{"10 a ticket is settled once", "twice", []patch{{"settlements.go", "case b.stubs.has(s.ID, s.At):", "case false:"}}},
	{"10 its stub reaches the backups", "twice", []patch{{"stubs.go", "p.write(m, p.changed)", ""}}},
	{"10 and a new backup", "twice", []patch{{"stubs.go", "s.minutes[i].pages[at.page].write(m, math.MaxUint64)", "_ = math.Pi"}}},
	{"10 only its own line settles it", "twice|overspent", []patch{{"settlements.go", " || s.Line < b.line:", ":"}}},
	{"10 a gate that asks again is told again what came first", "unbilled", []patch{{"settlements.go", "outcomes.First = b.stubs.noteFirsts(", "b.stubs.noteFirsts("}}},
	{"10 nothing comes back after a hold", "overspent|reached early", []patch{{"settlements.go", "isTimely := now <= holdEnds(s.At, h.Seconds)", "isTimely := true"}}},
	{"10 a refund goes to the window that has paid", "overspent", []patch{{"tabs.go", "p := e.poolOf(h.Lot); p != nil && isTimely", "p := present; isTimely"}}},
	{"10 and reaches it", "stranded", []patch{{"tabs.go", "p.left, p.used = p.left+units, p.used-units", "_ = units"}}},
	{"10 a hold is not spent", "reached early", []patch{{"tabs.go", "return max(t.held-t.closed, 0), t.debt", "return 0, t.debt"}}},
	{"10 other regions pay a debt", "overspent", []patch{{"mail.go", "b.takeDun(from, d, true)", ""}}},
	{"10 an open call waits for the backups", "overspent", []patch{{"sales.go", "return !p.place.isFull", "return false"}}},
	{"10 a new line does not know what is open", "overspent", []patch{{"opencalls.go", "b.mayHaveBeenCounted(a) &&", "a == nil &&"}}},
	{"10 a place is freed when its hold ends", "stranded", []patch{{"opencalls.go", "o.set(place{who, ends}, 0)", "_ = who"}}},

	{"a global subject's charge waits for the backups", "overspent", []patch{{"subjects.go", "if c.account.Global {\n\t\treturn true", "if c.account.Global {\n\t\treturn false"}}},
	{"a stake is dealt to one line", "overspent", []patch{{"book/global.go", "r.Deal.Lines[region] != line || weights", "weights"}}},
	{"a stake's gift is only of its term", "overspent", []patch{{"staketrade.go", "ok && g.term < e.term {\n\t\treturn stakeEntry{}", "ok && g.term < e.term {\n\t\treturn e"}}},
	{"after a lowering a stake keeps the difference", "overspent", []patch{{"stakes.go", "return max(c.stake.whole-float64(c.most), 0)", "return 0"}}},

	{"a subject past half is closed to the gates", "overspent", []patch{{"chits.go", "t < s.closedUntil || ", ""}}},
	{"a gate pays only its part of a slack", "overspent", []patch{{"chits.go", "p.chits.serial+1)+part > 1", "p.chits.serial+1)+part < 0"}}},
	{"a subject's last slack waits for the gates", "overspent", []patch{{"allowances.go", "&& !b.hasHeard(closed.round)", "&& closed == nil"}}},
	{"a lost permit is a crash", "overspent", []patch{{"allowances.go", "b.noteCrash(max(g.permit.until+2*b.tolerance, b.lastCrash()+1))", ""}}},
	{"an heir allows for the gates' chits", "overspent", []patch{{"bank.go", "v.noteCrash(v.sellsUntil - 1)", "_ = v"}}},

	{"a hop ends", "endless", []patch{{"teller.go", "if ch != nil && isLate(ch) {", "if false {"}}},
}

func plant(t *testing.T, patches []patch) *overlay.Overlay {
	edited := overlay.New(t.TempDir())
	for _, p := range patches {
		if err := errors.Join(edited.Replace(filepath.Join("../../internal/bank", p.file), p.with, p.without), edited.Save()); err != nil {
			t.Fatal(err)
		}
	}
	return edited
}

// stories are the witnesses of rules that the seeds seldom reach.
const stories = "TestALateBackup|TestAGiftThat|TestAnExcess|TestALateTopUp|TestALateRefund|TestAKeeperThat|TestAHandOverLoses|TestAWindowIsNotReachedWhileAnHeir|TestALoweringHolds|TestAPausedGate|TestAllowances|TestABankThatWakes|TestAnHeirTakes|TestARecallFinds"

// playWith builds the tests from edited source, and returns a function that runs some of them and returns what that printed.
func playWith(t *testing.T, edited *overlay.Overlay) func(tests string, from, seeds int) []byte {
	binary := filepath.Join(t.TempDir(), "banksim.test")
	if out, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", binary, "-overlay", edited.Path(), "-vet=off").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return func(tests string, from, seeds int) []byte {
		out, _ := exec.CommandContext(t.Context(), binary, "-test.run="+tests, "-test.timeout=30m", fmt.Sprint("-from=", from), fmt.Sprint("-seeds=", seeds)).CombinedOutput()
		return out
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	if !*takeOut {
		t.Skip("needs -rules")
	}
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			t.Parallel()
			edited := plant(t, rule.patches)
			const step, most = 16, 2000
			playEdited, failure := playWith(t, edited), regexp.MustCompile(`(?:seed (\d+) .*\)|_test.go:\d+): (`+rule.failure+`).*`)
			for from, tests := 1, "TestSeeds$|"+stories; from < most; from, tests = from+step, "TestSeeds$" {
				failures := slices.DeleteFunc(failure.FindAllSubmatch(playEdited(tests, from, step), -1), func(found [][]byte) bool {
					seed, err := strconv.ParseUint(string(found[1]), 10, 64)
					return err == nil && len(play(seed, nil).failures) > 0 // with the rule too
				})
				if len(failures) > 0 {
					t.Logf("%d of %d seeds fail, such as %s", len(failures), from+step-1, failures[0][0])
					return
				}
			}
			t.Error("no seed fails without this rule")
		})
	}
}

const mad = `
var lastMad uint64
func mad(x float64) float64 {
	lastMad = lastMad*6364136223846793005 + 1442695040888963407
	return [...]float64{0, x, x, x / 3, x * 3, x + 0.5, x + 7, -x - 1, 1e18, math.NaN(), math.Inf(1)}[lastMad>>33%11]
}
func madShare(s book.Share) book.Share { return book.Share{Flow: mad(s.Flow), Room: mad(s.Room)} }
`

// madTuning replaces each amount that package tuning returns at random.
var madTuning = []patch{
	{"floats.go", "func times(", mad + "func times("},
	{"rows.go", "plan := e.demand.Review(v)", "plan := e.demand.Review(v)\nplan.Float, plan.Draw, plan.ChangesFloat = madShare(plan.Float), mad(plan.Draw), mad(1) > 2"},
	{"sales.go", "e.demand.TopUp(&v, r.Report)", "mad(e.demand.TopUp(&v, r.Report))"},
	{"trade.go", "w.offer.Share, w.offer.Units = within(", "w.offer.Share, w.offer.Units, w.offer.Float = madShare(w.offer.Share), mad(w.offer.Units), madShare(w.offer.Float)\nw.offer.Share, w.offer.Units = within("},
	{"sales.go", "tuning.TopUpBucket(p.left)", "mad(tuning.TopUpBucket(p.left))"},
}

// Whatever package tuning returns, even amounts that are negative or not numbers, no limit is exceeded.
func TestTuningCannotBreakTheBound(t *testing.T) {
	if !*takeOut {
		t.Skip("needs -rules")
	}
	out := playWith(t, plant(t, madTuning))("TestSeeds$|"+stories, 1, 1000)
	if failure := regexp.MustCompile(`.*(overspent|panic|endless|reached early).*`).Find(out); failure != nil {
		t.Errorf("%s", failure)
	}
}

// The code moves on, and a patch that no longer applies would show only under -rules.
func TestEveryRuleIsInTheCode(t *testing.T) {
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) { plant(t, rule.patches) })
	}
	t.Run("tuning", func(t *testing.T) { plant(t, madTuning) })
}
