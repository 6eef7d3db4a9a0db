package sim

import (
	"errors"
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// takeOut shows that the plot `hop` notices each broken rule. It is off because it builds the simulation again for
// each. `make plant` turns it on; do so after a change to package hop. See journal/decisions/hop.md.
var takeOut = flag.Bool("rules", false, "take each rule of the hop out in turn, and count the seeds that fail")

type patch struct{ file, with, without string }

// hopRules has the rules of package hop, how to break each, and the failure that should follow.
var hopRules = []struct {
	name, failure string
	patches       []patch
}{
	{"the sender's lease holds when the receipt comes", "with a receipt", []patch{{"hop/hop.go", "return now < e.LeasedUntil", "return true"}}},
	{"the owner has a lease", "as an owner", []patch{{"hop/hop.go", "now < leasedUntil && ", ""}}},
	{"the higher cost is taken", "for a call that costs", []patch{{"hop/hop.go", "item.Cost = max(item.Cost, quoted.Cost)", "item.Cost = 0"}}},
	{"a charge names its account's birth", "to another tenant", []patch{{"hop/hop.go", "item.Created = true,", "item.Created = false,"}}},
	{"an ID is used once", "no owner had paid", []patch{{"hop/sender.go", "\te.ID, e.Deferred,",
		"\tif s.first == len(s.waiting) && len(s.deferred) == 0 {\n\t\ts.nextID = 0\n\t}\n\te.ID, e.Deferred,"}}},
	{"a timeout refunds nothing", "has spent", []patch{
		{"hop/hop.go", "type Charge struct {", "type Charge struct {\n\ttable *grant.Table"},
		{"hop/hop.go", "\tc.Epoch, c.Items =", "\tc.table = table\n\tc.Epoch, c.Items ="},
		{"hop/sender.go", "\t\t\te.Result = Lost\n", "\t\t\te.Result = Lost\n\t\t\te.table.Refund(e.Items[0].Item)\n"},
		{"quota/grant/charge.go", "// Quote returns", `func (t *Table) Refund(item Item) {
			for i := range t.book(item.Account).balances {
				t.book(item.Account).balances[i].units += item.Cost
			}
		}
		// Quote returns`},
	}},
}

func TestEveryRuleOfTheHopIsNeeded(t *testing.T) {
	for _, rule := range hopRules {
		t.Run(rule.name, func(t *testing.T) {
			edited := overlay.New(t.TempDir())
			for _, p := range rule.patches {
				if err := errors.Join(edited.Replace(filepath.Join("../../internal", p.file), p.with, p.without), edited.Save()); err != nil {
					t.Fatal(err)
				}
			}
			if !*takeOut {
				return // the rule is still in the code
			}
			const seeds = "20"
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", edited.Path(), "-vet=off", "-run", "TestSeeds$", ".", "-plot", "hop", "-seeds", seeds).CombinedOutput()
			failures := regexp.MustCompile(`hop, seed .*`+rule.failure+`.*`).FindAll(out, -1)
			if len(failures) == 0 {
				t.Fatalf("no seed fails without this rule:\n%s", out)
			}
			t.Logf("%d of %s seeds fail, such as %s", len(failures), seeds, failures[0])
		})
	}
}
