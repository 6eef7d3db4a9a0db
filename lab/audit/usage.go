package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	neverTwice  = "usage: no call is counted twice, or in another period"
	nothingLost = "calls that usage owed: it has every call but those of a gate's last 15 s before its crash"
	neverShort  = "usage: a bill that succeeds during the faults has every call of over a minute before"
	neverFalls  = "usage: no bill shows less than an earlier one, at any keeper"
	addsUp      = "usage: hours add up to their day, and days to their month"
)

// A call must show within usageDelay. A gate's crash may lose its last usageLoss, and nothing that befalls a keeper may lose any.
const usageDelay, usageLoss = time.Minute, 15 * time.Second

// Each gate's calls of each 4 s have a tenant of their own. A report that is counted twice then cannot hide behind one that is lost.
const billedTurn, billedTurns = 4 * time.Second, 64

func (t *traffic) billedTenant(gate int, turn time.Duration) string {
	return t.name(fmt.Sprintf("billed-%d-%d", gate, turn%billedTurns))
}

func (t *traffic) seedBilled() {
	changes := []change{putPlan(t.name("billed"), limit{Name: "none", Limit: 0, Seconds: 60, Method: "POST"})}
	for gate := range t.gates {
		for turn := range time.Duration(billedTurns) {
			id := t.billedTenant(gate, turn)
			changes = append(append(changes, newTenant(id, t.name("billed"))...),
				change{PutRule: &entity{Tenant: id, ID: "a", Cedar: `forbid (principal, action == Action::"DELETE", resource);`}})
		}
	}
	t.applyInParts(changes)
	sleep(t.ctx, revocationBound) // so that no gate says key_unknown, which counts for nobody
}

// callBilled sends a call that is allowed, denied, limited or not counted, by any of the three protocols.
func (t *traffic) callBilled() {
	i := rand.N(len(t.gates))
	q := plain(t.billedTenant(i, now()/billedTurn))
	if q.Method = pick("GET", "GET", "POST", "DELETE"); oneIn(10) {
		q.MinVersion = 1 << 62
	}
	t.note(func(r *record) { r.Billed[q.Key]++ })
	pick(t.check, t.authorize, func(gate node, q question) { t.batch(gate, 0, []question{q}) })(t.gates[i], q)
}

// A bill is what one keeper says of the billed tenants, by one length of period.
type bill struct {
	Keeper, Period string
	Rows           map[string]counts // by tenant and start
}

// counts holds allowed, denied and limited calls.
type counts [3]int

var countedAs = map[int]int{200: 0, 401: 1, 403: 1, 429: 2}

var periods = map[string]func(instant) time.Time{
	"HOUR":  func(at instant) time.Time { return time.Unix(0, int64(at)).Truncate(time.Hour) },
	"DAY":   func(at instant) time.Time { return time.Unix(0, int64(at)).Truncate(24 * time.Hour) },
	"MONTH": monthOf,
}

func rowName(tenant string, start time.Time) string {
	return tenant + " " + start.UTC().Format(time.RFC3339)
}

// readBills waits for the minute within which a call must show, and then asks every keeper.
func (t *traffic) readBills() {
	var last instant
	for _, c := range t.rec.Calls {
		if t.rec.Billed[c.Key] > 0 {
			last = max(last, c.Got)
		}
	}
	sleep(t.ctx, last+usageDelay-now())
	inParallel(t.keepers, func(keeper node) {
		for period := range periods {
			b, ok := t.readBill(keeper, period, t.name("billed-"))
			t.expect("a keeper that is current gives usage", ok, true)
			t.note(func(r *record) { r.Bills = append(r.Bills, b) })
		}
	})
}

// An interimBill is one that succeeded while there were calls and faults. It has each tenant's total.
type interimBill struct {
	exchange
	Totals map[string]counts
}

func (t *traffic) readInterimBill() {
	keeper, sent := pick(t.keepers...), now()
	if b, ok := t.readBill(keeper, pick("HOUR", "DAY", "MONTH"), t.name("billed-")); ok {
		read := interimBill{exchange{Node: keeper.Name, Sent: sent, Got: now(), Status: 200}, b.totals()}
		t.note(func(r *record) { r.Interim = append(r.Interim, read) })
	}
}

func (b bill) totals() map[string]counts {
	totals := map[string]counts{}
	for row, c := range b.Rows {
		tenant, _, _ := strings.Cut(row, " ")
		totals[tenant] = totals[tenant].plus(c)
	}
	return totals
}

func (c counts) plus(o counts) counts { return counts{c[0] + o[0], c[1] + o[1], c[2] + o[2]} }
func (c counts) covers(o counts) bool { return c[0] >= o[0] && c[1] >= o[1] && c[2] >= o[2] }

// shortOf returns the tenants for which some totals are less than others.
func shortOf(got, least map[string]counts) (short []string) {
	for tenant, want := range least {
		if !got[tenant].covers(want) {
			short = append(short, fmt.Sprint(tenant, " has ", got[tenant], " of ", want))
		}
	}
	return short
}

// interimBills holds each to the calls before it, and to the bills before it. The last bills, which may have no call twice, bound them from above.
func (j court) interimBills() {
	owed := slices.DeleteFunc(slices.Clone(j.Calls), func(c *call) bool {
		return j.Billed[c.Key] == 0 || !c.decided() || c.reason() == "key_unknown" || j.mayBeLost(c)
	})
	for _, b := range j.Interim {
		least := map[string]counts{}
		for _, c := range owed {
			if c.Got+usageDelay < b.Sent {
				var one counts
				one[countedAs[c.Status]] = 1
				least[c.Key] = least[c.Key].plus(one)
			}
		}
		if short := shortOf(b.Totals, least); len(least) > 0 {
			j.hold(neverShort, len(short) == 0, b.exchange, short)
		}
		shown := map[string]counts{}
		for _, earlier := range j.Interim {
			for tenant, c := range earlier.Totals {
				if had := shown[tenant]; earlier.Got < b.Sent {
					shown[tenant] = counts{max(had[0], c[0]), max(had[1], c[1]), max(had[2], c[2])}
				}
			}
		}
		short := shortOf(b.Totals, shown)
		for _, last := range j.Bills {
			short = append(short, shortOf(last.totals(), b.Totals)...)
		}
		j.hold(neverFalls, len(short) == 0, b.exchange, short)
	}
}

// billsAddUp compares each keeper's last bills by different periods.
func (j court) billsAddUp() {
	for _, fine := range j.Bills {
		for _, coarse := range j.Bills {
			if fine.Keeper != coarse.Keeper || coarse.Period != map[string]string{"HOUR": "DAY", "DAY": "MONTH"}[fine.Period] {
				continue
			}
			sums := map[string]counts{}
			for row, c := range fine.Rows {
				tenant, start, _ := strings.Cut(row, " ")
				at, _ := time.Parse(time.RFC3339, start)
				row = rowName(tenant, periods[coarse.Period](instant(at.UnixNano())))
				sums[row] = sums[row].plus(c)
			}
			j.hold(addsUp, maps.Equal(sums, coarse.Rows), fine.Keeper, fine.Period, coarse.Period)
		}
	}
}

// readBill returns the rows of the tenants whose names have a prefix.
func (c *client) readBill(keeper node, period, prefix string) (b bill, ok bool) {
	b = bill{keeper.Name, period, map[string]counts{}}
	for token := ""; ; {
		var page struct {
			NextPageToken string
			Usage         []struct {
				Tenant                   string
				Start                    time.Time
				Allowed, Denied, Limited int `json:",string"`
			}
		}
		if c.admin(keeper, "ListUsage", map[string]string{"period": "USAGE_PERIOD_" + period, "pageToken": token}, &page).Status != 200 {
			return b, false
		}
		for _, u := range page.Usage {
			if row := rowName(u.Tenant, u.Start); strings.HasPrefix(u.Tenant, prefix) {
				had := b.Rows[row] // a row that came twice would be billed twice
				b.Rows[row] = counts{had[0] + u.Allowed, had[1] + u.Denied, had[2] + u.Limited}
			}
		}
		if token = page.NextPageToken; token == "" {
			return b, true
		}
	}
}

// mayBeLost reports whether a call's own gate crashed within usageLoss of the call, not counting a pause that lasted until then.
func (j court) mayBeLost(c *call) bool {
	var paused instant
	for _, f := range j.Faults {
		if !slices.Contains([]string{"all", "leader-region", regionOf(c.Node), c.Node}, f.Args[1]) {
			continue
		}
		switch f.Args[0] {
		case "pause":
			paused = cmp.Or(paused, f.Began)
		case "resume":
			paused = 0
		case "kill":
			if c.Sent <= f.Done && cmp.Or(paused, f.Began) <= c.Got+usageLoss {
				return true
			}
			paused = 0
		}
	}
	return j.CrashesFrom != 0 && c.Got+usageLoss >= j.CrashesFrom
}

func (j court) usage() {
	calls := slices.DeleteFunc(slices.Clone(j.Calls), func(c *call) bool { return j.Billed[c.Key] == 0 || c.Status == 0 })
	unanswered, slack := maps.Clone(j.Billed), newModel(j.record).slack
	for _, c := range calls {
		unanswered[c.Key]--
	}
	for i, b := range j.Bills {
		least, most := map[string]counts{}, map[string]counts{}
		add := func(to map[string]counts, row string, c *call) {
			n := to[row]
			n[countedAs[c.Status]]++
			to[row] = n
		}
		for _, c := range calls {
			if !c.decided() || c.reason() == "key_unknown" {
				continue
			}
			first, last := rowName(c.Key, periods[b.Period](c.Sent-slack)), rowName(c.Key, periods[b.Period](c.Got+slack))
			if add(most, first, c); first != last {
				add(most, last, c)
			} else if !j.mayBeLost(c) {
				add(least, first, c)
			}
		}
		for row, got := range b.Rows {
			tenant, _, _ := strings.Cut(row, " ")
			excess := 0
			for kind := range got {
				excess += max(got[kind]-most[row][kind], 0)
			}
			j.hold(neverTwice, excess <= unanswered[tenant], b.Keeper, b.Period, row, got, most[row], unanswered[tenant])
		}
		for row, owed := range least {
			got := b.Rows[row]
			j.hold(nothingLost, got[0] >= owed[0] && got[1] >= owed[1] && got[2] >= owed[2], b.Keeper, b.Period, row, got, owed)
		}
		first := j.Bills[slices.IndexFunc(j.Bills, func(o bill) bool { return o.Period == b.Period })]
		j.hold("usage: every keeper gives the same bill", maps.Equal(b.Rows, first.Rows), i, b.Keeper, first.Keeper, b.Period)
	}
}

// receipts keeps from gates the receipts of reports that keepers have counted. Keepers stop and then crash
// while reports are in doubt, and come back with their own disks, old ones and empty ones. No gate crashes, so no call may be lost.
func receipts(s *stage) {
	s.splice()
	s.configure("log_retain_bytes: 65536")
	for _, verb := range []string{"stop", "cut", "pause", "stop"} {
		a, b, c, _, _ := s.cast()
		s.loseReceipts(6)
		if verb != "cut" { // which takes a region
			a = voter(a)
		}
		s.do(verb, a, b)
		s.losingReceipts.Store(false)
		s.do("stop", c+"/gate-0")
		s.wait(3)
		s.repair()
	}
	s.do("save", "all")
	s.wait(45)
	for _, verb := range []string{"kill", "restore", "wipe"} {
		_, b, c, _, _ := s.cast()
		s.loseReceipts(8)
		s.do(verb, voter(b), voter(c))
		s.losingReceipts.Store(false)
		s.wait(2)
		s.repair()
	}
	s.expect("lost receipts were put to the test", s.lostReceipts.Load() >= 20, true)
}

func (s *stage) loseReceipts(seconds float64) {
	s.losingReceipts.Store(true)
	s.wait(seconds)
}

// A receiptLoser is a caller's connection to a relay. If its TLS greeting names the lane of usage, it can break
// just as the keeper answers a report. It tells that by turns: the gate's first two are the handshake.
type receiptLoser struct {
	net.Conn
	stage *stage

	mu             sync.Mutex
	usage, talking bool
	turns          int
}

func (c *receiptLoser) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.usage = c.usage || c.turns == 0 && bytes.Contains(b[:n], []byte("/usage")); !c.talking {
		c.talking, c.turns = true, c.turns+1
	}
	return n, err
}

func (c *receiptLoser) Write(b []byte) (int, error) {
	c.mu.Lock()
	lose := c.usage && c.talking && c.stage.losingReceipts.Load() && (c.turns > 3 || c.turns == 3 && oneIn(3))
	c.talking = false
	c.mu.Unlock()
	if lose {
		c.stage.lostReceipts.Add(1)
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}
