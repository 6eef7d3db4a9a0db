package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// The profile histories follows no story. Each history is a new tenant, which meets a few random edits and undos amid bursts
// of calls, and then spends what it has left. Meanwhile nodes restart cleanly. draws.go draws the edits, and books.go judges.
// A seed repeats what is drawn, but not its timing. See journal/decisions/random-histories.md.

var (
	lanes    = flag.Int("lanes", 16, "how many histories are played at once, in the profiles histories and accounts")
	replayed = flag.Uint64("history", 0, "play only the history with this `number`, over and over")
	restarts = flag.Bool("restarts", true, "restart nodes cleanly amid the histories")
)

const (
	editsInAHistory = 7
	longestBurst    = 2 * time.Second
	callTimeout     = 10 * time.Second
	drainPatience   = 25 * time.Second
	longestDrain    = 35 * time.Second // a bucket can hold a client to so few calls that its window never fills
)

type history struct {
	*author
	p     *player
	lines []*line

	saved  []uint64     // the versions of its edits
	limits []definition // those in force
	grants grants       // nil in the profile accounts, which has no balances and no parents
	shut   bool         // an edit has been drawn that may deny its calls
}

func playHistories(c *cluster) {
	p := &player{cluster: c}
	var lines []*line
	for _, g := range c.gates {
		l := dial(g)
		defer l.close()
		if l.proxies[byProxy] = proxyAddress(g); regionOf(g.Name) == c.Regions[*seed%5].Name {
			address, stop := c.startProxy("haproxy", []node{g})
			defer stop()
			l.proxies[bySPOE] = address
		}
		lines = append(lines, l)
	}
	ctx, end := context.WithCancel(context.Background())
	beginning, stop := context.WithTimeout(ctx, *length)
	defer stop()
	go c.watchPosts(ctx)
	go watchStalls(ctx)
	var histories, nodes sync.WaitGroup
	var begun atomic.Uint64
	for range *lanes {
		histories.Go(func() {
			for more := true; more; more = beginning.Err() == nil {
				n := begun.Add(1)
				r := rand.New(rand.NewPCG(*seed, cmp.Or(*replayed, n)))
				(&history{author: newAuthor(r, fmt.Sprint("history-", n), c.api), p: p, lines: lines, grants: grants{}}).play(ctx)
			}
		})
	}
	nodes.Go(func() {
		c.restartUntilACrash(ctx)
		end() // a crash forfeits units, so nothing after it could be judged
	})
	histories.Wait()
	end()
	nodes.Wait()
}

// restartUntilACrash stops and starts one node after another, and returns early if any exits by itself.
func (c *cluster) restartUntilACrash(ctx context.Context) {
	const lookEvery, looksToARestart = 100 * time.Millisecond, 50
	r := rand.New(rand.NewPCG(*seed, 0))
	exited := ""
	for going := true; going && exited == ""; exited = c.exits() {
		if *restarts && r.IntN(looksToARestart) == 0 {
			name := among(r, slices.Concat(c.keepers, c.gates)...).Name
			c.fault("stop", name)
			c.fault("start", name)
			c.settle()
		}
		going = sleep(ctx, lookEvery)
	}
	expect("D70 D71 no node exits by itself", exited == "", &Event{Text: exited})
}

func (h *history) play(ctx context.Context) {
	h.open()
	for _, plan := range []string{"-basic", "-pro"} {
		c := h.change("put_plan")
		c.GetPutPlan().Id = h.tenant + plan
		h.apply(c)
	}
	h.submit("Apply", object{"changes": []object{{"putTenant": object{"id": h.parent()}}}})
	h.apply(h.change("put_tenant"), h.change("put_issuer"))
	for i := 0; i < editsInAHistory && ctx.Err() == nil; i++ {
		var bursts sync.WaitGroup
		for range among(h.Rand, 0, 1, 1, 2) {
			bursts.Go(h.drawBurst())
		}
		time.Sleep(among[time.Duration](h.Rand, 0, 0, 100, 1000) * time.Millisecond)
		h.edit()
		bursts.Wait()
		time.Sleep(among[time.Duration](h.Rand, 0, 0, 0, 0, 300, 300, 1500, 5500) * time.Millisecond)
	}
	h.open()
	h.drain(ctx)
}

func (h *history) edit() {
	switch grant := h.drawGrant(); {
	case h.shut && h.chance(0.6):
		h.open()
	case grant != nil && h.chance(0.6):
		h.apply(grant)
	case h.chance(0.15):
		if i := len(h.saved) - among(h.Rand, 1, 1, 1, 2, 3); i > 0 {
			h.submit("Undo", object{"version": h.saved[i]})
		}
	default:
		var changes []*v1.Change
		for range among(h.Rand, 1, 1, 1, 2, 3) {
			changes = append(changes, h.change(""))
		}
		h.apply(changes...)
	}
}

// open gives the tenant a key that works, and lifts whatever would deny its calls.
func (h *history) open() {
	if h.shut {
		h.key, h.shut = h.key+1, false
	}
	tenant := object{"id": h.tenant, "allowByDefault": true, "anonymous": false}
	rule := object{"tenant": h.tenant, "id": "r", "cedar": "permit (principal, action, resource);"}
	h.submit("Apply", object{"changes": []object{{"putTenant": tenant}, {"resumeTenant": object{"id": h.tenant}}, {"putRule": rule}, putKey(h.keyNumber(h.key))}})
}

func (h *history) apply(changes ...*v1.Change) {
	var encoded []json.RawMessage
	for _, c := range changes {
		text, err := protojson.Marshal(c)
		must(err)
		switch encoded = append(encoded, text); kind := c.Kind.(type) {
		case *v1.Change_RevokeKey, *v1.Change_ExpireKey, *v1.Change_PutKey, *v1.Change_PutRule, *v1.Change_DeleteRule, *v1.Change_SuspendTenant:
			h.shut = true
		case *v1.Change_PutTenant:
			h.shut = h.shut || kind.PutTenant.GetAnonymous()
		}
	}
	h.submit("Apply", object{"changes": encoded}, changes...)
}

// submit sends an edit under one id until its outcome is known, and records that with the limits which the tenant then has.
func (h *history) submit(method string, request object, drawn ...*v1.Change) {
	e, began := &Event{Kind: "history-edit", Who: method, Key: h.tenant, Echo: asJSON(request)}, now()
	e.Min, _ = request["version"].(uint64)
	request["id"] = fmt.Sprint("h", h.p.ids.Add(1))
	if h.p.insist(e, method, request, nil); e.Status == 200 {
		h.grants.enter(e.Version, drawn)
		h.grants.undo(e.Min)
		e.Limits = h.limitsInForce()
		h.saved, h.limits = append(h.saved, e.Version), e.Limits
	}
	e.Sent = began
	record(e)
}

// insist asks keepers until one decides.
func (p *player) insist(e *Event, method string, request object, into any) {
	answered := persist(func() bool {
		e.Status = 0
		p.admin(e, pick(p.keepers), p.Token, method, request, into, callTimeout)
		return decided(e) && e.Status != 429
	})
	expect("D70 D71 a request to the keepers is decided within a minute", answered, e)
}

// drawCall returns a function that sends one call, the same each time, to a gate.
func (h *history) drawCall(plain bool) func(*line) *Event {
	call := Event{Kind: "history-call", Key: h.keyNumber(h.key), Path: "/a/b", Who: among(h.Rand, byHTTP, byHTTP, byStream, byStream, byStream, byEnvoy, byProxy, bySPOE)}
	facts := maps.Clone(plainFacts)
	if !plain {
		call.Key, call.Path = among(h.Rand, call.Key, call.Key, h.keyNumber(h.key+1), h.tenant+":jwt"), among(h.Rand, "/a/b", "/a/b", "/c")
		facts["method"], facts["ip"] = among(h.Rand, "POST", "PUT"), among(h.Rand, "203.0.113.7", "2001:db8::1")
		facts["tag"], facts["cost"] = among(h.Rand, "", "u"), among(h.Rand, "", "3", "20")
		facts["tokens"] = among(h.Rand, "", "5", "11")
	}
	bearer := call.Key
	if issued := wall().Unix() - 3600; bearer == h.tenant+":jwt" {
		bearer = sign(object{"iss": h.iss(), "aud": "api", "org": h.tenant, "sub": "user", "jti": "token", "iat": issued, "exp": issued + 86400}, issuersKey)
	}
	proxied := map[string]string{"method": facts["method"], "ip": "127.0.0.1"} // a proxy takes no facts from its client
	return func(l *line) *Event {
		e := call
		if e.Values = facts; l.proxies[e.Who] != "" {
			e.Values = proxied
		} else if e.Who == bySPOE {
			e.Who = byStream
		}
		return l.ask(&e, bearer, callTimeout)
	}
}

// drawBurst returns a function that spends some part of a limit, at one gate, in one region or everywhere.
func (h *history) drawBurst() func() {
	units, which := int64(50), h.Int()
	if len(h.limits) > 0 {
		l := h.limits[which%len(h.limits)]
		units = cmp.Or(l.Burst, l.Limit) / max(1, l.Cost)
	}
	calls := 5 + units*among[int64](h.Rand, 5, 20, 20, 50, 50, 110)/100
	one := among(h.Rand, h.lines...)
	region := linesOf(regionOf(one.Name), h.lines)
	lines := among(h.Rand, []*line{one}, []*line{one}, region, h.lines)
	send, callers := h.drawCall(h.chance(0.75)), among(h.Rand, 2, 8, 8, 60, 150)
	delay := among[time.Duration](h.Rand, 0, 0, 100, 200, 400, 800) * time.Millisecond
	return func() {
		time.Sleep(delay)
		var all sync.WaitGroup
		var sent atomic.Int64
		end := time.Now().Add(longestBurst)
		for range callers {
			all.Go(func() {
				for time.Now().Before(end) && sent.Add(1) <= calls {
					if send(pick(lines)).Status != 200 {
						time.Sleep(time.Duration(callers) * 10 * time.Millisecond)
					}
				}
			})
		}
		all.Wait()
	}
}

// drain spends what is left of the tenant's windows of over 10 s, at one gate, as a client that retries would.
func (h *history) drain(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, longestDrain)
	defer stop()
	send, l := h.drawCall(true), among(h.Rand, h.lines...)
	var all sync.WaitGroup
	var lastAllow atomic.Int64
	lastAllow.Store(now())
	for range 4 {
		all.Go(func() {
			for ctx.Err() == nil {
				e := send(l)
				lasting := slices.ContainsFunc(h.limits, func(t definition) bool { return t.namedIn(e) && t.lasts() })
				fleeting := slices.ContainsFunc(h.limits, func(t definition) bool { return t.namedIn(e) && !t.lasts() })
				behind := len(h.saved) > 0 && e.Version < h.saved[len(h.saved)-1] // or it has not decided
				over := !behind && (e.Reason == "limit_reached" || !lasting || e.Status == 429 && fleeting)
				if e.Status == 200 {
					lastAllow.Store(e.Got)
				}
				if over || e.Sent > lastAllow.Load()+drainPatience.Microseconds() {
					expect("D25 D26 a client that retries gets its units or limit_reached within 25 s", over, e)
					return
				}
				if e.Status != 200 {
					time.Sleep(200 * time.Millisecond)
				}
			}
		})
	}
	all.Wait()
}
