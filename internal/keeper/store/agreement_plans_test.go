package store

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/release"
)

var agreementSeeds = flag.Uint64("agreement.seeds", 12, "how many logs of plans and quota the keepers must agree on")

// A planLog makes a random log of plans, limits and commands about quota, in a small world. calm has applied all of it so far.
type planLog struct {
	*rand.Rand
	calm    *rig
	entries []replog.Entry
	results []any
	lag     int64 // of the settled time
	era     uint32
}

func (l *planLog) oneOf(choices ...string) string { return choices[l.IntN(len(choices))] }

func (l *planLog) limit(name string) string {
	window := l.oneOf(`"windowSeconds":60`, `"windowSeconds":60`, `"windowSeconds":3600`, `"calendarMonth":true`, `"windowSeconds":1,"burst":50`)
	if l.IntN(4) > 0 { // so that most edits keep their accounts
		window = map[string]string{"a": `"windowSeconds":60`, "b": `"calendarMonth":true`, "c": `"windowSeconds":1,"burst":50`}[name]
	}
	return fmt.Sprintf(`"name":%q,"limit":%d,"cost":%d,%s`, name, 1000*(1+l.IntN(9)), 1+l.IntN(2), window)
}

func (l *planLog) plan() string {
	var limits []string
	for _, name := range []string{"a", "b", "c"} {
		if l.IntN(5) > 0 {
			limits = append(limits, "{"+l.limit(name)+"}")
		}
	}
	return fmt.Sprintf(`{"putPlan":{"id":%q,"limits":[%s]}}`, l.oneOf("p", "q"), strings.Join(limits, ","))
}

func (l *planLog) change() string {
	tenant, name := l.oneOf("t0", "t1", "t2", "t3"), l.oneOf("a", "b", "c")
	return l.oneOf(l.plan(), l.plan(),
		fmt.Sprintf(`{"putTenant":{"id":%q,"plan":%q}}`, tenant, l.oneOf("p", "p", "q", "")),
		fmt.Sprintf(`{"putTenant":{"id":%q}}, {"putLimit":{"tenant":%[1]q,%s}}`, tenant, l.limit(name)),
		fmt.Sprintf(`{"deleteLimit":{"tenant":%q,"name":%q}}`, tenant, name),
		fmt.Sprintf(`{"putRule":{"tenant":%q,"id":%q,"cedar":"x","weight":%d}}`, tenant, name, l.IntN(1000)))
}

func (l *planLog) quota() *nodev1.BankCommand {
	s, b, id := l.calm.Book(), l.calm.book.Book(), l.Uint32N(l.calm.book.NextID())
	c := &nodev1.BankCommand{Epoch: s.Epoch, Region: l.oneOf("a", "b")}
	_, post := s.Post(c.Region)
	var created uint64
	var end int64
	if a := b.Account(id); a != nil {
		created, end = a.Created, int64(a.Period.At(book.Time(l.calm.time)).End)
	}
	switch l.IntN(8) {
	case 0:
		c.Appointment = &nodev1.Appointment{Post: post.Number, Heir: &nodev1.BankNode{Id: 1 + l.Uint64N(3), Name: c.Region + "/gate"}, NewLine: true}
	case 1:
		c.Presence = &nodev1.BankPresence{Regions: []uint32{0, 1}[:1+l.IntN(2)]}
	case 2, 3:
		c.Moves = []*nodev1.Move{{Account: id, WindowEnd: end, Line: uint32(post.Line), Drawn: l.Int64N(2000), Deposited: l.Int64N(1000), Spent: l.Int64N(1000), Traded: new(int64)}}
	case 4:
		grant := &nodev1.WindowGrant{Account: id, Created: created, WindowEnd: end, Lost: l.Int64N(100), Forgiven: l.Int64N(100)}
		c.Grants = &nodev1.Grants{Grants: []*nodev1.WindowGrant{grant}, FromZero: l.IntN(2) == 0, Later: l.IntN(4) == 0}
	default:
		c.Seal = &nodev1.BookSeal{Through: s.LastUnsealed, Horizon: l.calm.time + 1000}
	}
	return c
}

// add makes one more entry. raise says whether it may raise the format.
func (l *planLog) add(raise bool) {
	c := new(nodev1.Command)
	switch n := l.IntN(100); {
	case n < 45:
		c = edit(fmt.Sprint(l.IntN(200)), "%s, %s", l.change(), l.change())
	case n < 50:
		c = stage(edit("", "%s", l.plan()))
	case n < 55:
		c, _ = l.calm.undo(l.calm.head.Load().Version)
	case n < 85:
		c.Kind = &nodev1.Command_Bank{Bank: l.quota()}
	case n < 92:
		leap := []time.Duration{time.Minute, abandonAfter, 2 * time.Hour, 40 * 24 * time.Hour}[l.IntN(4)].Milliseconds()
		l.calm.time, l.lag = l.calm.time+leap, l.lag+leap*l.Int64N(2)
	case n < 96:
		l.lag = 0
	case n < 97:
		l.calm.time, l.lag, l.era = l.calm.time-l.lag, 0, l.era+1
	case raise:
		c.Kind = &nodev1.Command_RaiseFormat{RaiseFormat: release.Format}
	}
	l.calm.time += l.Int64N(2000)
	e := l.calm.entry(c)
	e.Settled, e.Era, e.Incarnation = e.Time-l.lag, l.era, 1
	l.entries, l.results = append(l.entries, e), append(l.results, l.calm.apply(e)...)
}

func (r *rig) feedSince(index uint64) (all [][]byte) {
	for {
		feed, reached, _, err := r.Tail().Since(history, index)
		if must(r.t, err); len(feed) == 0 {
			return all
		}
		all, index = append(all, feed...), reached
	}
}

// savedAccounts reads the accounts as a gate would from a snapshot. Their rows may differ with the grouping of the log, but not their meaning.
func (r *rig) savedAccounts() (all []book.Statement) {
	r.view(func(v *View) {
		b := v.loadBook().Book()
		for id := uint32(1); id < b.Size(); id++ {
			all = append(all, b.Statement(id, b.Account(id).Period.At(book.Time(v.Head.Position.Time))))
		}
	})
	return all
}

// Keepers hold the book, its retirements and the weight of all rules in memory. What they tell gates must not depend on
// when they last read those from disk, or on how the log was grouped, in either format or while it is raised.
func TestKeepersAgreeOnPlansAndQuotaAcrossRestarts(t *testing.T) {
	t.Parallel()
	for seed := range *agreementSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, r := &planLog{Rand: rand.New(rand.NewPCG(seed, 0)), calm: open(t, vfs.NewMem())}, open(t, vfs.NewMem())
			for _, keeper := range []*rig{l.calm, r} {
				keeper.setFormat(release.OldestFormat)
				keeper.pass(0)
			}
			for range 60 {
				from, fed := len(l.entries), r.Tail().Index()
				for range 1 + l.IntN(8) {
					l.add(true)
				}
				if got := r.apply(l.entries[from:]...); fmt.Sprint(got) != fmt.Sprint(l.results[from:]) {
					t.Fatalf("the entries after %d gave %v here and %v there", from, got, l.results[from:])
				} else if !slices.EqualFunc(r.feedSince(fed), l.calm.feedSince(fed), bytes.Equal) {
					t.Fatalf("the feeds of the entries after %d differ", from)
				}
				switch l.IntN(3) {
				case 0:
					must(t, r.load())
				case 1:
					_, err := r.StageSnapshot(bytes.NewReader(r.dump()))
					must(t, err)
					must(t, r.InstallSnapshot())
				}
				if r.RuleWeight() != l.calm.RuleWeight() || !reflect.DeepEqual(r.savedAccounts(), l.calm.savedAccounts()) {
					t.Fatalf("after %d entries the weights or the accounts differ", len(l.entries))
				}
			}
		})
	}
}
