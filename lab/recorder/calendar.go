package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// midnight has a run cross the end of a month, which it otherwise would not. That gain was not measured. It is off
// because it needs a build whose clock can be stepped. Set it to check months, days and bills at their edges, as runs in
// journal/audits/audit-8.md did.
var midnight = flag.Duration("midnight", 0, "if set, all clocks are put forward so that the month ends about this long after the clients begin")

// drift tests the edges of windows with clocks nearly as wrong as is allowed. That gain was not measured. It is off
// because it needs a build whose clock can be stepped. Turn it on for a change that depends on clock_tolerance. See the
// runs that used it in journal/audits/audit-8.md.
var drift = flag.Bool("drift", false, "every node's clock is 22 ms ahead or behind, which is within the tolerance")

func (c *cluster) setClocksApart() {
	r := rand.New(rand.NewPCG(*seed, 9))
	for _, n := range slices.Concat(c.keepers, c.gates) {
		by := time.Duration(shift.Load()) + time.Duration(44*r.IntN(2)-22)*time.Millisecond
		c.fault("skew", n.Name+" "+by.String())
	}
}

// shift is how far every node's clock, and so the record's, is ahead of the machine's.
var shift atomic.Int64

func wall() time.Time { return time.Now().Add(time.Duration(shift.Load())).UTC() }

// month stands for a calendar month where the length of a window is expected.
const month = 30 * 86400

// windowAt returns the start and the length of the window that holds an instant, in microseconds.
func windowAt(length, t int64) (start, span int64) {
	if length != month {
		return t / (length * second) * length * second, length * second
	}
	at := time.UnixMicro(t).UTC()
	first := time.Date(at.Year(), at.Month(), 1, 0, 0, 0, 0, time.UTC)
	return first.UnixMicro(), first.AddDate(0, 1, 0).Sub(first).Microseconds()
}

// periods has the length of each period of a bill.
var periods = map[string]int64{"HOUR": 3600, "DAY": 86400, "MONTH": month}

// sleepUntil stops the cluster, and starts it with all clocks at a later time, which it confirms as the runbook says.
func (c *cluster) sleepUntil(later time.Time) {
	for _, nodes := range [][]node{c.gates, c.keepers} {
		var names []string
		for _, n := range nodes {
			names = append(names, n.Name)
		}
		c.fault("stop", names...)
	}
	by := time.Until(later).Round(time.Second)
	c.fault("skew", "all "+by.String())
	shift.Store(int64(by))
	c.fault("start", "all")
	e := &Event{Limit: 1}
	for i := 0; i < 10 && e.Limit != 0; i++ {
		time.Sleep(3 * time.Second)
		e = c.cli(program, "time", "confirm", wall().Format(time.RFC3339))
	}
	expect("D74 an operator can confirm the time after a long stop", e.Limit == 0, e)
	c.settle()
}

// approachMidnight leaves the cluster time to come up before the clients begin. Nothing until then is judged.
func (c *cluster) approachMidnight() {
	start, span := windowAt(month, now())
	begin := time.UnixMicro(start + span).Add(-*midnight)
	c.sleepUntil(begin.Add(-25 * time.Second))
	time.Sleep(begin.Sub(wall()))
	eventsMu.Lock()
	defer eventsMu.Unlock()
	events = where(events, func(e *Event) bool { return e.Kind != "fault" })
}

// playAges uses a cluster on a few days of two years, with long stops between them. It then waits until the keepers
// may delete what is old, gives two of them empty disks, and asks for all that must have been kept.
func playAges(c *cluster) {
	p := &player{cluster: c}
	p.apply(c.Token, nil, putTenant("doors"), putKey(sessionKey), putTenant("aged"))
	const day = 24 * time.Hour
	end := wall().Truncate(day).Add(420*day + 12*time.Hour)
	const wait = 33 * time.Minute // nothing is deleted for 30 minutes after a leap
	made, used, versions := map[string]int{}, map[string]string{}, map[*edit]uint64{}
	var sessions []*Event
	for _, age := range []time.Duration{410 * day, 399 * day, 70 * day, 29 * day, 47 * time.Hour, 23*time.Hour + 55*time.Minute, wait} {
		p.sleepUntil(end.Add(-age))
		key := fmt.Sprint("aged:", age)
		p.apply(c.Token, nil, putKey(key), object{"putLimit": object{"tenant": "aged", "name": "api", "limit": 1000, "calendarMonth": true}})
		if age < day {
			versions[p.saved[len(p.saved)-1]] = p.try(p.saved[len(p.saved)-1], "apply", pick(p.keepers), 8*time.Second).Version
		}
		time.Sleep(5 * time.Second)
		for range 50 {
			if e := check(&Event{Key: key}, pick(p.gates), "", 2*time.Second); e.Status == 200 {
				used[key] = wall().Format(time.DateOnly)
				for period, length := range periods {
					start, _ := windowAt(length, e.Sent)
					if kept := map[string]time.Duration{"HOUR": 2 * day, "DAY": 400 * day, "MONTH": 400 * day}[period]; end.Sub(time.UnixMicro(start)) < kept {
						made[fmt.Sprint(period, " ", start/second)]++
					}
				}
			}
		}
		expect("D17 a monthly limit allows calls after a long stop", used[key] != "", &Event{Key: key})
		if s, ok := startSession("aged", pick(p.gates), month); ok {
			sessions = append(sessions, &Event{Session: s.ID, Text: s.Token, Expires: s.Expires.UnixMicro()})
		}
	}
	time.Sleep(end.Sub(wall()))
	for _, k := range p.keepers[:2] {
		p.fault("wipe", k.Name)
		p.fault("start", k.Name)
		p.settle()
	}
	for _, k := range p.keepers {
		for ed, version := range versions {
			e := p.try(ed, "apply", k, 8*time.Second)
			expect("D5 an id gives its first answer for 24 hours", e.Status == 200 && e.Version == version, e)
		}
		billed := map[string]int{}
		for period := range periods {
			for start, n := range p.allowedIn(k, "aged", period) {
				billed[fmt.Sprint(period, " ", start)] = n
			}
		}
		for cell, n := range made {
			expect("D55 hours are kept for two days, and days for 400", billed[cell] == n, &Event{Node: k.Name, ID: cell, Text: fmt.Sprint(billed[cell], " were billed of ", n)})
		}
		fmt.Println(k.Name, "bills", billed)
		for key, want := range used {
			var got struct{ Key struct{ LastUsed string } }
			e := &Event{Key: key}
			p.admin(e, k, p.Token, "GetKey", object{"id": keyID(key)}, &got, 8*time.Second)
			e.Text = got.Key.LastUsed + " in place of " + want
			expect("D56 a key's last day of use is kept for over a year", strings.HasPrefix(got.Key.LastUsed, want), e)
		}
	}
	for _, s := range sessions {
		for _, g := range p.gates {
			e := check(&Event{Key: sessionKey, Session: s.Session}, g, s.Text, 2*time.Second)
			expect("B6 D34 a session of 30 days lasts through long stops until it expires", e.Reason == map[bool]string{true: "session_invalid"}[e.Sent > s.Expires] && decided(e), e)
		}
	}
}

// allowedIn gives a tenant's allowed calls by the start of each period, or nil if the bill is refused.
func (p *player) allowedIn(k node, tenant, period string) map[int64]int {
	rows := map[int64]int{}
	for request := (object{"tenant": tenant, "period": "USAGE_PERIOD_" + period}); request["pageToken"] != ""; {
		var got struct {
			Usage []struct {
				Start   time.Time
				Allowed string
			}
			NextPageToken string
		}
		if !p.admin(new(Event), k, p.Token, "ListUsage", request, &got, 8*time.Second) {
			return nil
		}
		for _, row := range got.Usage {
			n, _ := strconv.Atoi(row.Allowed)
			rows[row.Start.Unix()] += n
		}
		request["pageToken"] = got.NextPageToken
	}
	return rows
}
