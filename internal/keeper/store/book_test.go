package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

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

// openDealt returns a store whose regions a and b are dealt.
func openDealt(t tester) *rig {
	r := open(t, vfs.NewMem())
	for _, c := range dealing() {
		r.saves(c)
	}
	return r
}

// seal does what a leader does a moment after each change.
func (r *rig) seal() { r.saves(r.sealing()) }

// regimeIn returns an account's regime once every change is in force. They must all have been sealed.
func (r *rig) regimeIn(b *book.Book, id uint32) book.Regime {
	later := book.Time(r.time).Add(time.Minute)
	b.SetHorizon(history, later)
	regime, ok := b.RegimeAt(id, later)
	if !ok {
		r.t.Fatalf("account %d has no regime", id)
	}
	return regime
}

// An account is what a book has of one, with the terms that it has once every change is in force.
type account struct {
	book.Account
	ID           uint32
	Limit, Burst int64
	Home         string
}

func accountIn(b *book.Book, id uint32) account {
	s := b.Statement(id, book.Window{})
	return account{s.Account, id, s.Limit, s.Burst, s.Home}
}

// An account is known by its ID and the entry that made it. Banks keep what a window has spent for as long as those stay the same.
func sameAccount(a, b account) bool { return a.ID == b.ID && a.Created == b.Created }

// accounts returns those of a tenant's limits, by the limits' names.
func (r *rig) accounts(tenant string) map[string]account {
	accounts := map[string]account{}
	r.view(func(v *View) {
		for _, l := range v.BookedLimits(tenant) {
			accounts[l.Name] = accountIn(r.book.Book(), l.Account)
		}
	})
	return accounts
}

func TestAPlansEditAndItsSealNameNoAccount(t *testing.T) {
	t.Parallel()
	r := openDealt(t)
	r.saves(edit("", planOfOne, 100))
	r.putOnPlan("pro", 0, 2000)
	g := r.follower()
	r.saves(edit("", planOfOne, 50))
	r.seal()
	if size, limit := g.catchUp().bytes, g.account(2000).Limit; size > 500 || limit != 50 {
		t.Errorf("the edit took %d bytes of the feed, and the last tenant's limit is %d", size, limit)
	}
}

func TestHomesAndWeightsDivideTheBooksLimits(t *testing.T) {
	t.Parallel()
	r := openDealt(t)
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
		r.seal()
		var bases [book.MaxRegions]book.Share
		regime := r.regimeIn(r.follower().book, 1)
		if regime.Bases(&bases); bases[1].Flow != step.inB {
			t.Errorf("after %v, b has %v of 100, and should have %v", step.command, bases[1].Flow, step.inB)
		}
	}
}
