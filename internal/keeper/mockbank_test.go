package keeper

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A mockBank is a gate's lane of quota, on which a test says what it likes.
type mockBank struct {
	n    *node
	conn *link.Conn
	self *nodev1.BankNode
	// These are set once it is its region's bank.
	epoch uint64
	line  book.Line
}

// greets opens the lane. The caller must read it, or call ignores.
func greets(n *node, name string, id uint64) *mockBank {
	g := &mockBank{n: n, conn: n.dial(name, link.Bank), self: &nodev1.BankNode{Id: id, Name: name}}
	if _, ok := banklink.Greet(g.conn, &nodev1.BankHello{Id: id}); !ok {
		n.Fatalf("%s was not greeted", name)
	}
	return g
}

// reads passes each frame to take, until the lane ends.
func (g *mockBank) reads(take func(banklink.Frame)) *mockBank {
	go func() {
		for g.conn.RecvBytes(func(b []byte) error { take(b); return nil }) == nil {
		}
	}()
	return g
}

func (g *mockBank) ignores() *mockBank { return g.reads(func(banklink.Frame) {}) }

// answers fills in each survey.
func (g *mockBank) answers(fill func(*nodev1.Survey)) *mockBank {
	return g.reads(func(f banklink.Frame) {
		if s := new(nodev1.Survey); f.Kind() == banklink.Survey && f.Decode(s) == nil {
			fill(s)
			s.Answered = true
			banklink.Send(g.conn, banklink.Survey, s)
		}
	})
}

// follows takes the feed and asks for proofs, and returns once `tollgate status` shows that.
func (g *mockBank) follows() *mockBank {
	feed, proofs := g.n.dial(g.self.Name, link.Feed), g.n.dial(g.self.Name, link.Proof)
	must(g.n, feed.Send(new(nodev1.Follow)))
	for _, conn := range []*link.Conn{feed, proofs} {
		go func() {
			for conn.RecvBytes(func([]byte) error { return nil }) == nil {
			}
		}()
	}
	go func() {
		for proofs.Send(new(nodev1.Ask)) == nil {
			time.Sleep(lease.AskEvery)
		}
	}()
	g.n.eventually(func() error {
		var s v1.StatusResponse
		err := g.n.call(root, "Status", `{}`, &s)
		for _, listed := range s.Gates {
			if listed.Name == g.self.Name && listed.Keeper != "" {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("%s is not listed", g.self.Name))
	})
	return g
}

func (g *mockBank) commands(c *nodev1.BankCommand) { banklink.Send(g.conn, banklink.Command, c) }

// post returns that of the gate's region.
func (g *mockBank) post(b *book.Book) (region int, p *book.Post) {
	region, _ = b.Region(pki.Region(g.self.Name))
	return region, b.Post(region)
}

// banks begins a line in the gate's region, and returns once that is dealt.
func (g *mockBank) banks() *mockBank {
	go func() {
		for g.n.Context().Err() == nil && g.conn.SendBytes(helloOfABank) == nil {
			time.Sleep(banklink.HelloEvery)
		}
	}()
	g.n.eventually(func() error {
		b := g.n.book()
		region, p := g.post(b)
		if p.Bank != book.NodeOf(g.self) {
			g.commands(&nodev1.BankCommand{Epoch: b.Epoch(), Appointment: &nodev1.Appointment{Post: p.Number, Heir: g.self, NewLine: true}})
		} else if d := b.DealAt(bookTime()); d.Sealed() && d.Lines[region] == p.Line {
			g.epoch, g.line = b.Epoch(), p.Line
			return nil
		}
		time.Sleep(100 * time.Millisecond)
		return fmt.Errorf("%s is not a bank that is dealt: the post is %+v", g.self.Name, p)
	})
	return g
}

var helloOfABank = []byte{byte(banklink.Hello), 3 << 3, 1} // serves

// joins makes a gate that is its region's bank, and answers nothing.
func joins(n *node, name string, id uint64) *mockBank { return greets(n, name, id).ignores().banks() }

// draws asks the log for so many units of an account's present window in all.
func (g *mockBank) draws(account uint32, w book.Window, units int64) {
	g.commands(&nodev1.BankCommand{Epoch: g.epoch, Moves: []*nodev1.Move{{Account: account, WindowEnd: int64(w.End), Line: uint32(g.line), Drawn: units}}})
}

// has returns all that the log has given the gate's line of a window.
func (g *mockBank) has(account uint32, w book.Window) int64 {
	for _, h := range g.n.book().Statement(account, w).Holdings {
		if h.Line == g.line {
			return h.Base + h.Drawn - h.Deposited
		}
	}
	return 0
}

// book returns the book as a new gate gets it.
func (n *node) book() *book.Book {
	feed, b := n.dial("reader/gate", link.Feed), book.New()
	defer feed.Close()
	must(n, feed.Send(new(nodev1.Follow)))
	for m := new(nodev1.Feed); m.GetSnapshotEnd() == nil; b.Apply(m.Book) {
		must(n, feed.Recv(m))
	}
	return b
}

func bookTime() book.Time { return book.Time(time.Now().UnixMilli()) }

// lastingWindow returns the present window of a period that is a little under the one given, and that will outlast a test.
func lastingWindow(p book.Period) (book.Period, book.Window) {
	for p.At(bookTime()).End.Sub(bookTime()) < 10*time.Minute {
		p--
	}
	return p, p.At(bookTime())
}

// quotaEntries is how many entries the keeper has proposed for quota.
func (n *node) quotaEntries() int { return n.counter("tollgate_quota_log_entries_total") }

func (n *node) counter(name string) int {
	res := get(n.web.Get(n.url("/metrics")))(n)
	defer res.Body.Close()
	line := regexp.MustCompile(`(?m)^` + name + `\S* (\S+)$`).FindSubmatch(get(io.ReadAll(res.Body))(n))
	return int(get(strconv.ParseFloat(string(line[1]), 64))(n))
}
