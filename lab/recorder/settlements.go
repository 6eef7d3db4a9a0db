package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/client"
)

// The profile settlements has the faults of the profile accounts. Each tenant is new, and has limits that settle. Its tickets are settled
// soon, late or never, and often at several gates, or else by the gate's proxy. Once the faults are over, old tickets are sent again,
// what is left is spent, and the bill is read. settledbooks.go judges the record.

const (
	estimate     = 10
	settlerLife  = 16 * time.Second
	settlersGap  = 70 * time.Millisecond // between its calls
	debtsPaidIn  = 17 * time.Second      // a bank asks for a debt at least every 15 s
	billShowsIn  = 30 * time.Second
	failedStatus = 500
)

// A limit whose name begins with parentPrefix is put on the tenant's parent.
var settlingShapes = [][]definition{
	{{Name: "api", Limit: 800, WindowSeconds: 86400, CostFromAnswer: true}},
	{{Name: "api", Limit: 2500, CalendarMonth: true, CostFromAnswer: true, FreeOn: []string{"5xx"}}},
	{{Name: "api", Limit: 100, WindowSeconds: 86400, FreeOn: []string{"5xx"}}},
	{{Name: "api", Limit: 400, WindowSeconds: 15, CostFromAnswer: true}},
	{{Name: "api", Limit: 200, WindowSeconds: 5, CostFromAnswer: true}},
	{{Name: "api", Limit: 20, WindowSeconds: 1, Burst: 200, CostFromAnswer: true}},
	{{Name: "api", Limit: 700, Forever: true, CostFromAnswer: true, WaitMs: 400}},
	{{Name: "api", Limit: 1500, Forever: true, CostFromAnswer: true, FreeOn: []string{"5xx"}, Meter: "tokens"}},
	{{Name: "api", Limit: 300, WindowSeconds: 86400, CostFromAnswer: true, Per: "key", Scope: "region"}},
	{{Name: "api", Limit: 300, WindowSeconds: 60, Burst: 100, CostFromAnswer: true, Per: "key", Scope: "region"}},
	{{Name: "api", Limit: 900, CalendarMonth: true, CostFromAnswer: true, Per: "key", Scope: "global"}},
	{{Name: "api", Limit: 300, WindowSeconds: 15, CostFromAnswer: true, Per: "key", Scope: "global"}},
	{{Name: "api", Limit: 3, Open: true, Scope: "region"}},
	{{Name: "api", Limit: 2, Open: true, Per: "key", Scope: "region"}},
	{{Name: "api", Limit: 900, WindowSeconds: 86400, CostFromAnswer: true}, {Name: "parent:open", Limit: 3, Open: true, Scope: "region"}},
	{{Name: "api", Limit: 400, WindowSeconds: 86400, CostFromAnswer: true}, {Name: "parent:api", Limit: 900, Forever: true, CostFromAnswer: true}},
	{{Name: "open", Limit: 3, Open: true, Scope: "region"}, {Name: "parent:api", Limit: 900, CalendarMonth: true, CostFromAnswer: true, Per: "key", Scope: "global"}},
}

var settlersEdits = []string{"none", "none", "limit", "cost", "hold", "delete", "plain", "orphan"}

// A settler is one tenant of this profile, with its parent.
type settler struct {
	p       *player
	tenant  string
	all     []*line
	lines   []*line // that its calls go to
	exceeds bool    // some calls cost more than their estimates
	limits  []definition
	granted map[string]int64 // by balance

	mu      sync.Mutex
	settled []ticket // those that have had their 204
}

// A ticket has the call that got it.
type ticket struct {
	text string
	call *Event
}

var ticketsGiven atomic.Uint64

func playSettlements(c *cluster) {
	var mu sync.Mutex
	var all []*settler
	c.playAmidBankFaults(settlerLife, func(ctx context.Context, p *player, lines []*line, n uint64) {
		s := &settler{p: p, tenant: fmt.Sprint("settler-", n), all: lines, lines: lines, granted: map[string]int64{}}
		s.play(ctx, rand.New(rand.NewPCG(*seed, n)), slices.Clone(settlingShapes[n%uint64(len(settlingShapes))]))
		mu.Lock()
		defer mu.Unlock()
		all = append(all, s)
	}, func(p *player) {
		inTurns(all, (*settler).repeatOldTickets)
		time.Sleep(debtsPaidIn)
		inTurns(all, (*settler).drain)
		time.Sleep(billShowsIn)
		p.readSettledBills()
	})
}

func inTurns(all []*settler, do func(*settler)) {
	var wg sync.WaitGroup
	turns := make(chan struct{}, 2**lanes)
	for _, s := range all {
		turns <- struct{}{}
		wg.Go(func() { do(s); <-turns })
	}
	wg.Wait()
}

func (s *settler) play(ctx context.Context, r *rand.Rand, limits []definition) {
	if s.exceeds = r.IntN(4) == 0; r.IntN(2) == 0 {
		s.lines = linesOf(regionOf(among(r, s.all...).Name), s.all)
	}
	hold := among[int64](r, 2, 5, 5, 12)
	for i := range limits {
		if limits[i].HoldSeconds = hold; limits[i].CostFromAnswer {
			limits[i].Cost = estimate
		}
	}
	s.put(limits, true)
	calling, stop := context.WithTimeout(ctx, settlerLife)
	defer stop()
	var calls sync.WaitGroup
	call := func() { s.end(s.call(pick(s.lines), s.tenant), hold) }
	if r.IntN(3) == 0 {
		call = func() { s.callThroughProxy(pick(s.lines)) }
	}
	calls.Go(func() { every(calling, settlersGap, call) })
	for edit, n := among(r, settlersEdits...), 0; edit != "none" && sleep(calling, time.Duration(500+r.IntN(6000))*time.Millisecond); n++ {
		edited, isUndone := slices.Clone(limits), n%2 == 1
		for i := range edited {
			editSettling(r, &edited[i], edit, isUndone)
		}
		if edit == "limit" {
			limits = edited
		} else if edit == "delete" && !isUndone {
			edited = edited[1:]
		}
		s.put(edited, edit != "orphan" || isUndone)
	}
	s.put(limits, true)
	calls.Wait()
}

func editSettling(r *rand.Rand, t *definition, edit string, isUndone bool) {
	switch {
	case edit == "limit" && t.Forever:
		t.Limit += among[int64](r, 0, 150) // with none, the last grant is repeated
	case edit == "limit":
		percent := 60 + r.Int64N(90)
		t.Limit, t.Burst = max(1, t.Limit*percent/100), (t.Burst*percent+99)/100
	case edit == "cost" && t.CostFromAnswer:
		t.Cost = among[int64](r, 4, estimate, 2*estimate)
	case edit == "hold":
		t.HoldSeconds = among[int64](r, 1, 4, 12)
	case edit == "plain" && !t.Open && t.Meter == "" && !isUndone:
		t.CostFromAnswer, t.FreeOn, t.HoldSeconds = false, nil, 0
	}
}

// put makes some limits the only ones, and records those that the tenant's calls then pay.
func (s *settler) put(limits []definition, hasParent bool) {
	parent := s.tenant + "-parent"
	changes := []object{
		{"putTenant": object{"id": parent, "allowByDefault": true}}, putKey(parent + ":key"),
		{"putTenant": object{"id": s.tenant, "allowByDefault": true, "parent": map[bool]string{true: parent}[hasParent]}}, putKey(s.tenant + ":key"),
	}
	for _, t := range s.limits {
		if owner, name := ownerOf(s.tenant, t); !slices.ContainsFunc(limits, func(kept definition) bool { return kept.Name == t.Name }) {
			changes = append(changes, object{"deleteLimit": object{"tenant": owner, "name": name}})
		}
	}
	var grants []object
	for _, t := range limits {
		owner, name := ownerOf(s.tenant, t)
		limit := t.request()
		maps.Copy(limit, object{"tenant": owner, "name": name, "scope": t.Scope, "meter": t.Meter, "forever": t.Forever, "open": t.Open,
			"costFromAnswer": t.CostFromAnswer, "freeOn": t.FreeOn, "holdSeconds": t.HoldSeconds})
		if changes = append(changes, object{"putLimit": limit}); t.Forever {
			id := fmt.Sprint(t.Name, "-up-to-", t.Limit)
			if s.granted[id] == 0 {
				s.granted[id], s.granted[t.Name] = t.Limit-s.granted[t.Name], t.Limit
			}
			limit["limit"], grants = 0, append(grants, object{"grantUnits": object{"tenant": owner, "limit": name, "units": s.granted[id], "id": keyID(id)}})
		}
	}
	e, began := &Event{Kind: "settler-edit", Key: s.tenant, Limits: limits}, now()
	if s.limits = limits; !hasParent {
		e.Limits = slices.DeleteFunc(slices.Clone(limits), definition.isParents)
	}
	s.p.insist(e, "Apply", object{"id": fmt.Sprint("s", s.p.ids.Add(1)), "changes": append(changes, grants...)}, nil)
	expect("D4 a valid edit of a limit is saved", e.Status == 200, e)
	e.Sent = began
	record(e)
}

func (s *settler) call(l *line, tenant string) ticket {
	e := &Event{Kind: "settler-call", Key: tenant + ":key", Path: "/", Who: either(byHTTP, byStream), Values: plainFacts, Echo: fmt.Sprint(ticketsGiven.Add(1))}
	return ticket{l.ask(e, e.Key, callTimeout).ticket, e}
}

// end lets a call run, and settles it as a careless backend would.
func (s *settler) end(t ticket, hold int64) {
	if t.text == "" || rand.IntN(12) == 0 {
		return
	}
	time.Sleep(either(0, ms(0, 50), ms(0, 400), ms(0, 400), ms(0, 1500), ms(0, 1500), ms(0, int(hold)*1400)))
	status, cost := s.drawOutcome()
	if rand.IntN(20) == 0 {
		s.misdeliver(t)
	}
	var all sync.WaitGroup
	for range either(0, 0, 0, 1, 2) {
		all.Go(func() { s.settle(t, status, cost) })
	}
	isSettled := s.insist(t, status, cost)
	if all.Wait(); !isSettled {
		return
	}
	s.mu.Lock()
	s.settled = append(s.settled, t)
	s.mu.Unlock()
	if rand.IntN(3) == 0 {
		time.Sleep(ms(0, 4000))
		s.settle(t, failedStatus, 0)
	}
}

func (s *settler) drawOutcome() (status int, cost int64) {
	if cost = either(0, 1, 2, rand.Int64N(5)); s.exceeds && rand.IntN(4) == 0 { // no estimate is below 4
		cost = rand.Int64N(3 * estimate)
	}
	return either(200, 200, 200, failedStatus), cost
}

// misdeliver sends a ticket that is damaged, and then a whole one to another region. Their cost would show if either counted.
func (s *settler) misdeliver(t ticket) {
	send := func(l *line, text string) *Event {
		e := &Event{Node: l.Name, Key: t.call.Key}
		exchange(e, "POST", l.HTTP+"/v1/settle", map[string]string{"Tollgate-Ticket": text, "Tollgate-Cost": "1000, tokens=1000"}, nil, 3*time.Second)
		return e
	}
	damaged, at := []byte(t.text), rand.IntN(len(t.text)-1) // the last letter may have bits to spare
	damaged[at] = map[bool]byte{false: 'A', true: 'B'}[damaged[at] == 'A']
	if e := send(pick(linesOf(regionOf(t.call.Node), s.all)), string(damaged)); decided(e) {
		expect("a damaged ticket gets 400", e.Status == 400, e)
	}
	if l := pick(s.all); regionOf(l.Name) != regionOf(t.call.Node) {
		e := send(l, t.text)
		expect("a gate of another region says to retry a ticket", !decided(e), e)
	}
}

// insist reports whether the ticket has been settled.
func (s *settler) insist(t ticket, status int, cost int64) bool {
	var e *Event
	isFinal := persist(func() bool {
		if e = s.settle(t, status, cost); !decided(e) {
			time.Sleep(ms(0, 400))
		}
		return decided(e)
	})
	expect("a settlement that is retried in its region is decided within a minute", isFinal, e)
	return e.Status == 204
}

// settle makes one try, at any gate of the ticket's region. The event's Limit is the status that it gives.
func (s *settler) settle(t ticket, status int, cost int64) *Event {
	l := pick(linesOf(regionOf(t.call.Node), s.all))
	e := &Event{Kind: "settlement", Who: either(byHTTP, byStream), Node: l.Name, Key: t.call.Key, Echo: t.call.Echo, Limit: int64(status), Cost: cost}
	if e.Who == byHTTP {
		headers := map[string]string{"Tollgate-Ticket": t.text, "Tollgate-Status": fmt.Sprint(status), "Tollgate-Cost": fmt.Sprintf("%d, tokens=%d", cost, cost)}
		exchange(e, "POST", l.HTTP+"/v1/settle", headers, nil, 3*time.Second)
		return record(e)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 1500*time.Millisecond)
	defer cancel()
	e.Sent = now()
	err := l.stream.Settle(ctx, t.text, client.Outcome{Status: status, Cost: &cost, Meters: map[string]int64{"tokens": cost}})
	var refusal *client.Refusal
	if e.Got = now(); err == nil {
		e.Status = 204
	} else if errors.As(err, &refusal) {
		e.Status, e.Text = 410, refusal.Detail // the stream has one reason for this and 400
	}
	return record(e)
}

// repeatOldTickets sends some that are settled again, with a cost that would show.
func (s *settler) repeatOldTickets() {
	for range min(len(s.settled), 12) {
		s.settle(pick(s.settled), 200, 1000)
	}
}

// drain spends what is left of the long windows and the balances: the tenant's, and then its parent's. Each call costs its estimate.
func (s *settler) drain() {
	for _, tenant := range []string{s.tenant, s.tenant + "-parent"} {
		i := slices.IndexFunc(s.limits, func(t definition) bool { return t.isLong() && (tenant == s.tenant || t.isParents()) })
		if i < 0 {
			continue
		}
		l := pick(s.lines)
		for lastAllow := now(); ; {
			t := s.call(l, tenant)
			if t.call.Status == 200 {
				lastAllow = t.call.Got
				s.insist(t, 200, max(s.limits[i].Cost, 1))
			} else if isOver := t.call.Reason == "limit_reached"; isOver || t.call.Sent > lastAllow+drainPatience.Microseconds() {
				e := *t.call
				e.Kind, e.Failed, e.Text = "settler-drained", !isOver, asJSON(s.limits)
				record(&e)
				break
			} else {
				time.Sleep(300 * time.Millisecond)
			}
		}
	}
}

// readSettledBills records each tenant's allowed calls as Left, and in Bill its units by meter.
func (p *player) readSettledBills() {
	bills := map[string]*Event{}
	for token, more := "", true; more; more = token != "" {
		var page struct {
			NextPageToken string
			Usage         []struct {
				Tenant              string
				Allowed, Units      int64 `json:",string"`
				Meters, Overcharged map[string]string
			}
		}
		e := new(Event)
		p.insist(e, "ListUsage", object{"period": "USAGE_PERIOD_DAY", "allowPartial": true, "pageToken": token}, &page)
		expect("usage can be read after the faults", e.Status == 200, e)
		for _, u := range page.Usage {
			bill := cmp.Or(bills[u.Tenant], &Event{Kind: "settler-bill", Key: u.Tenant, Sent: e.Sent, Got: e.Got, Bill: map[string]int{}})
			bills[u.Tenant], bill.Left = bill, bill.Left+u.Allowed
			bill.Bill[""] += int(u.Units - number(u.Overcharged[""]))
			bill.Bill["tokens"] += int(number(u.Meters["tokens"]) - number(u.Overcharged["tokens"]))
		}
		token = page.NextPageToken
	}
	for _, bill := range bills {
		record(bill)
	}
}
