package main

import (
	"slices"
	"strconv"
	"time"
)

const monthRetry = "months: a spent month says to retry at its end"

// monthOf returns the start of the month that holds an instant.
func monthOf(at instant) time.Time {
	year, month, _ := time.Unix(0, int64(at)).UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

// describesMonth is describes for a month, whose length may be that of either side of an edge.
func describesMonth(c *call, l limit) bool {
	return slices.ContainsFunc([]instant{c.Sent - time.Second, c.Got + time.Second}, func(at instant) bool {
		start := monthOf(at)
		l.Month, l.Seconds = false, start.AddDate(0, 1, 0).Unix()-start.Unix()
		return describes(c, l)
	})
}

func (j court) months() {
	replay(j.record, func(m *model, c *call) {
		if c.reason() != "limit_reached" || monthOf(c.Sent-m.slack) != monthOf(c.Got+m.slack) {
			return
		}
		for _, l := range m.enforced(c) {
			if l.Month && describes(c, l) {
				wait, _ := strconv.Atoi(c.Header["Retry-After"])
				end := instant(monthOf(c.Sent).AddDate(0, 1, 0).UnixNano()) - time.Duration(wait)*time.Second
				j.hold(monthRetry, c.Sent-m.slack-time.Second <= end && end <= c.Got+m.slack, c)
			}
		}
	})
}

// leap puts every node's clock a minute before the end of a month, as the runbook would after a long outage.
func (s *stage) leap() {
	s.recover()
	s.run("tollgate-lab", "fault", "--dir", s.dir, "stop", "all")
	end := instant(monthOf(now()+11*24*time.Hour).AddDate(0, 1, 0).UnixNano())
	s.shift = (end - time.Minute - now()).Truncate(2 * time.Second) // which keeps the edges of short windows where the client has them
	s.run("tollgate-lab", "fault", "--dir", s.dir, "skew", "all", s.shift.String())
	s.run("tollgate-lab", "fault", "--dir", s.dir, "start", "all")
	for confirmed := false; !confirmed && !s.stopped && sleep(s.ctx, 300*time.Millisecond); {
		confirmed = s.admin(pick(s.keepers...), "ConfirmTime", map[string]any{"now": time.Now().Add(s.shift).UTC()}, nil).Status == 200
	}
	s.recover()
	s.note(func(r *record) { r.Calls = nil })
}

// month crosses the end of a month, of a day and of an hour with one region cut off, just after the leader has stopped.
// No node crashes, so a tenant must get all of each month, and usage must have every call on its own side.
func month(s *stage) {
	const units = 300
	q, own := plain("calendar"), monthly(units)
	own.Tenant = q.Key
	s.tenant(q.Key, change{PutLimit: &own})
	end := instant(monthOf(now()+s.shift).AddDate(0, 1, 0).UnixNano()) - s.shift
	s.drain(8, 4, []question{q})
	s.expect("the month's end was put to the test", end-now() > 8*time.Second && end-now() < time.Minute, true)
	s.wait(min(end-now()-8*time.Second, time.Minute).Seconds())
	a, b, _, _, _ := s.cast()
	s.do("stop", voter(a))
	s.wait(min(end-now()-time.Second, time.Minute).Seconds())
	s.do("cut", b)
	s.drain(5, 1, []question{q})
	s.repair()
	s.wait(5)
	s.drain(10, 4, []question{q})
	var allowed []int
	s.note(func(r *record) {
		allowed = make([]int, 2)
		for _, c := range r.Calls {
			if c.Key == q.Key && c.Status == 200 {
				allowed[map[bool]int{true: 1}[instant(windowsOf(c)[own.Name])*time.Second == end+s.shift]]++
			}
		}
	})
	s.expect("what a tenant gets of the old month and of the new", allowed, []int{units, units})
}

// shift moves every instant of a record to the cluster's clocks.
func (r *record) shift(by time.Duration) {
	move := func(x *exchange) { x.Sent, x.Got = x.Sent+by, x.Got+by }
	moveAll := func(tries []try) {
		for i := range tries {
			move(&tries[i].exchange)
		}
	}
	for _, c := range r.Calls {
		move(&c.exchange)
	}
	for _, e := range slices.Concat(r.Edits, r.Undos) {
		moveAll(e.Tries)
	}
	for _, s := range r.Sessions {
		move(&s.Start.exchange)
		moveAll(s.Ends)
	}
	for i := range r.Reads {
		move(&r.Reads[i].exchange)
	}
	for i := range r.Interim {
		move(&r.Interim[i].exchange)
	}
	for i := range r.Fences {
		r.Fences[i].At += by
	}
	for i, f := range r.Faults {
		r.Faults[i] = fault{f.Args, f.Began + by, f.Done + by}
	}
	for i, d := range r.Darks {
		r.Darks[i] = dark{d.Region, d.From + by, d.To + by}
	}
}
