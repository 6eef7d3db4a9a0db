package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/lab/port"
)

// The profile accounts aims at the banks. Each tenant is new, has one shape of limit, and meets one kind of edit under calls that
// would spend that limit twice. It then takes what is left. So its books (books.go) are short, and few faults can excuse a loss.

const (
	accountLife = 18 * time.Second
	spentIn     = 10 * time.Second // what its calls take to spend a long window
)

var (
	accountShapes = []definition{
		{Limit: 30, WindowSeconds: 1}, {Limit: 100, WindowSeconds: 5}, {Limit: 150, WindowSeconds: 15}, {Limit: 200, WindowSeconds: 60},
		{Limit: 200, WindowSeconds: 600}, {Limit: 100, WindowSeconds: 86400}, {Limit: 1500, WindowSeconds: 86400, Cost: 5},
		{Limit: 300, CalendarMonth: true}, {Limit: 2000, CalendarMonth: true}, {Limit: 300, CalendarMonth: true, WaitMs: 500},
		{Limit: 15, WindowSeconds: 1, Burst: 60}, {Limit: 60, WindowSeconds: 60, Burst: 200},
		{Limit: 20, WindowSeconds: 15, Per: "key"}, {Limit: 40, WindowSeconds: 86400, Per: "key"}, {Limit: 30, WindowSeconds: 60, Burst: 30, Per: "key"},
		{Limit: 100, CalendarMonth: true, Per: "key", Scope: "global"}, {Limit: 60, WindowSeconds: 15, Per: "key", Scope: "global"},
		{Limit: 60, WindowSeconds: 60, Burst: 60, Per: "key", Scope: "global"},
	}
	accountEdits = []string{"none", "none", "raise", "lower", "swing", "move", "enforce"}
)

func playAccounts(c *cluster) {
	c.playAmidBankFaults(accountLife, func(ctx context.Context, p *player, lines []*line, n uint64) {
		h := &history{author: &author{Rand: rand.New(rand.NewPCG(*seed, n)), tenant: fmt.Sprint("account-", n)}, p: p, lines: lines}
		h.playAccount(ctx, accountShapes[n%uint64(len(accountShapes))])
	}, func(*player) {})
}

// playAmidBankFaults plays one tenant after another in each lane, under the faults of -amid. It calls afterwards once all are mended.
func (c *cluster) playAmidBankFaults(life time.Duration, tenant func(context.Context, *player, []*line, uint64), afterwards func(*player)) {
	var kinds []string
	for name := range strings.SplitSeq(*amid, ",") {
		if bankFaults[name] == nil {
			kinds = append(kinds, name) // one kind of fault
		}
		kinds = append(kinds, bankFaults[name]...)
	}
	ctx, end := context.WithCancel(context.Background())
	defer end()
	if strings.Contains(strings.Join(kinds, " "), "sever") {
		c.spliceGates(func() string {
			p, err := port.Reserve("")
			must(err)
			context.AfterFunc(ctx, p.Release)
			return p.Address()
		})
	}
	c.awaitPosts()
	p := &player{cluster: c}
	var lines []*line
	for _, g := range c.gates {
		l := dial(g)
		defer l.close()
		lines, l.proxies[byProxy] = append(lines, l), proxyAddress(g)
	}
	beginning, stop := context.WithTimeout(ctx, *length)
	defer stop()
	go c.watchPosts(ctx)
	go watchStalls(ctx)
	var all sync.WaitGroup
	var begun atomic.Uint64
	for range *lanes {
		all.Go(func() {
			for sleep(beginning, ms(0, int(life.Milliseconds()))); beginning.Err() == nil; {
				tenant(ctx, p, lines, begun.Add(1))
			}
		})
	}
	c.harmBanks(beginning, kinds)
	all.Wait()
	c.settle()
	afterwards(p)
}

// watchStalls records when the recorder itself was held up, as evidence that the machine was.
func watchStalls(ctx context.Context) {
	for began := now(); sleep(ctx, 10*time.Millisecond); began = now() {
		if now()-began > 100e3 {
			record(&Event{Kind: "stall", Sent: began, Got: now()})
		}
	}
}

func (h *history) playAccount(ctx context.Context, limit definition) {
	limit.Name = "api"
	edit := among(h.Rand, accountEdits...)
	limit.Shadow = edit == "enforce"
	lines, tenant := h.lines, object{"id": h.tenant, "allowByDefault": true}
	if region := regionOf(among(h.Rand, lines...).Name); h.chance(0.4) {
		if lines = linesOf(region, lines); h.chance(0.4) {
			tenant["home"] = region
		}
	}
	var beside []definition // a roomy limit that each call must also pay
	if h.chance(0.3) {
		beside = append(beside, among(h.Rand, definition{Name: "extra", Limit: 1000, WindowSeconds: 1, Burst: 3000}, definition{Name: "extra", Limit: 1e6, CalendarMonth: true}))
	}
	put := func(limit definition, more ...object) {
		plan, onPlan := h.tenant+"-plan", maps.Clone(tenant)
		if edit == "move" {
			plan += fmt.Sprint(len(h.saved))
		}
		onPlan["plan"] = plan
		limits, saved := []object{limit.request()}, len(h.saved)
		for _, other := range beside {
			limits = append(limits, other.request())
		}
		h.submit("Apply", object{"changes": append([]object{{"putPlan": object{"id": plan, "limits": limits}}, {"putTenant": onPlan}}, more...)})
		expect("D4 a valid edit of a limit is saved", len(h.saved) > saved, &Event{Key: h.tenant, Text: asJSON(limit)})
	}
	put(limit, putKey(h.keyNumber(0)))

	calling, stop := context.WithTimeout(ctx, accountLife)
	defer stop()
	send := func(l *line) *Event {
		e := &Event{Kind: "history-call", Key: h.keyNumber(0), Path: "/a/b", Who: either(byHTTP, byStream, byStream), Values: plainFacts}
		return l.ask(e, e.Key, callTimeout)
	}
	var calls sync.WaitGroup
	gap := limit.gapOfCalls(len(lines) == len(h.lines))
	calls.Go(func() { every(calling, gap, func() { send(pick(lines)) }) })
	for edit != "none" && sleep(calling, time.Duration(500+h.IntN(9000))*time.Millisecond) {
		percent := map[string]int64{"raise": 130, "lower": 70, "enforce": 100}[edit]
		if percent == 0 {
			percent = 40 + h.Int64N(120)
		}
		h.readQuota()
		limit.Limit, limit.Burst, limit.Shadow = max(1, limit.Limit*percent/100), (limit.Burst*percent+99)/100, false
		put(limit)
	}
	calls.Wait()
	if limit.lasts() && len(h.saved) > 0 {
		h.drainAnywhere(send, limit)
		h.readQuota()
	}
}

func (t definition) request() object {
	limit := object{"name": t.Name, "limit": t.Limit, "windowSeconds": t.WindowSeconds, "calendarMonth": t.CalendarMonth, "burst": t.Burst, "cost": t.Cost, "waitMs": t.WaitMs, "shadow": t.Shadow}
	if t.Per != "" {
		limit["per"], limit["scope"] = t.Per, cmp.Or(t.Scope, "region")
	}
	return limit
}

var plainFacts = map[string]string{"method": "POST", "host": "x.example", "ip": "203.0.113.7"}

func linesOf(region string, all []*line) (lines []*line) {
	for _, l := range all {
		if regionOf(l.Name) == region {
			lines = append(lines, l)
		}
	}
	return lines
}

// gapOfCalls is the mean time between calls that go well past a limit.
func (t definition) gapOfCalls(inAllRegions bool) time.Duration {
	span := min(spentIn, time.Duration(t.count().length)*time.Second*2/3)
	calls := float64(t.Limit) / float64(max(1, t.Cost)) / span.Seconds()
	if t.Burst > 0 {
		calls = float64(t.Limit)/float64(t.WindowSeconds) + float64(t.Burst)/spentIn.Seconds()
	}
	if t.Per != "" && !t.isGlobal() && inAllRegions {
		calls *= 5
	}
	return time.Duration(float64(time.Second) / calls)
}

// drainAnywhere retries until it is told limit_reached, at another gate if one decides nothing. It then asks every gate whether that was true.
func (h *history) drainAnywhere(send func(*line) *Event, limit definition) {
	l, began := pick(h.lines), now()
	for lastAllow := began; now() < began+longestDrain.Microseconds(); {
		e := send(l)
		over := e.Reason == "limit_reached" && e.Version >= h.saved[len(h.saved)-1]
		if over || e.Sent > lastAllow+drainPatience.Microseconds() {
			e := *e
			e.Kind, e.Failed, e.Text, e.Expires = "account-drained", !over, asJSON(limit), lastAllow
			record(&e)
			break
		}
		if e.Status == 200 {
			lastAllow = e.Got
			continue
		}
		if time.Sleep(200 * time.Millisecond); !decided(e) {
			l = pick(h.lines)
		}
	}
	var all sync.WaitGroup
	defer all.Wait()
	for _, l := range h.lines {
		all.Go(func() { send(l) })
	}
}

// readQuota records what `tollgate quota` says of a window: its Cost is spent, and its Left forfeited.
func (h *history) readQuota() {
	var got struct {
		Windows []struct {
			Name, Per                             string
			Start, Limit, Spent, Forfeited, Burst int64 `json:",string"`
		}
	}
	e := &Event{Kind: "account-quota", Key: h.tenant}
	h.p.admin(e, pick(h.p.keepers), h.p.Token, "Quota", object{"tenant": h.tenant}, &got, 3*time.Second)
	for _, w := range got.Windows {
		if w.Name == "api" && w.Per == "" && w.Burst == 0 {
			e.Window, e.Limit, e.Cost, e.Left = w.Start, w.Limit, w.Spent, w.Forfeited
			record(e)
		}
	}
}
