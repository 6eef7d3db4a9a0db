package store

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/snapcodec"
)

// useBanks is only for a test that is not parallel.
func useBanks(t *testing.T) {
	before := release.Banks
	release.Banks = true
	t.Cleanup(func() { release.Banks = before })
}

// A bookReader is a gate's policy and book.
type bookReader struct {
	*rig
	policy *policy.Policy
	book   *book.Book
	at     uint64
}

// bookReader starts a gate from a snapshot.
func (r *rig) bookReader() *bookReader {
	g := &bookReader{rig: r, policy: policy.New(policy.Sizes{}), book: book.New()}
	r.t.Cleanup(g.policy.Close)
	r.view(func(v *View) {
		g.at = v.FeedIndex()
		must(r.t, v.Feed(func(data []byte) error { g.take(data); return nil }))
	})
	return g
}

func (g *bookReader) take(data []byte) {
	m := new(nodev1.Feed)
	if must(g.t, proto.Unmarshal(data, m)); m.Ledger != nil {
		g.t.Fatalf("the feed has %v", m.Ledger)
	}
	if g.book.Apply(m.Book); m.GetPart() != nil {
		u, err := snapcodec.Unpack(m.GetPart())
		must(g.t, err)
		must(g.t, g.policy.Load(u))
	} else if m.GetUpdate() != nil {
		must(g.t, g.policy.Apply(m.GetUpdate()))
	}
}

// catchUp returns how many bytes that took.
func (g *bookReader) catchUp() (size int) {
	for {
		feed, at, _, err := g.Tail().Since(history, g.at)
		if must(g.t, err); len(feed) == 0 {
			return size
		}
		for _, data := range feed {
			g.take(data)
			size += len(data)
		}
		g.at = at
	}
}

// regime returns an account's, once every change is in force.
func (g *bookReader) regime(id uint32) book.Regime {
	later := book.Time(g.time).Add(time.Minute)
	g.book.SetHorizon(history, later)
	r, ok := g.book.RegimeAt(id, later)
	if !ok {
		g.t.Fatalf("account %d has no regime", id)
	}
	return r
}

func bankCommand(c *nodev1.BankCommand) *nodev1.Command {
	c.Epoch = history
	return &nodev1.Command{Kind: &nodev1.Command_Bank{Bank: c}}
}

// dealing gives the regions a and b banks, and deals them.
func dealing() (commands []*nodev1.Command) {
	for i, region := range []string{"a", "b"} {
		heir := &nodev1.BankNode{Id: uint64(i + 1), Name: region + "/gate"}
		commands = append(commands, bankCommand(&nodev1.BankCommand{Region: region, Appointment: &nodev1.Appointment{Heir: heir, NewLine: true}}))
	}
	return append(commands, bankCommand(&nodev1.BankCommand{Presence: &nodev1.BankPresence{Regions: []uint32{0, 1}}}))
}

func (r *rig) sealing() *nodev1.Command {
	return bankCommand(&nodev1.BankCommand{Seal: &nodev1.BookSeal{Through: r.Book().LastUnsealed, Horizon: r.time}})
}

// Whatever is done to plans, each tenant is charged as the model says, by gates that began at any time. It
// keeps one account for each name and window, and a keeper that restarts after every entry has the same state.
func TestTheBookGivesEachTenantItsLimitsAndKeepsItsAccounts(t *testing.T) {
	useBanks(t)
	rapid.Check(t, func(t *rapid.T) {
		r, restarted := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		do := func(c *nodev1.Command) Result {
			e := r.entry(c)
			restarted.apply(e)
			restarted.view(func(v *View) { restarted.book = v.loadBook() })
			result, _ := r.apply(e)[0].(Result)
			return result
		}
		for _, c := range dealing() {
			do(c)
		}
		for n := range 3 {
			do(edit("", `{"putTenant":{"id":"t%[1]d","allowByDefault":true}}, {"putKey":{"id":%[2]q,"tenant":"t%[1]d"}}`, n, hexID(n)))
		}
		model, early := planModel{map[string]*tollgatev1.Plan{}, map[string]string{}, map[[2]string]*tollgatev1.Limit{}}, r.bookReader()
		seen := map[string][2]uint64{} // each account's ID and Created by its name, since time last passed
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				do(stage(edit("", "%s", drawPlanChange(t, 0))))
			case 1:
				r.time += (40 * 24 * time.Hour).Milliseconds()
				clear(seen)
			default:
				r.time += rapid.Int64Range(0, 400).Draw(t, "gap")
				var changes []string
				for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 8), 1, 4).Draw(t, "kinds") {
					changes = append(changes, drawPlanChange(t, kind))
				}
				c := edit("", "%s", strings.Join(changes, ","))
				if next, valid := model.after(c.GetEdit().Changes); valid != (do(c).Refusal == nil) {
					t.Fatalf("%s: valid is %v", changes, valid)
				} else if valid {
					model = next
				}
			}
			do(r.sealing())
			early.catchUp()
			for _, g := range []*bookReader{early, r.bookReader()} {
				for n := range 3 {
					tenant := fmt.Sprint("t", n)
					limits, charged := model.limits(tenant), decide(g.policy, id(n), nil, r.time).Limits
					maps.DeleteFunc(limits, func(_ string, l *tollgatev1.Limit) bool { return l.Method == "POST" })
					if len(charged) != len(limits) {
						t.Fatalf("%s is charged to %v, and has the limits %v", tenant, charged, limits)
					}
					for _, c := range charged {
						l, a, regime := limits[string(c.Name)], g.book.Account(c.Account), g.regime(c.Account)
						got, want := book.Spec{Period: a.Period, Limit: regime.Limit, Burst: regime.Burst, Cost: regime.Cost}, book.SpecOf(l)
						if want.Cost = max(want.Cost, 1); got != want {
							t.Fatalf("%s has the limit %v, and a gate has %+v", tenant, l, got)
						}
						key, is := string(accountName(tenant, l)), [2]uint64{uint64(c.Account), a.Created}
						if was, ok := seen[key]; ok && was != is {
							t.Fatalf("%s had the account %v for %v, and now has %v", tenant, was, l, is)
						}
						seen[key] = is
					}
				}
			}
		}
		if !bytes.Equal(r.dump(), restarted.dump()) {
			t.Fatalf("the keepers differ:\n%s\n%s", r.rows(), restarted.rows())
		}
	})
}

func TestAPlansEditAndItsSealNameNoAccount(t *testing.T) {
	useBanks(t)
	r := open(t, vfs.NewMem())
	for _, c := range dealing() {
		r.saves(c)
	}
	r.saves(edit("", planOfOne, 100))
	r.putOnPlan("pro", 0, 2000)
	g := r.bookReader()
	r.saves(edit("", planOfOne, 50))
	r.saves(r.sealing())
	if size, limit := g.catchUp(), g.regime(2000).Limit; size > 500 || limit != 50 {
		t.Errorf("the edit took %d bytes of the feed, and the last tenant's limit is %d", size, limit)
	}
}

func TestHomesAndWeightsDivideTheBooksLimits(t *testing.T) {
	useBanks(t)
	r := open(t, vfs.NewMem())
	for _, c := range dealing() {
		r.saves(c)
	}
	r.saves(edit("", planOfOne, 100))
	r.putOnPlan("pro", 0, 1)
	for _, step := range []struct {
		command *nodev1.Command
		inB     float64
	}{
		{edit("", planOfOne, 100), 50},
		{&nodev1.Command{Kind: &nodev1.Command_PutRegion{PutRegion: &tollgatev1.PutRegionRequest{Name: "b", Weight: new(uint32(3))}}}, 75},
		{edit("", `{"putTenant":{"id":"t0","home":"a"}}`), 16},
		{edit("", `{"putTenant":{"id":"t0","home":""}}`), 75},
	} {
		r.saves(step.command)
		r.saves(r.sealing())
		var bases [book.MaxRegions]book.Share
		regime := r.bookReader().regime(1)
		if regime.Bases(&bases); bases[1].Flow != step.inB {
			t.Errorf("after %v, b has %v of 100, and should have %v", step.command, bases[1].Flow, step.inB)
		}
	}
}
