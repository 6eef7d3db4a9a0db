package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/lab/port"
)

const (
	doors      = 4
	billSlice  = 5 * time.Second // each gate's calls of each slice have a tenant of their own
	sessionKey = "doors:sessions"
	steadyKey  = "doors:steady"
	scarce     = "/scarce" // a billed tenant may call this once a day
)

// An edit is one request to Apply, with the values that it gives to the registers of the checker's model.
type edit struct {
	id, token string
	changes   []object
	values    map[string]string
}

type player struct {
	*cluster
	retiring atomic.Bool            // the profile farewells has begun to retire regions
	hot      atomic.Pointer[string] // the key that is about to be revoked, or just was
	ids      atomic.Int64
	tries    sync.WaitGroup

	finished atomic.Bool // the upgrade, if there is one

	mu      sync.Mutex
	saved   []*edit
	secrets []string // of admin tokens
}

func (p *player) try(ed *edit, kind string, k node, timeout time.Duration) *Event {
	e := &Event{Kind: kind, ID: ed.id, Values: ed.values}
	p.admin(e, k, ed.token, "Apply", object{"id": ed.id, "changes": ed.changes}, nil, timeout)
	return record(e)
}

// apply sends an edit under one id until it is acknowledged. It often hangs up early, or asks two keepers at once.
func (p *player) apply(token string, values map[string]string, changes ...object) uint64 {
	ed := &edit{fmt.Sprint("e", p.ids.Add(1)), token, changes, values}
	for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(ms(0, 60)) {
		if rand.IntN(4) == 0 {
			p.tries.Go(func() { p.try(ed, "apply", pick(p.keepers), 20*time.Second) })
		}
		if e := p.try(ed, "apply", pick(p.keepers), pick([]time.Duration{ms(30, 300), 2 * time.Second, 2 * time.Second})); e.Status == 200 {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.saved = append(p.saved, ed)
			return e.Version
		}
	}
	record(&Event{Kind: "settle", Sent: now(), Got: now(), Text: "edit " + ed.id + " was never acknowledged"})
	return 0
}

func putTenant(id string) object {
	return object{"putTenant": object{"id": id, "allowByDefault": true}}
}
func putKey(key string) object {
	return object{"putKey": object{"id": keyID(key), "tenant": tenantOf(key)}}
}

// A limited tenant's name is lim-WINDOW-SIZE-PLACE-EDITS.
type limited struct {
	name, place, edits string
	window, size       int
}

func limitedTenants() (all []limited) {
	for _, window := range []int{60, 120, 300, 600, 1800, 3600} {
		for _, size := range []int{100, 1200} {
			for _, place := range []string{"home", "spread"} {
				for _, edits := range []string{"fixed", "raised", "both", "plans"} {
					if edits == "plans" && (place == "home" || window != 120 && window != 3600) {
						continue
					}
					all = append(all, limited{fmt.Sprintf("lim-%d-%d-%s-%s", window, size, place, edits), place, edits, window, size})
				}
			}
		}
	}
	// Many short windows open and close during the faults. A large limit has most of its units in the reserve.
	for _, l := range []limited{{"", "spread", "fixed", 15, 100}, {"", "home", "fixed", 20, 1100}, {"", "spread", "swings", 20, 200}, {"", "spread", "swings", 30, 1500},
		{"", "home", "swings", 900, 400}, {"", "spread", "swings", 900, 3000}, {"", "spread", "swings", 86400, 3000}, {"", "home", "swings", 86400, 300}, {"", "spread", "fixed", 86400, 5000},
		{"", "spread", "swings", month, 3000}, {"", "home", "fixed", month, 300}} {
		l.name = fmt.Sprintf("lim-%d-%d-%s-%s", l.window, l.size, l.place, l.edits)
		all = append(all, l)
	}
	return all
}

// put sets the limit: the tenant's own, or that of a new plan to which it moves.
func (l limited) put(n int) []object {
	if l.window == month {
		return []object{{"putLimit": object{"tenant": l.name, "name": "api", "limit": n, "calendarMonth": true}}}
	}
	if l.edits == "plans" {
		plan := fmt.Sprint(l.name, "-", n)
		return []object{{"putPlan": object{"id": plan, "limits": []object{{"name": "api", "limit": n, "windowSeconds": l.window}}}},
			{"putTenant": object{"id": l.name, "allowByDefault": true, "plan": plan}}}
	}
	return []object{{"putLimit": object{"tenant": l.name, "name": "api", "limit": n, "windowSeconds": l.window}}}
}

func billTenant(gate, slice int) string { return fmt.Sprintf("bill-%d-%d", gate, slice) }

func (p *player) createToken(role, tenant string) string {
	var made struct{ Secret string }
	for i := 0; !p.admin(new(Event), pick(p.keepers), p.Token, "CreateToken", object{"token": object{"name": fmt.Sprint(role[5:], tenant, p.ids.Add(1)), "role": role, "tenant": tenant}}, &made, 10*time.Second); i++ {
		if time.Sleep(time.Second); i == 60 {
			panic("no token could be created")
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.secrets = append(p.secrets, made.Secret)
	return made.Secret
}

func play(c *cluster) {
	p, started := &player{cluster: c}, wall()
	if *giantTenants > 0 {
		p.loadGiants()
	}
	values, changes := map[string]string{}, []object{putTenant("doors"), putTenant("planned")}
	addKey := func(key string) { values["key/"+key], changes = "live", append(changes, putKey(key)) }
	addKey(sessionKey)
	addKey(steadyKey)
	slices := int(*length/billSlice) + 1
	for i := range len(c.gates) * slices {
		t := billTenant(i%len(c.gates), i/len(c.gates))
		changes = append(changes, putTenant(t), object{"putRule": object{"tenant": t, "id": "shut", "cedar": `forbid (principal, action, resource) when { resource.path == "/shut" };`}},
			object{"putLimit": object{"tenant": t, "name": "scarce", "limit": 1, "windowSeconds": 86400, "pathPrefix": scarce}})
		addKey(t + ":k")
	}
	for _, l := range limitedTenants() {
		values["limit/"+l.name], changes = strconv.Itoa(l.size), append(append(changes, putTenant(l.name)), l.put(l.size)...)
		addKey(l.name + ":k")
	}
	for _, b := range buckets {
		changes = append(changes, putTenant(b.name()), b.put(b.burst))
		addKey(b.name() + ":k")
	}
	changes = append(changes, putTenant("bursts"), putKey("bursts:k"), putTenant("front"), putKey(frontKey),
		object{"putRule": object{"tenant": "front", "id": "front", "cedar": frontRule}}, object{"putRule": object{"tenant": "front", "id": "facts", "cedar": factsRule}})
	p.apply(c.Token, values, changes...)
	doorsToken, billToken, named := p.createToken("ROLE_TENANT", "doors"), p.createToken("ROLE_TENANT", billTenant(0, 0)), p.createToken("ROLE_ADMIN", "")
	p.hot.Store(new(steadyKey))
	time.Sleep(4 * time.Second)

	ctx, stop := context.WithCancel(context.Background())
	faults, stopFaults := context.WithTimeout(ctx, *length)
	defer stopFaults()
	bills, stopBills := context.WithCancel(context.Background())
	var all, billers sync.WaitGroup
	for d := range doors {
		all.Go(func() { p.toggleDoor(ctx, d, []string{c.Token, named, doorsToken}[d%3]) })
	}
	all.Go(func() { p.revokeKeys(ctx) })
	all.Go(func() { p.cyclePlans(ctx) })
	for _, act := range []func(context.Context){p.replay, p.operate, p.importKeys, p.portal, p.cycleTokens,
		p.rotate, p.burstSessions, p.watchLastUse, p.applyFiles, p.revokeUrgently, p.useProxies, p.overreach, p.intrude, p.spendCostly,
		p.useCedar, p.askWhy, p.pry, p.liftRevocations, p.askAhead, p.spendTwoLimits, p.changeTerms, p.sendUploads} {
		all.Go(func() { act(ctx) })
	}
	all.Go(func() { p.useFormat9(ctx) })
	for _, k := range c.keepers {
		all.Go(func() { every(ctx, 150*time.Millisecond, func() { p.read(k, pick([]string{c.Token, named})) }) })
		billers.Go(func() { // as a job that bills on the hour would
			if sleep(bills, started.Truncate(time.Hour).Add(time.Hour+time.Millisecond).Sub(wall())) {
				p.bill("ended-bill", k, "root", c.Token, "", "HOUR")
			}
		})
		billers.Go(func() {
			every(bills, 300*time.Millisecond, func() {
				switch period := pick([]string{"HOUR", "DAY", "MONTH"}); rand.IntN(4) {
				case 0:
					p.bill("bill", k, "tenant", billToken, billTenant(0, 0), period)
				case 1:
					p.bill("bill", k, "root", c.Token, billTenant(rand.IntN(len(c.gates)), 0), period)
				default:
					p.bill("bill", k, "root", c.Token, "", period)
					if start, _ := windowAt(periods[period], now()); start > started.UnixMicro() {
						p.bill("ended-bill", k, "root", c.Token, "", period)
					}
				}
			})
		})
	}
	began := time.Now()
	for i, g := range c.gates {
		all.Go(func() { p.probe(ctx, "sticky "+g.Name, []node{g}, false, false) })
		all.Go(func() { p.stay(ctx, g) })
		all.Go(func() { p.watchReadiness(ctx, g) })
		all.Go(func() {
			every(faults, 130*time.Millisecond, func() {
				check(&Event{Who: "bill", Path: pick([]string{"/", "/", "/", "/", "/shut", scarce}), Key: billTenant(i, min(slices-1, int(time.Since(began)/billSlice))) + ":k"}, g, "", 2*time.Second)
			})
		})
	}
	all.Go(func() { p.probe(ctx, "roaming", c.gates, true, false) })
	all.Go(func() { p.probe(ctx, "token", c.gates, true, true) })
	for i, r := range c.Regions {
		ring := append(append([]node{}, c.gates[i*len(r.Gates):]...), c.gates[:i*len(r.Gates)]...)
		all.Go(func() { p.probe(ctx, "local "+r.Name, r.Gates, true, false) })
		all.Go(func() { p.probe(ctx, "failover "+r.Name, ring, false, false) })
		all.Go(func() { p.goClient(ctx, "go "+r.Name, ring[:min(len(ring), 3*len(r.Gates))], len(r.Gates)) })
	}
	if *nodeFile != "" {
		all.Go(func() { p.nodeClients(ctx) })
	}
	all.Go(func() { every(ctx, 100*time.Millisecond, p.session) })
	for i, l := range limitedTenants() {
		all.Go(func() { p.spend(ctx, l, i) })
		all.Go(func() { p.editLimit(faults, l) })
	}

	for _, b := range buckets {
		all.Go(func() { p.useBucket(ctx, b) })
	}

	if *giantTenants > 0 {
		all.Go(func() { p.reshapeGiants(faults) })
	}

	p.harm(faults)
	time.Sleep(6 * time.Second)
	stop()
	all.Wait()
	record(&Event{Kind: "calm", Sent: now(), Got: now()})
	for i, l := range limitedTenants() {
		all.Go(func() { p.drain(l, c.gates[i%len(c.gates)]) })
	}
	for _, b := range buckets {
		all.Go(func() { p.emptyBucket(b) })
	}
	all.Go(func() { p.drain(limited{name: "double"}, c.gates[0]) })
	if *giantTenants > 0 {
		all.Go(p.drainGiants)
	}
	all.Go(p.lastLook)
	all.Go(func() { time.Sleep(35 * time.Second) })
	all.Wait()
	stopBills()
	billers.Wait()
	p.tries.Wait()
	for _, k := range c.keepers {
		for _, period := range []string{"HOUR", "DAY", "MONTH"} {
			for i := 0; i < 5 && !p.bill("last-bill", k, "root", c.Token, "", period); i++ {
				time.Sleep(time.Second)
			}
		}
		p.billUnits(k)
	}
	p.searchDisks()
	c.settle()
}

// every starts f at random times, whether or not earlier ones have ended, and waits for them at the end.
func every(ctx context.Context, mean time.Duration, f func()) {
	var all sync.WaitGroup
	defer all.Wait()
	for sleep(ctx, time.Duration(rand.ExpFloat64()*float64(mean))) {
		all.Go(f)
	}
}

func (p *player) toggleDoor(ctx context.Context, d int, token string) {
	id := fmt.Sprint("door", d)
	for n := 0; sleep(ctx, ms(0, 200)); n++ {
		text := fmt.Sprintf(`forbid (principal, action, resource) when { resource.path == "/door%d" || resource.path == "/n%d" };`, d, n)
		if n%2 == 0 {
			p.apply(token, map[string]string{"rule/" + id: text}, object{"putRule": object{"tenant": "doors", "id": id, "cedar": text}})
		} else {
			p.apply(token, map[string]string{"rule/" + id: ""}, object{"deleteRule": object{"tenant": "doors", "id": id}})
		}
	}
}

func (p *player) revokeKeys(ctx context.Context) {
	for n := 0; ctx.Err() == nil; n++ {
		key := fmt.Sprint("doors:hot", n)
		p.apply(p.Token, map[string]string{"key/" + key: "live"}, putKey(key))
		p.hot.Store(&key)
		sleep(ctx, ms(100, 400))
		v := p.apply(p.Token, map[string]string{"key/" + key: "revoked"}, object{"revokeKey": object{"id": keyID(key)}})
		p.tries.Go(func() {
			e := &Event{Kind: "enforce", Min: v}
			p.admin(e, pick(p.keepers), p.Token, "Enforce", object{"version": v}, nil, 10*time.Second)
			record(e)
			time.Sleep(2 * time.Second)
			g := pick(p.gates)
			e = &Event{Kind: "late-start", Key: key, Node: g.Name}
			exchange(e, "POST", g.HTTP+"/v1/sessions", map[string]string{"Authorization": "Bearer " + key}, nil, 2*time.Second)
			record(e)
		})
		sleep(ctx, pick([]time.Duration{ms(100, 400), ms(100, 400), ms(2000, 2500)}))
	}
}

// cyclePlans makes edits that would be invalid if they were applied again later.
func (p *player) cyclePlans(ctx context.Context) {
	for n := 0; sleep(ctx, ms(0, 300)); n++ {
		id := fmt.Sprint("plan", n)
		p.apply(p.Token, nil, object{"putPlan": object{"id": id, "limits": []object{{"name": "p", "limit": 10, "windowSeconds": 60}}}})
		p.apply(p.Token, nil, object{"putTenant": object{"id": "planned", "plan": id}})
		p.apply(p.Token, nil, object{"putPlan": object{"id": id, "limits": []object{{"name": fmt.Sprint("q", n%4), "limit": 10, "windowSeconds": 3600}}}})
		p.apply(p.Token, nil, object{"putTenant": object{"id": "planned", "plan": ""}})
		p.apply(p.Token, nil, object{"deletePlan": object{"id": id}})
	}
}

// replay sends saved edits again, and now and then their ids with other changes.
func (p *player) replay(ctx context.Context) {
	every(ctx, 100*time.Millisecond, func() {
		p.mu.Lock()
		ed := *pick(p.saved[pick([]int{0, max(0, len(p.saved)-20)}):])
		p.mu.Unlock()
		if kind := "apply"; len(ed.changes) < 100 {
			if rand.IntN(5) == 0 {
				kind, ed.values, ed.changes = "reuse", nil, []object{{"revokeKey": object{"id": keyID(steadyKey)}}}
			}
			p.try(&ed, kind, pick(p.keepers), 6*time.Second)
		}
	})
}

func (p *player) read(k node, token string) {
	e := &Event{Kind: "read", Who: pick([]string{"ListRules", "GetKey", "Explain", "ListLimits", "ListAudit", "ListTenants", "ListPlans", "ListSessions", "ListKeys"}), Values: map[string]string{}}
	var got struct {
		Rules   []struct{ ID, Cedar string }
		Limits  []struct{ Tenant, Limit string }
		Key     struct{ Revoked bool }
		Reason  string
		Records []struct {
			Version uint64 `json:",string"`
		}
	}
	e.Key, e.Path = *p.hot.Load(), fmt.Sprint("/door", rand.IntN(doors))
	body := map[string]object{
		"ListRules": {"tenant": "doors"}, "GetKey": {"id": keyID(e.Key)}, "ListLimits": {},
		"Explain": {"keyId": keyID(e.Key), "method": "POST", "uri": e.Path, "ip": "203.0.113.7"},
	}[e.Who]
	if body == nil {
		body = object{"pageSize": 1}
	}
	if p.admin(e, k, token, e.Who, body, &got, 8*time.Second) {
		switch e.Who {
		case "ListRules":
			for d := range doors {
				e.Values[fmt.Sprint("rule/door", d)] = ""
			}
			for _, r := range got.Rules {
				e.Values["rule/"+r.ID] = r.Cedar
			}
		case "ListLimits":
			for _, l := range got.Limits {
				if strings.HasPrefix(l.Tenant, "lim-") {
					e.Values["limit/"+l.Tenant] = l.Limit
				}
			}
		case "GetKey":
			e.Values["key/"+e.Key] = map[bool]string{false: "live", true: "revoked"}[got.Key.Revoked]
		case "Explain":
			e.Reason = got.Reason
		case "ListAudit":
			for _, r := range got.Records {
				e.Version = r.Version
			}
		}
	}
	record(e)
}

func (p *player) bill(kind string, k node, who, token, tenant, period string) bool {
	e := &Event{Kind: kind, Who: who, Key: tenant, ID: period, Bill: map[string]int{}}
	began, ok := now(), true
	request := object{"tenant": tenant, "period": "USAGE_PERIOD_" + period}
	if kind == "bill" && rand.IntN(4) == 0 {
		request["allowPartial"] = true
	}
	if kind == "ended-bill" {
		end, _ := windowAt(periods[period], now())
		request["to"], e.Window = time.UnixMicro(end), end/second
	}
	for page, first := "", true; ok && (first || page != ""); first = false {
		var got struct {
			Usage []struct {
				Tenant                   string
				Start                    time.Time
				Allowed, Denied, Limited int `json:",string"`
			}
			SilentKeepers []string
			NextPageToken string
			Partial       bool
		}
		e.Status, request["pageToken"] = 0, page
		ok = p.admin(e, k, token, "ListUsage", request, &got, 8*time.Second)
		e.Partial = e.Partial || got.Partial
		expect("D54 a bill is partial only if that was asked for", !got.Partial || request["allowPartial"] != nil, &Event{Node: k.Name})
		for _, row := range got.Usage {
			if strings.HasPrefix(row.Tenant, "bill-") {
				for column, n := range map[string]int{"": row.Allowed, " denied": row.Denied, " limited": row.Limited} {
					if e.Bill[row.Tenant+column] += n; kind == "last-bill" && n > 0 {
						record(&Event{Kind: "hour", ID: period, Node: k.Name, Key: row.Tenant + column, Window: row.Start.Unix(), Limit: int64(n), Sent: e.Sent, Got: e.Got})
					}
				}
			}
		}
		e.Names, page = append(e.Names, got.SilentKeepers...), got.NextPageToken
	}
	e.Sent = began
	record(e)
	return ok
}

// probe is one client, which sends one call at a time. It roams, or else stays with a gate until that fails.
func (p *player) probe(ctx context.Context, who string, gates []node, roams, keepsToken bool) {
	var token uint64
	for at := 0; sleep(ctx, ms(15, 45)); {
		if roams {
			at = rand.IntN(len(gates))
		}
		e := check(&Event{Who: who, Key: *p.hot.Load(), Path: fmt.Sprint("/door", rand.IntN(3*doors)), Min: token}, gates[at], "", 400*time.Millisecond)
		if e.Status == 0 || e.Status == 503 {
			at = (at + 1) % len(gates)
		} else if !roams && rand.IntN(30) == 0 {
			at = 0 // a load balancer goes back to the gate that it prefers
		}
		if keepsToken {
			token = max(token, e.Version)
		}
	}
}

func startSession(who string, g node, ttl int) (s client.Session, ok bool) {
	e := &Event{Kind: "start", Key: sessionKey, Who: who, Node: g.Name, Limit: int64(ttl)}
	_, body := exchange(e, "POST", g.HTTP+"/v1/sessions", map[string]string{"Authorization": "Bearer " + sessionKey}, object{"ttl_seconds": ttl}, 8*time.Second)
	if e.Status == 201 {
		must(json.Unmarshal(body, &s))
		e.Session, e.Version, e.Expires, e.Text = s.ID, s.Version, s.Expires.UnixMicro(), s.Token
	}
	return s, record(e).Status == 201
}

func endSession(who string, g node, s client.Session, timeout time.Duration) (over bool) {
	e := &Event{Kind: "end", Key: sessionKey, Session: s.ID, Node: g.Name, Who: who}
	if h, _ := exchange(e, "DELETE", g.HTTP+"/v1/sessions", map[string]string{"Authorization": "Bearer " + sessionKey, "Tollgate-Session": s.Token}, nil, timeout); h != nil {
		e.Reason = h.Get("Tollgate-Reason")
		e.Version, _ = strconv.ParseUint(h.Get("Tollgate-Version"), 10, 64)
	}
	record(e)
	return e.Status == 204 || e.Status == 401
}

// session starts, uses and perhaps ends one session, each time at any gate.
func (p *player) session() {
	s, ok := startSession("http", pick(p.gates), pick([]int{3, 900, 900, 900}))
	if !ok {
		return
	}
	use := func(pauses ...int) {
		for _, pause := range pauses {
			time.Sleep(ms(pause/2, pause))
			check(&Event{Who: "session", Key: pick([]string{sessionKey, sessionKey, sessionKey, sessionKey, steadyKey}), Session: s.ID}, pick(p.gates), s.Token, time.Second)
		}
	}
	use(0, 0, 40, 200, 1000, 3000)
	for tries := 100 * rand.IntN(2); tries > 0 && !endSession("http", pick(p.gates), s, pick([]time.Duration{ms(20, 200), 7 * time.Second})); tries-- {
		time.Sleep(ms(0, 400))
	}
	use(0, 100, 2000, 2000)
}

// stay is a client with no header that never leaves one gate, and calls at once after it has started or ended a session.
func (p *player) stay(ctx context.Context, g node) {
	for who := "staying " + g.Name; sleep(ctx, ms(50, 150)); {
		if s, ok := startSession(who, g, 900); ok {
			check(&Event{Who: who, Key: steadyKey}, g, "", time.Second)
			endSession(who, g, s, 7*time.Second)
			check(&Event{Who: who, Key: sessionKey, Session: s.ID}, g, s.Token, time.Second)
		}
	}
}

func (p *player) goClient(ctx context.Context, who string, gates []node, own int) {
	cfg, names := client.Config{}, []string{}
	for i, g := range gates {
		cfg.Gates, names = append(cfg.Gates, client.Gate{GRPC: g.GRPC, Backup: i >= own}), append(names, g.Name)
	}
	c, err := client.New(cfg)
	must(err)
	defer c.Close()
	record(&Event{Kind: "client", Who: who, Names: names})
	ask := func(key string, s client.Session) {
		e := &Event{Kind: "check", Who: who, Key: key, Path: fmt.Sprint("/door", rand.IntN(3*doors)), Session: s.ID, Min: c.Version(), Sent: now()}
		a, err := c.Check(context.Background(), client.Call{Key: key, Method: "POST", URI: e.Path, IP: netip.MustParseAddr("203.0.113.7"), Session: s.Token})
		if e.Got = now(); err != nil {
			e.Text = err.Error()
		} else {
			e.Status, e.Version, e.GotTenant, e.GotSession = a.Reason.Status(), a.Version, a.Tenant, a.SessionID
			if !a.Allowed() {
				e.Reason = a.Reason.String()
			}
		}
		record(e)
	}
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { every(ctx, 30*time.Millisecond, func() { ask(*p.hot.Load(), client.Session{}) }) })
	every(ctx, time.Second, func() {
		e := &Event{Kind: "start", Who: who, Key: sessionKey, Sent: now()}
		s, err := c.StartSession(context.Background(), sessionKey, 15*time.Minute)
		if e.Got = now(); err != nil {
			e.Text = err.Error()
			record(e)
			return
		}
		e.Status, e.Session, e.Version, e.Expires, e.Text = 201, s.ID, s.Version, s.Expires.UnixMicro(), s.Token
		record(e)
		ask(sessionKey, s)
		e = &Event{Kind: "end", Who: who, Key: sessionKey, Session: s.ID, Sent: now(), Status: 204}
		err = c.EndSession(context.Background(), sessionKey, s.Token)
		if e.Got = now(); err != nil {
			e.Status, e.Text = 0, err.Error()
		}
		record(e)
		ask(sessionKey, s)
	})
}

// nodeClients runs node.mjs, which reads the hot key on its input and writes events on its output.
func (p *player) nodeClients(ctx context.Context) {
	listen, err := port.Reserve("")
	must(err)
	defer listen.Release()
	var odd sync.WaitGroup
	stopping, stop := context.WithCancel(context.Background())
	odd.Go(func() {
		defer stop()
		p.callThrough(ctx, "the TypeScript middleware", listen.Address(), p.Regions[3].Gates)
	})
	defer odd.Wait()
	cmd := exec.Command("node", *nodeFile, p.dir+"/cluster.json", listen.Address())
	cmd.Stderr = os.Stderr
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	must(cmd.Start())
	go func() {
		defer in.Close()
		for sleep(stopping, 20*time.Millisecond) {
			fmt.Fprintln(in, *p.hot.Load())
		}
	}()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		e := new(Event)
		must(json.Unmarshal(lines.Bytes(), e))
		e.Sent, e.Got = e.Sent+shift.Load()/1000, e.Got+shift.Load()/1000
		record(e)
	}
	if err := cmd.Wait(); err != nil {
		record(&Event{Kind: "settle", Sent: now(), Got: now(), Text: "node: " + err.Error()})
	}
}

// spend sends calls that would use the first limit up in about a minute.
func (p *player) spend(ctx context.Context, l limited, n int) {
	gates := p.gates
	if l.place == "home" {
		gates = p.Regions[n%len(p.Regions)].Gates
	}
	every(ctx, time.Duration(min(55, l.window*3/4))*time.Second/time.Duration(l.size), func() { check(&Event{Who: "spend", Key: l.name + ":k"}, pick(gates), "", 2*time.Second) })
}

func (p *player) editLimit(ctx context.Context, l limited) {
	for l.edits == "swings" && sleep(ctx, pick([]time.Duration{ms(0, 1500), ms(6000, 15000), ms(6000, 15000)})) {
		n := l.size * (30 + rand.IntN(130)) / 100
		p.apply(p.Token, map[string]string{"limit/" + l.name: strconv.Itoa(n)}, l.put(n)...)
	}
	for n := l.size; l.edits != "fixed" && sleep(ctx, ms(8000, 70000)); {
		if l.edits == "raised" || rand.IntN(2) == 0 || n < l.size/4 {
			n += l.size/4 + rand.IntN(l.size/2)
		} else {
			n = n * (3 + rand.IntN(6)) / 10
		}
		p.apply(p.Token, map[string]string{"limit/" + l.name: strconv.Itoa(n)}, l.put(n)...)
	}
}

// drain spends at one gate until it is told limit_reached, and then asks every gate whether that was true.
func (p *player) drain(l limited, g node) {
	e := new(Event)
	for last, end := time.Now(), time.Now().Add(time.Minute); e.Reason != "limit_reached" && time.Since(last) < 25*time.Second && time.Now().Before(end); {
		if e = check(&Event{Who: "drain", Key: l.name + ":k"}, g, "", 2*time.Second); e.Status == 200 {
			last = time.Now()
			time.Sleep(2 * time.Millisecond)
		} else if e.Reason != "limit_reached" {
			time.Sleep(time.Second)
		}
	}
	record(&Event{Kind: "drained", Key: l.name + ":k", Node: g.Name, Reason: e.Reason, Status: e.Status, Sent: e.Sent, Got: e.Got, Version: e.Version})
	for range 3 {
		for _, g := range p.gates {
			check(&Event{Who: "after", Key: l.name + ":k"}, g, "", 2*time.Second)
		}
		time.Sleep(time.Second)
	}
	if l.window == 3600 && l.edits == "fixed" {
		p.askQuota(l)
	}
}

// lastLook asks every gate about every key and a sample of sessions, and every keeper for its audit trail.
func (p *player) lastLook() {
	eventsMu.Lock()
	past := events
	eventsMu.Unlock()
	seen := map[string]bool{}
	for _, e := range past {
		if e.Kind == "start" && e.Status == 201 {
			check(&Event{Who: "last", Key: sessionKey, Session: e.Session}, pick(p.gates), e.Text, 2*time.Second)
		} else if e.Kind == "check" && strings.HasPrefix(e.Key, "doors:") && !seen[e.Key] {
			seen[e.Key] = true
			for _, g := range p.gates {
				check(&Event{Who: "last", Key: e.Key}, g, "", 2*time.Second)
			}
		}
	}
	p.tries.Wait()
	p.countAll(past)
	for _, k := range p.keepers {
		record(p.trail(k))
	}
}

// trail gives the versions of each id in a keeper's audit trail.
func (p *player) trail(k node) *Event {
	trail := &Event{Kind: "trail", Node: k.Name, Values: map[string]string{}, Sent: now(), Status: 200}
	for page, failed := "", 0; ; {
		var got struct {
			Records       []struct{ ID, Version string }
			NextPageToken string
		}
		if !p.admin(new(Event), k, p.Token, "ListAudit", object{"pageSize": 1000, "pageToken": page, "maxChanges": 1}, &got, 20*time.Second) {
			if failed++; failed == 5 {
				trail.Status = 0
				break
			}
			continue
		}
		for _, r := range got.Records {
			trail.Values[r.ID] = strings.TrimSpace(trail.Values[r.ID] + " " + r.Version)
		}
		if page = got.NextPageToken; page == "" {
			break
		}
	}
	trail.Got = now()
	return trail
}
