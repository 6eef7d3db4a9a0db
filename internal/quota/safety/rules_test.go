package safety

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/plant/overlay"
	"github.com/tollgate/tollgate/lab/quotasim"
)

var (
	histories    = flag.Int("histories", 200, "how many histories TestCountOverspentHistories plays")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first of those")

	// takeOut shows that each rule is needed: without the first in the journal's table, 935 of 1,000 histories overspent.
	// It is off because it builds and plays the histories again for each rule. Turn it on after a change to a rule or to
	// the adversary. See journal/decisions/quota-safety.md.
	takeOut = flag.Bool("rules", false, "take each rule of safety out in turn, and count the histories that overspend")
)

// A rule is a piece of the product's code, and what to put in its place to do without it.
type rule struct{ name, file, with, without string }

var rules = []rule{
	{"a gate opens no window beyond its horizon", "grant/open.go", " || w.Start > h.Deal", ""},
	{"nor one that starts after its lease", "grant/open.go", " || w.Start > h.Lease", ""},
	{"nor one of an account that is about to retire", "ledger/closed.go", "a.Slot != 0 || w.Start <= a.Lapses.Add(account.HeardBy)", "true"},
	{"a closed window gains nothing", "grant/open.go", "min(due, b.issued), false", "due, false"},
	{"but it keeps its books", "ledger/closed.go", "mayComeBack && !d.InFormat8()", "mayComeBack && false"},
	{"staging leaves an account's terms alone", "account/terms.go", "t.Aside = s.Aside", "t.Aside = false"},
	{"and is resigned with what was issued of it", "grant/successor.go", "b.issued+debt, b.issued+debt", "debt, debt"},
	{"nothing is drawn of a closed window", "ledger/ledger.go", "a.ClosedFor(w) && !l.deal.InFormat8()", "false"},
	{"a late edit pins no window", "ledger/late.go", " && w.Start > l.lateUntil", ""},
	{"nor does one that may yet prove late", "ledger/late.go", "kept && !mayBeLate", "kept && (true || mayBeLate)"},
	{"a late deletion gives no new account", "ledger/late.go", "return min(now, l.lateFrom)", "return now"},
	{"a gate is not filled with what it has renounced", "grant/unopened.go", " || r.excludesFill(t.Deal(), &a.terms)", ""},
	{"an heir is filled only by a bucket's first terms", "grant/unopened.go", "!terms.HasFirstTerms() || ", ""},
	{"a seal moves a change past every horizon", "account/change.go", "max(c.From, horizon+1)", "c.From"},
	{"an unsealed change gives the lower opening", "ledger/deal.go", "return d.rosters[first:end]", "return d.rosters[end-1 : end]"},
	{"so do unsealed weights", "account/account.go", "return a.standings[first:end]", "return a.standings[end-1 : end]"},
	{"only an empty roster is replaced at once", "ledger/membership.go", "len(latest.Gates) == 0 && latest.Sealed()", "latest.Sealed()"},
	{"a dropped roster deals nothing", "ledger/deal.go", "r.Until != 0 && r.Until <= t", "false"},
	{"the grain never changes", "account/terms.go", "\ta.Limit = t.Limit\n", "\ta.Grain = max(t.Cost, 1)\n\ta.Limit = t.Limit\n"},
	{"an opening is issued once", "grant/open.go", "change := due - b.issued", "change := due"},
	{"a forgotten window stays shut", "grant/open.go", "case b.number > number:\n\t\treturn nil\n\tcase b.number < number:", "case b.number != number:"},
	{"near an edge both windows are charged", "grant/charge.go", "if d.other != nil && !d.shadow {", "if false {"},
	{"the giver gives a unit up", "grant/table.go", "b.units -= units\n", "\n"},
	{"a gate that has resigned derives nothing more", "grant/open.go", " || b.number <= a.resigned", ""},
	{"a successor counts what was issued before", "grant/successor.go", "b.issued+h.Issued", "b.issued"},
	{"a debt goes with a handoff", "grant/successor.go", "debt := max(-b.units, 0)", "debt := int64(0)"},
	{"so does what was issued of the draws", "grant/successor.go", "a.awarded(deal, w, held)+debt", "debt"},
	{"a gate gives up the draws that it passes on", "grant/lowering.go", "held.units = 0", ""},
	{"a gate in debt keeps its draws", "grant/lowering.go", "if t.open(a, b); b.units < 0 {", "if t.open(a, b); false {"},
	{"and of the seats", "grant/successor.go", "inSeats+a.awarded", "0*inSeats+a.awarded"},
	{"and of places that it takes as seats", "grant/successor.go", "h.Seats = h.Seats.With(seats)", "h.Seats, h.Issued = h.Seats.With(seats), h.Unplaced"},
	{"a pin is as high as any earlier limit", "account/edits.go", "return e.ceiling\n", "return 0\n"},
	{"a kept frame is received once", "custody/resend.go", "if found || sequence < in.oldestKept {", "if false && found {"},
	{"what a bucket spends early comes out of its next window", "grant/early.go", "next.units -= units", "_ = next"},
	{"it is no more than overflowed", "grant/bucket.go", "min(overflow, a.limit)", "min(overflow, 1) * a.limit"},
	{"with the part of the second that has passed", "grant/early.go", "partOf(b.issued, passed, ", "partOf(b.issued, passed+100, "},
	{"and each unit of that is spent early once", "grant/early.go", "next.issued) - k.early", "next.issued)"},
	{"a shallow bucket sets aside what is late", "grant/early.go", "k.late > 0 || t.maxCarry(a) < 0", "false"},
	{"even of the units that it was sent", "grant/early.go", "b.units+b.spent+k.late-k.early", "b.issued"},
	{"and even if its overflow has been spent early", "grant/early.go", "k.early-t.allowance", "-t.allowance"},
	{"a surplus pays for the whole bucket's refill", "grant/bucket.go", "level-a.terms.Limit", "level"},
	{"a lot pays for the seats of a roster with no gates", "grant/bucket.go", "units-idle*price", "units"},
	{"and pays so little only for such a roster", "ledger/bucket.go", "len(r.Gates) == 0", "true"},
	{"and only if the bucket has not been edited", "grant/bucket.go", "from > a.bucket.edited", "true"},
	{"or drawn on", "ledger/bucket.go", ", a.DrawnUntil()", ""},
	{"even by a draw that the gate has yet to hear of", "ledger/bucket.go", ".Add(-unheard)", ""},
	{"a higher rate waits for the gates that have not heard of it", "grant/bucket.go", "k.heldThrough = max(now, k.at) + heldWindows", ""},
	{"a higher rate is earned before it is dealt", "grant/bucket.go", "heldWindows = allHaveHeard + 1", "heldWindows = allHaveHeard"},
	{"a higher rate allows for the clocks", "grant/bucket.go", "held = lateOf(held, 2*t.toleranceMillis())", "held = 0"},
	{"room waits for the gates that have not heard of another rate", "grant/bucket.go", "k.roomHeldUntil = now + allHaveHeard", ""},
	{"a deposit of a bucket settles only the same terms", "grant/bucket.go", "edition == a.terms.Edition() && ", ""},
	{"a gate that has just loaded borrows no room", "grant/table.go", "a.bucket.since = a.bucket.lapsed + allHaveHeard", ""},
	{"an abandoned lot leaves its gate", "grant/bucket.go", "a.tollPaid()}, 0", "a.tollPaid()}, b.units"},
	{"a parked lot is taken once", "custody/surplus.go", "delete(c.parked, terms.ID); ", ""},
	{"a gate's units shrink with the burst", "grant/bucket.go", "owed.Shrunk(a.balances[i].units)", "a.balances[i].units"},
	{"so do those of a message", "grant/bucket.go", "units = a.terms.Toll().Minus(paid).Shrunk(units)", ""},
	{"a surplus pays the toll of an edit", "grant/bucket.go", "-max(toll.Minus(k.paid).Units, 0)", ""},
	{"so do units that come late", "grant/bucket.go", "units -= max(owed.Units, 0)", ""},
	{"and they pay for the highest rate on their way", "grant/bucket.go", "+max(owed.Slowing, 0)", ""},
	{"a gate within its room owes the toll until all have heard", "grant/bucket.go", "level > room || n > k.edited", "true"},
	{"a fence keeps calls from units that may be owed", "grant/fence.go", "through != 0, through, from", "false, through, from"},
	{"a frame is received once", "custody/mail.go", "if sequence <= *slot ||", "if false &&"},
	{"a deposit is delivered once", "ledger/deposit.go", "= true\n\t\treturn true", "= true\n\t\treturn false"},
	{"and is taken once", "ledger/depositor.go", "if isNew && ", "if (isNew || true) && "},
	{"a frame that was admitted is not reclaimed", "ledger/depositor.go", "if i >= 0 && (d.Frame", "if false && (d.Frame"},
	{"a gate that has given its receipts admits no more", "custody/resend.go", "if c.closed {", "if false {"},
	{"what a gate has heard of is not given again", "ledger/given.go", "d.Number <= receipts.Given", "false"},
	{"a gate opens nothing that it has renounced", "grant/open.go", "if t.hasRenounced(a, w) {", "if false {"},
	{"a gate resigns by what it has now been issued", "grant/successor.go", "t.open(a, b) //", "//"},
	{"and what was issued of an opening that is undecided", "grant/successor.go", "w, h.Seats)", "w, ledger.Seats{Near: h.Seats.Near, Far: h.Seats.Far})"},
	{"only a sealed roster narrows a reach", "ledger/deal.go", "next--; r.Sealed() {", "next--; true {"},
	{"a snapshot gives only what the gate has not had", "custody/deposits.go", " && d.Number > c.given:", ":"},
	{"and the gate remembers what it gave", "custody/deposits.go", "u.Given = max(u.Given, d.Number)", ""},
	{"an award is not for a later account of the same ID", "account/account.go", "a.Created <= record.Index && ", ""},
	{"a gate takes no award that its receipts leave out", "custody/deposits.go", "c.table.RefuseAwards()", ""},
	{"nor such a delivery", "custody/deposits.go", "c.refusesGiven && d.Frame == nil", "false"},
	{"only what it renounced is adopted", "custody/unopened.go", "u.reach.Excludes(terms, w) && ", ""},
	{"a frame is not sent once its receiver may have forgotten it", "custody/deposits.go", "> depositFramesFor", "> 1000*depositFramesFor"},
	{"a draw leaves the newcomers' seats", "ledger/reserve.go", "d.leastBeyond(a, w, d.Latest().LastGate+1)", "d.leastBeyond(a, w, 0)"},
	{"a draw leaves the parts of regions that have returned", "ledger/reserve.go", "r.returnsBefore(number))", "0)"},
	{"a window that is dealt whole has no reserve", "ledger/reserve.go", "a.MayBeWhole() && r.present > 0", "false"},
	{"nor has one that a seal may yet leave whole", "account/edits.go", "a.StandingsAt(a.DealtAt(w)), Standing.Whole", "[]Standing{a.Expected(w)}, Standing.Whole"},
	{"or make whole", "account/edits.go", "Standing.Whole)", "func(s Standing) bool { return s.Whole() && s.Sealed() })"},
	{"and what is beyond its pin is not dealt", "ledger/roster.go", "a.Apportion(a.Limit,", "a.Apportion(a.Limit+a.Raised(),"},
	{"an absent region's part is dealt to nobody else", "ledger/roster.go", "-r.keptFor(a, 0)", ""},
	{"only the first gate to return has that part", "ledger/reserve.go", "absent.successor == g.Incarnation", "absent.region == g.Region"},
	{"an unsealed roster gives the lower reserve", "ledger/reserve.go", "range rosters {", "range rosters[len(rosters)-1:] {"},
	{"a seat leaves earlier draws", "ledger/reserve.go", "max(far, drawn)", "max(far, drawn*0)"},
	{"a reserve is drawn only just ahead", "ledger/ledger.go", "w.Start > l.time.Add(account.DrawAhead) || ", ""},
	{"a new epoch closes the windows in use", "ledger/deal.go", "len(span) == 2 && account.Time(span[0]) < w.End", "false && account.Time(span[0]) < w.End"},
	{"a snapshot drops the accounts that it lacks", "custody/custody.go", "c.table.Account(id).Period != 0; id++", "false; id++"},
	{"an account retires after its last window", "ledger/closed.go", "a.Period.At(t.Add(account.HeardBy)).End.Add(account.HeardBy)", "t"},
	{"a new account is dealt no window long past", "account/account.go", "w.End <= a.Born.Add(-EarliestUse)", "false"},
}

// TestEveryRuleIsNeeded makes the table in journal/decisions/quota-safety.md:
//
//	go test ./internal/quota/safety -v -run TestEveryRuleIsNeeded -rules -histories 5000
func TestEveryRuleIsNeeded(t *testing.T) {
	if !*takeOut {
		t.Skip("it builds the package once for each rule, so it runs only with -rules")
	}
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", r.overlay(t), "-vet=off", "-v",
				"-skip", "TestNoHistoryOverspends|TestEveryRuleIsInTheCode", ".", "-histories", fmt.Sprint(*histories)).CombinedOutput()
			count := regexp.MustCompile(`\d+ of \d+ histories overspend`).FindAll(out, -1)
			failed := regexp.MustCompile(`FAIL: \w+`).FindAll(out, -1)
			if count == nil || len(failed) == 0 {
				t.Fatalf("no history overspends and no story fails without this rule:\n%s", out)
			}
			t.Logf("without the rule that %s, %s: %s", r.name, count, failed)
		})
	}
}

// The product's code moves, and a rule that no longer applies would otherwise show only with -rules.
func TestEveryRuleIsInTheCode(t *testing.T) {
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) { r.overlay(t) })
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

// TestCountOverspentHistories plays the same histories on every run, and goes on after one that fails.
func TestCountOverspentHistories(t *testing.T) { countOverspent(t, movesInHistory) }

// A deploy is many moves in one, so these histories are shorter.
func TestCountOverspentHistoriesOfDeploys(t *testing.T) {
	countOverspent(t, movesInHistory/5, (*adversary).deploy, (*adversary).deploy)
}

func TestCountOverspentHistoriesOfEditsAndLostFrames(t *testing.T) {
	countOverspent(t, movesInHistory/8, (*adversary).seesaw, (*adversary).seesaw, (*adversary).seesaw, (*adversary).stutter)
}

func TestCountOverspentHistoriesOfRegionsThatStop(t *testing.T) {
	countOverspent(t, movesInHistory/10, (*adversary).abandon, (*adversary).abandon, (*adversary).deploy, (*adversary).seesaw)
}

func TestCountOverspentHistoriesOfStopsDuringCuts(t *testing.T) {
	countOverspent(t, movesInHistory/16, (*adversary).desert, (*adversary).desert, (*adversary).desert, (*adversary).seesaw)
}

func TestCountOverspentHistoriesOfStopsAsWindowsBegin(t *testing.T) {
	countOverspent(t, movesInHistory/20, (*adversary).slip, (*adversary).slip, (*adversary).slip)
}

func TestCountOverspentHistoriesOfSnapshots(t *testing.T) {
	countOverspent(t, movesInHistory/25, (*adversary).straggle, (*adversary).straggle, (*adversary).straggle, (*adversary).straggle, (*adversary).skip, (*adversary).haunt)
}

func TestCountOverspentHistoriesOfOldListsAndSkippedVersions(t *testing.T) {
	skipping := func(move func(*adversary)) func(*adversary) { return func(a *adversary) { a.skip(); move(a) } }
	countOverspent(t, movesInHistory/25, (*adversary).blink, (*adversary).blink, (*adversary).haunt, (*adversary).haunt,
		skipping((*adversary).slip), skipping((*adversary).desert), skipping((*adversary).seesaw), skipping((*adversary).deploy))
}

func TestCountOverspentHistoriesOfStopsBeforeASeal(t *testing.T) {
	countOverspent(t, movesInHistory/25, (*adversary).waver, (*adversary).waver, (*adversary).waver, (*adversary).waver, (*adversary).skip)
}

func TestCountOverspentHistoriesOfLimitsThatArePutBack(t *testing.T) {
	countOverspent(t, movesInHistory/40, (*adversary).revive, (*adversary).revive, (*adversary).revive, (*adversary).revive, (*adversary).skip)
}

// These histories are slow, so there are a tenth as many.
func TestCountOverspentHistoriesOfManyGates(t *testing.T) {
	for scene := range uint64(*histories / 10) {
		a := &adversary{Rand: rand.New(rand.NewPCG(scene, 2)), cluster: newCluster(t, "r0/gate", "r2/gate"), names: []int{perMinute}}
		a.edit()
		a.crowd()
		for range 6 {
			one(a, []func(){a.deploy, a.deploy, a.abandon, a.seesaw, a.replace})()
		}
	}
}

func TestCountOverspentHistoriesOfAnUpgrade(t *testing.T) {
	countOverspentFrom(t, 8, movesInHistory/8, (*adversary).raiseFormat, (*adversary).deploy, (*adversary).abandon, (*adversary).seesaw, (*adversary).seesaw, (*adversary).stutter)
}

func countOverspent(t *testing.T, moves int, more ...func(*adversary)) {
	countOverspentFrom(t, 9, moves, more...)
}

func countOverspentFrom(t *testing.T, format, moves int, more ...func(*adversary)) {
	t.Parallel()
	overspent := 0
	for scene := *firstHistory; scene < *firstHistory+uint64(*histories); scene++ {
		random, seeds := rand.New(rand.NewPCG(scene, 1)), make([]uint64, moves)
		for i := range seeds {
			seeds[i] = random.Uint64()
		}
		failure := quotasim.FailureOf(func(t quotasim.Tester) { playFrom(t, format, scene, seeds, more...) })
		if strings.HasPrefix(failure, "overspent") {
			overspent++
		}
		if failure != "" && !t.Failed() {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
	t.Logf("%d of %d histories overspend", overspent, *histories)
}
