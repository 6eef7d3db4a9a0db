package keeper

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Like those of stolen_test.go, these tests send what only the thief of a gate's key would. They are about the banks' commands and mail.

// withLimit returns a keeper, the banks of two other regions, and the window of the first account, whose limit is 100,000.
func withLimit(t *testing.T) (n *node, victim, thief *mockBank, w book.Window) {
	period, w := lastingWindow(86400)
	n = alone(t)
	victim, thief = joins(n, "b/victim", 1), joins(n, "c/thief", 2)
	n.apply(`{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":"api","limit":100000,"windowSeconds":%d}}`, period)
	return n, victim, thief, w
}

// settle returns once the log has had time for all that gates have sent.
func settle(n *node) *book.Book {
	time.Sleep(time.Second)
	n.apply(``)
	return n.book()
}

// A bank may draw, but only for its own line and only what a reserve has.
func TestAGateCannotDrawMoreThanALimitOrForAnotherRegion(t *testing.T) {
	if virtual.Runs(t, TestAGateCannotDrawMoreThanALimitOrForAnotherRegion) {
		return
	}
	n, victim, thief, w := withLimit(t)
	dealt := victim.has(1, w)
	move := func(line book.Line, drawn, deposited int64) *nodev1.Move {
		return &nodev1.Move{Account: 1, WindowEnd: int64(w.End), Line: uint32(line), Drawn: drawn, Deposited: deposited}
	}
	for _, m := range []*nodev1.Move{
		move(victim.line, 500, 0), move(victim.line, 0, dealt), move(99, 500, 0),
		move(thief.line, math.MaxInt64, math.MinInt64), move(thief.line, -1000, 0), move(thief.line, math.MaxInt64, 0),
	} {
		thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Region: "b", Sender: victim.self.Id, Moves: []*nodev1.Move{m}})
		settle(n)
	}
	if honest, stolen := victim.has(1, w), thief.has(1, w); honest != dealt || honest+stolen != 100000 {
		t.Errorf("the victim was dealt %d units and has %d, and the thief has %d", dealt, honest, stolen)
	}
}

func TestAGateCannotSealDealGrantOrChangeAnotherRegionsPost(t *testing.T) {
	if virtual.Runs(t, TestAGateCannotSealDealGrantOrChangeAnotherRegionsPost) {
		return
	}
	n, victim, thief, w := withLimit(t)
	before := n.book()
	region, post := victim.post(before)
	own, ownPost := thief.post(before)
	impostor := greets(n, "c/thief", victim.self.Id).ignores()
	for _, c := range []*nodev1.BankCommand{
		{Presence: &nodev1.BankPresence{Regions: []uint32{uint32(own)}}},
		{Grants: &nodev1.Grants{FromZero: true, Grants: []*nodev1.WindowGrant{{Account: 1, Created: before.Account(1).Created, WindowEnd: int64(w.End), Lost: 1000}}}},
		{Appointment: &nodev1.Appointment{Post: post.Number, Heir: &nodev1.BankNode{Id: 9, Name: "b/thief"}, NewLine: true}},
		{Appointment: &nodev1.Appointment{Post: ownPost.Number, Heir: victim.self, NewLine: true}},
		{Listing: &nodev1.Listing{Post: post.Number, Backup: thief.self}},
		{Ending: &nodev1.Ending{Post: post.Number, Settled: uint32(post.Line)}},
	} {
		c.Epoch, c.Region, c.Sender = thief.epoch, "b", victim.self.Id
		impostor.commands(c)
		settle(n)
	}
	b := n.book()
	if got := b.Post(region); got.Number != post.Number || len(got.Backups) > 0 || b.Post(own).Bank.Name != "c/thief" {
		t.Errorf("the posts became %+v and %+v", got, b.Post(own))
	}
	if d := b.DealAt(book.Never); d.Number != before.DealAt(book.Never).Number || b.Raise(1, w) != 0 {
		t.Errorf("the deal became %+v, and the window was raised by %d", d, b.Raise(1, w))
	}

	// A seal with a distant horizon would put off every edit for ever.
	stop := make(chan struct{})
	defer close(stop)
	go func() {
		for tick := time.Tick(time.Millisecond); ; {
			select {
			case <-tick:
				thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Seal: &nodev1.BookSeal{Through: math.MaxUint64, Horizon: math.MaxInt64 / 2}})
			case <-stop:
				return
			}
		}
	}()
	n.apply(`{"putLimit":{"tenant":"t","name":"api","limit":7,"windowSeconds":%d}}`, before.Account(1).Period)
	b, soon := settle(n), bookTime().Add(time.Minute)
	b.SetHorizon(b.Epoch(), soon)
	if r, ok := b.RegimeAt(1, soon); !ok || r.Limit != 7 {
		t.Errorf("a minute after an edit, the regime is %+v", r)
	}
}

func TestAGateCannotSendMailInAnotherRegionsNameOrTakeItsMail(t *testing.T) {
	if virtual.Runs(t, TestAGateCannotSendMailInAnotherRegionsNameOrTakeItsMail) {
		return
	}
	n := alone(t)
	type letter struct {
		reader, text string
		from         int
	}
	letters := make(chan letter, 10)
	reads := func(name string, id uint64) *mockBank {
		return greets(n, name, id).reads(func(f banklink.Frame) {
			if f.Kind() == banklink.Mail {
				from, _, msg := f.Mail()
				letters <- letter{name, string(msg), from}
			}
		})
	}
	victim, bystander, thief := reads("b/victim", 1).banks(), reads("d/bystander", 3).banks(), reads("c/thief", 2).banks()
	reads("c/thief", victim.self.Id)
	b := n.book()
	victims, _ := victim.post(b)
	bystanders, _ := bystander.post(b)
	thiefs, _ := thief.post(b)
	for _, to := range []int{victims, thiefs, 200} {
		banklink.SendMail(thief.conn, bystanders, to, []byte("gift"))
	}
	if settle(n); len(letters) != 1 {
		t.Fatalf("%d letters were delivered", len(letters))
	} else if got := <-letters; got != (letter{"b/victim", "gift", thiefs}) {
		t.Errorf("the letter is %+v, and the thief's region is %d", got, thiefs)
	}
}

func TestAFrontCannotCommandTheLogOrSendMail(t *testing.T) {
	if virtual.Runs(t, TestAFrontCannotCommandTheLogOrSendMail) {
		return
	}
	n := alone(t)
	victim := joins(n, "b/victim", 1)
	region, post := victim.post(n.book())
	creds := get(n.ca.Issue(pki.Identity{Name: "b/front", Role: pki.Gate, Front: true}))(t)
	for name, send := range map[string]func(*link.Conn){
		"mail": func(conn *link.Conn) { banklink.SendMail(conn, 0, region+1, []byte("gift")) },
		"an appointment": func(conn *link.Conn) {
			heir := &nodev1.BankNode{Id: 9, Name: "b/front"}
			banklink.Send(conn, banklink.Command, &nodev1.BankCommand{Epoch: victim.epoch, Appointment: &nodev1.Appointment{Post: post.Number, Heir: heir, NewLine: true}})
		},
	} {
		conn := get(link.Dial(t.Context(), creds, n.cfg.Name, n.cfg.Listen, link.Bank))(t)
		defer conn.Close()
		if _, ok := banklink.Greet(conn, &nodev1.BankHello{Id: 9}); !ok {
			t.Fatal("the front was not greeted")
		}
		send(conn)
		if !endsWithin(conn, time.Minute) {
			t.Errorf("after %s, the lane stays open", name)
		}
	}
	if got := settle(n).Post(region); got.Number != post.Number {
		t.Errorf("the post became %+v", got)
	}
}

// endsWithin reports whether the keeper hangs up in time.
func endsWithin(conn *link.Conn, wait time.Duration) bool {
	patience := time.AfterFunc(wait, func() { conn.Close() })
	for conn.RecvBytes(func([]byte) error { return nil }) == nil {
	}
	return patience.Stop()
}

func TestAGatesLargeOrDamagedFrameEndsItsLaneOfQuota(t *testing.T) {
	if virtual.Runs(t, TestAGatesLargeOrDamagedFrameEndsItsLaneOfQuota) {
		return
	}
	n := alone(t)
	emptyMoves := bytes.Repeat([]byte{4<<3 | 2, 0}, 1<<20)
	for name, frame := range map[string][]byte{
		"too long":            append([]byte{byte(banklink.Mail)}, make([]byte, 5<<20)...),
		"a million moves":     append([]byte{byte(banklink.Command)}, emptyMoves...),
		"mail with no header": {byte(banklink.Mail)},
		"a keeper's word":     {byte(banklink.Presence)},
		"for another region":  {1, 0},
		"of no kind":          {99},
	} {
		if g := greets(n, "c/thief", 2); g.conn.SendBytes(frame) == nil && !endsWithin(g.conn, time.Minute) {
			t.Errorf("a frame that is %s leaves the lane open", name)
		}
	}
	n.apply(``)
}

// A thief can have itself appointed, and every node applies what a bank puts in the log.
func TestAGateThatIsABankCannotFloodTheLog(t *testing.T) {
	if virtual.Runs(t, TestAGateThatIsABankCannotFloodTheLog) {
		return
	}
	n, victim, thief, w := withLimit(t)
	_, post := thief.post(n.book())
	const records = "tollgate_quota_log_records_total"
	began, entriesBefore, recordsBefore, dealt := time.Now(), n.quotaEntries(), n.counter(records), victim.has(1, w)
	for i := range uint32(600) {
		c := &nodev1.BankCommand{Epoch: thief.epoch, Listing: &nodev1.Listing{Post: post.Number + i, Backup: &nodev1.BankNode{Id: 9}, Drop: true}}
		for account := range uint32(1000) {
			c.Moves = append(c.Moves, &nodev1.Move{Account: 1000*i + account})
		}
		if thief.commands(c); i == 300 {
			victim.draws(1, w, 500)
		}
		time.Sleep(5 * time.Millisecond)
	}
	entries, rows, seconds := n.quotaEntries()-entriesBefore, n.counter(records)-recordsBefore, 1+time.Since(began).Seconds()
	if rows < 24_000 || rows > int(seconds*24_100) || entries > int(seconds*130) {
		t.Errorf("in %.1f s the log got %d entries, with %d rows", seconds-1, entries, rows)
	}
	if got := victim.has(1, w); got != dealt+500 {
		t.Errorf("meanwhile another region drew %d units of 500", got-dealt)
	}
}

// Each new line that is dealt adds to what every node remembers for a month.
func TestAGateCannotFloodTheBookWithLines(t *testing.T) {
	if virtual.Runs(t, TestAGateCannotFloodTheBookWithLines) {
		return
	}
	n, _, thief, _ := withLimit(t)
	appoint := func() *book.Post {
		_, post := thief.post(n.book())
		for ahead := range uint32(8) {
			thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Appointment: &nodev1.Appointment{Post: post.Number + ahead, Heir: thief.self, NewLine: true}})
		}
		_, post = thief.post(settle(n))
		return post
	}
	var post *book.Post
	for range 20 {
		post = appoint()
	}
	if lines := int(post.Line - thief.line); lines < maxNewLines || lines > maxNewLines+2*maxPostChanges {
		t.Errorf("it began %d lines", lines)
	}
	time.Sleep(newLinesWithin)
	if later := appoint(); later.Line == post.Line {
		t.Error("the region can never begin another")
	}
}

// Otherwise a row, and every node's memory, would grow for as long as the window lasts.
func TestAGateCannotMakeAnAccountGrowWithItsLines(t *testing.T) {
	if virtual.Runs(t, TestAGateCannotMakeAnAccountGrowWithItsLines) {
		return
	}
	n := alone(t)
	n.apply(`{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":"api","limit":100000,"calendarMonth":true}}`)
	thief, w := joins(n, "c/thief", 2), book.Month.At(bookTime())
	const lines = 50
	for i := range lines {
		n.eventually(func() error {
			_, post := thief.post(n.book())
			if post.Line != thief.line {
				thief.line = post.Line
				return nil
			}
			thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Appointment: &nodev1.Appointment{Post: post.Number, Heir: thief.self, NewLine: true}})
			time.Sleep(time.Second)
			return fmt.Errorf("line %d has not begun", i)
		})
		thief.draws(1, w, 10_000+int64(i))
		thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Moves: []*nodev1.Move{{Account: 1, WindowEnd: int64(w.End), Line: uint32(thief.line), Spent: 1, Traded: new(int64)}}})
		time.Sleep(newLinesWithin / maxNewLines)
	}
	s, out := settle(n).Statement(1, w), int64(0)
	for _, h := range s.Holdings {
		out += h.Spent
	}
	if len(s.Holdings) > 35 || out != lines || s.Reserve != 0 {
		t.Errorf("the window has %d holdings, which have spent %d of %d units, and a reserve of %d", len(s.Holdings), out, lines, s.Reserve)
	}
}

// Gifts between banks are not in the log, so it cannot tell what a line has to deposit. Each honest bank stops at the whole limit, but only by itself.
func TestAGateCannotMakeTheLogGiveOtherRegionsMoreThanALimit(t *testing.T) {
	if knownbug.Shows(t, "thief-makes-units", "honest regions were given") {
		return
	}
	if virtual.Runs(t, TestAGateCannotMakeTheLogGiveOtherRegionsMoreThanALimit) {
		return
	}
	n, victim, thief, w := withLimit(t)
	other := joins(n, "d/other", 3)
	victim.draws(1, w, 90000)
	settle(n)
	thief.commands(&nodev1.BankCommand{Epoch: thief.epoch, Moves: []*nodev1.Move{{Account: 1, WindowEnd: int64(w.End), Line: uint32(thief.line), Deposited: 90000}}})
	settle(n)
	other.draws(1, w, 90000)
	if settle(n); victim.has(1, w)+other.has(1, w) > 100000 {
		t.Errorf("honest regions were given %d and %d units, of 100,000", victim.has(1, w), other.has(1, w))
	}
}

// The runbook has an operator reopen such a window from zero.
func TestAGatesLiesDoNotMakeAReopeningGrantMoreThanTheLimit(t *testing.T) {
	for name, lie := range map[string]func(*mockBank, book.Window, *nodev1.Pool){
		"it reported more as spent than there is":   func(thief *mockBank, w book.Window, _ *nodev1.Pool) { thief.reports(1, w, 1<<50) },
		"it answers that it has spent that much":    func(_ *mockBank, _ book.Window, p *nodev1.Pool) { p.Spent = 1 << 50 },
		"it answers that it has lost that much":     func(_ *mockBank, _ book.Window, p *nodev1.Pool) { p.Sold, p.Recalled = 1<<50, true },
		"it answers that it has far less than none": func(_ *mockBank, _ book.Window, p *nodev1.Pool) { p.Held = math.MinInt64 / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				n, _, thief, w := withLimit(t)
				pool := new(nodev1.Pool)
				thief.draws(1, w, math.MaxInt64)
				settle(n)
				lie(thief, w, pool)
				greets(n, "c/thief", thief.self.Id).follows().answers(func(s *nodev1.Survey) {
					s.Bank.BankLine, s.Bank.Balances[0].Pool = uint32(thief.line), pool
				})
				var r v1.ReopenLimitsResponse
				if must(t, n.call(root, "ReopenLimits", `{"tenant":"t","fromZero":true}`, &r)); r.Granted <= 0 || r.Granted > 100000 {
					t.Errorf("%d units were granted of a limit of 100,000", r.Granted)
				}
			})
		})
	}
}
