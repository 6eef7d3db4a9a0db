package main

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// playSmallPrint tries the stated limits on calls, sessions and edits, each of which has one right outcome.
func playSmallPrint(c *cluster) {
	p := &player{cluster: c}
	p.tryOddCalls()
	p.tryOddSessions()
	p.tryOddEdits()
	p.tryOddStreams()
	p.raiseByOne()
	p.lengthenHistory()
	p.reachCaps()
	c.settle()
}

func expectSame(name, what string, got, want any) {
	expect(name, fmt.Sprint(got) == fmt.Sprint(want), &Event{Text: fmt.Sprint(what, " gave ", got, ", and should give ", want)})
}

// summary makes a call with more headers, given as names and values, and sums its answer up as "401 key_unknown".
// It retries what only says that the machine is busy.
func summary(g node, key string, more ...string) (text string) {
	more = append([]string{"Authorization", "Bearer " + key, "X-Forwarded-Method", "GET", "X-Forwarded-Uri", "/", "X-Forwarded-For", "10.0.0.1"}, more...)
	for range 100 {
		req, err := http.NewRequest("POST", g.HTTP+"/v1/check", nil)
		must(err)
		for pair := range slices.Chunk(more, 2) {
			req.Header.Add(pair[0], pair[1])
		}
		res, err := web.Do(req)
		if err != nil {
			return err.Error()
		}
		res.Body.Close()
		reason := res.Header.Get("Tollgate-Reason")
		if text = strings.TrimSpace(fmt.Sprint(res.StatusCode, " ", reason)); !slices.Contains([]string{"stale", "quota_unavailable", "share_empty"}, reason) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return text
}

// applyEverywhere returns once every gate must have the changes.
func (p *player) applyEverywhere(changes ...object) {
	p.apply(p.Token, nil, changes...)
	time.Sleep(2 * time.Second)
}

func (p *player) tryOddCalls() {
	const key, bad = "odd:k", "400 bad_request"
	longest := "odd:é " + strings.Repeat("k", 249)
	p.applyEverywhere(putTenant("odd"), putKey(key), putKey(longest))
	want := func(what, want, key string, more ...string) {
		expectSame("D42 D43 a call at or past a stated limit gets the stated answer", what, summary(p.gates[0], key, more...), want)
	}
	want("a key of 256 bytes", "200", longest)
	want("headers of over 16 KiB", bad, key, "X-Padding", strings.Repeat("x", 17<<10))
	for name, value := range map[string]string{"Authorization": "Bearer " + key, "X-Forwarded-Method": "GET", "X-Forwarded-Uri": "/"} {
		want(name+" twice", bad, key, name, value)
	}
	want("a list of addresses on two lines", "200", key, "X-Forwarded-For", "10.0.0.2")
	for _, name := range []string{"Tollgate-Session", "Tollgate-Min-Version", "Tollgate-Max-Wait", "Tollgate-Amount", "Tollgate-Attr-A"} {
		want(name+" twice", bad, key, name, "1", name, "1")
	}
	for _, token := range []string{"-1", "x", "18446744073709551616"} {
		want("the token "+token, bad, key, "Tollgate-Min-Version", token)
	}
	var attrs []string
	for i := range 33 {
		attrs = append(attrs, fmt.Sprint("Tollgate-Attr-", i), "v")
	}
	want("32 attributes", "200", key, attrs[2:]...)
	want("33 attributes", bad, key, attrs...)
	want("a session that is no token", "401 session_invalid", key, "Tollgate-Session", "nonsense")
	want("a bad key and a bad session", "401 key_unknown", "nobody", "Tollgate-Session", "nonsense")
	began := time.Now()
	want("a bad key and a version to come", "503 version_ahead", "nobody", "Tollgate-Min-Version", fmt.Sprint(uint64(unreachable)), "Tollgate-Max-Wait", "60000")
	expect("D38 a call waits as long as it asked", time.Since(began) >= 2*time.Second, new(Event))
}

func (p *player) tryOddSessions() {
	const name = "D34 D35 a request for a session at or past a stated limit gets the stated answer"
	p.applyEverywhere(putTenant("doors"), putKey(sessionKey), putKey(steadyKey), object{"putLimit": object{"tenant": "doors", "name": "none", "windowSeconds": 60}},
		object{"putRule": object{"tenant": "doors", "id": "r", "cedar": "forbid (principal, action, resource);"}})
	send := func(method, key, token string, body any) string {
		e := new(Event)
		h, _ := exchange(e, method, p.gates[0].HTTP+"/v1/sessions", map[string]string{"Authorization": "Bearer " + key, "Tollgate-Session": token}, body, 10*time.Second)
		return strings.TrimSpace(fmt.Sprint(e.Status, " ", h.Get("Tollgate-Reason")))
	}
	for ttl, want := range map[int]string{-1: "400 bad_request", 0: "400 bad_request", 1: "201", 2_592_000: "201", 2_592_001: "400 bad_request"} {
		expectSame(name, fmt.Sprint("a life of ", ttl, " s, whatever rules and limits say,"), send("POST", sessionKey, "", object{"ttl_seconds": ttl}), want)
	}
	expectSame(name, "an unknown key", send("POST", "nobody", "", nil), "401 key_unknown")
	mine, _ := startSession("odd", p.gates[0], 900)
	expectSame(name, "ending another key's session", send("DELETE", steadyKey, mine.Token, nil), "401 session_invalid")
}

// outcome sends an edit, to any keeper, until its outcome is known. That is "saved", or an error's code.
func (p *player) outcome(token string, request object) string {
	e := new(Event)
	request["id"] = rand.Text()
	for end := time.Now().Add(3 * time.Minute); !decided(e) && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		e = new(Event)
		p.admin(e, pick(p.keepers), token, "Apply", request, nil, 10*time.Second)
	}
	if e.Status == 200 {
		return "saved"
	}
	return cmp.Or(e.Reason, "no answer")
}

func (p *player) tryOddEdits() {
	want := func(what, want, token string, request object) {
		expectSame("D62 D77 an edit at or past a stated limit gets the stated answer", what, p.outcome(token, request), want)
	}
	many := slices.Repeat([]object{putTenant("odd")}, 20_001)
	want("no token", "unauthenticated", "", object{"changes": many[:1]})
	want("a wrong token", "unauthenticated", p.Token+"x", object{"changes": many[:1]})
	want("an unknown field", "invalid_argument", p.Token, object{"changes": many[:1], "extra": 1})
	want("20,001 changes", "invalid_argument", p.Token, object{"changes": many})
	want("20,000 changes", "saved", p.Token, object{"changes": many[1:]})
}

func (p *player) raiseByOne() {
	const name = "D19 D20 a spent limit stays spent when it is put back, and a raise by one gives one call"
	clearOfEdges(24*time.Hour, time.Minute)
	key, g := p.newLimited(40, 86400), p.gates[1]
	put := func(n int) object {
		return object{"putLimit": object{"tenant": tenantOf(key), "name": "api", "limit": n, "windowSeconds": 86400}}
	}
	time.Sleep(2 * time.Second)
	spendAll(key, g, 20*time.Second)
	p.apply(p.Token, nil, object{"deleteLimit": object{"tenant": tenantOf(key), "name": "api"}})
	p.applyEverywhere(put(40))
	expectSame(name, "a call once it was put back", summary(g, key), "429 limit_reached")
	p.applyEverywhere(put(41))
	expectSame(name, "two calls after the raise", []string{summary(g, key), summary(g, key)}, []string{"200", "429 limit_reached"})
}

// reachCaps has a tenant's two tokens add keys at every keeper at once, through a crash, and then seek another way to add one.
func (p *player) reachCaps() {
	const name, mostKeys = "D68 a tenant's tokens add keys and scopes up to their caps, and no further", 100_000
	p.apply(p.Token, nil, putTenant("greedy"), putKey("greedy:k"))
	tokens := []string{p.createToken("ROLE_TENANT", "greedy"), p.createToken("ROLE_TENANT", "greedy")}
	var added atomic.Int64
	var all sync.WaitGroup
	for range p.keepers {
		all.Go(func() {
			for changes := make([]object, 500); added.Load() <= mostKeys; added.Add(500) {
				for i := range changes {
					changes[i] = putKey("greedy:" + rand.Text())
				}
				if p.outcome(pick(tokens), object{"changes": changes}) != "saved" {
					return
				}
			}
		})
	}
	time.Sleep(5 * time.Second)
	p.fault("kill", p.leader())
	p.fault("start", "all")
	all.Wait()
	expectSame(name, "adding keys", added.Load(), mostKeys)
	p.settle()
	p.fault("kill", "all")
	p.fault("wipe", p.keepers[0].Name)
	p.fault("start", "all")
	p.settle()

	try := func(token string, changes ...object) string { return p.outcome(token, object{"changes": changes}) }
	revoke := func(key string) object { return object{"revokeKey": object{"id": keyID(key)}} }
	expectSame(name, "a key after a crash", try(tokens[0], putKey("greedy:more")), "invalid_argument")
	expectSame(name, "whether it revoked an unknown key", try(tokens[0], revoke("unknown")) == "saved", false)
	expectSame(name, "an import", grpcStatus(p.keepers[0].Admin+"/tollgate.v1.AdminService/Import", tokens[0], bytes.NewReader(framed(nil))), "7")
	expectSame(name, "changing a key", try(tokens[0], putKey("greedy:k")), "saved")
	expectSame(name, "a key from an admin", try(p.Token, putKey("greedy:given")), "saved")
	expectSame(name, "revoking a key", try(tokens[0], revoke("greedy:given")), "saved")
	expectSame(name, "a key after that", try(tokens[0], putKey("greedy:more")), "invalid_argument")
	fresh := p.createToken("ROLE_TENANT", "greedy")
	expectSame(name, "a key with a new token", try(fresh, putKey("greedy:more")), "saved")

	size, changes := 0, make([]object, 20)
	for ; size < 2<<20; size += len(changes) * 30 * 52 {
		for i := range changes {
			scopes := make([]string, 30)
			for j := range scopes {
				scopes[j] = rand.Text() + rand.Text()
			}
			changes[i] = object{"putKey": object{"id": keyID(fmt.Sprint("greedy:scoped", i)), "tenant": "greedy", "scopes": scopes}}
		}
		if try(fresh, changes...) != "saved" {
			break
		}
	}
	expectSame(name, "the bytes of ever new scopes", size, min(max(size, 1<<18), 1<<20))
}

// lengthenHistory copies today's usage to earlier days, and replaces every disk in turn. Then all regions lose power, and
// each file is left on one keeper only. A bill must be what it was, or be refused for a while.
func (p *player) lengthenHistory() {
	const name, days = "D54 D55 a long history is billed whole after every disk is replaced, and from single copies", 60
	files := func(k node) []string {
		paths, _ := filepath.Glob(filepath.Join(k.Data, "usage", "day.*"))
		return paths
	}
	bill := func(k node) map[string]string {
		var got struct{ Usage []object }
		for i := 0; i < 180 && !p.admin(new(Event), k, p.Token, "ListUsage", object{"period": "USAGE_PERIOD_DAY", "tenant": "odd"}, &got, 10*time.Second); i++ {
			time.Sleep(time.Second)
		}
		rows := map[string]string{}
		for _, row := range got.Usage {
			rows[fmt.Sprint(row["start"])] = fmt.Sprint(row)
		}
		return rows
	}
	time.Sleep(time.Minute) // until usage shows the earlier calls
	today := bill(p.keepers[0])
	p.fault("stop", "gates")
	p.fault("stop", "keepers")
	for _, k := range p.keepers {
		for _, path := range files(k) {
			parts := strings.SplitN(filepath.Base(path), ".", 3)
			day, _ := strconv.Atoi(parts[1])
			data, err := os.ReadFile(path)
			must(err)
			for ago := 1; ago <= days; ago++ { // two days apart, in case the run has crossed midnight
				must(os.WriteFile(filepath.Join(filepath.Dir(path), fmt.Sprintf("day.%d.%s", day-2*ago, parts[2])), data, 0o600))
			}
		}
	}
	p.fault("start", "all")
	p.settle()
	whole := bill(p.keepers[0])
	expect(name, len(today) > 0 && len(whole) == len(today)*(days+1), &Event{Text: fmt.Sprint(len(today), " days became ", len(whole))})
	compare := func(when string) {
		for _, k := range p.keepers {
			expect(name, maps.Equal(bill(k), whole), &Event{Node: k.Name, Text: when})
		}
	}
	for _, k := range p.keepers {
		p.fault("wipe", k.Name)
		p.fault("start", k.Name)
		p.settle()
	}
	compare("after every disk was replaced")
	p.fault("kill", "all")
	for i, k := range p.keepers {
		for n, path := range files(k) {
			if n%len(p.keepers) != i {
				must(os.Truncate(path, 0))
			}
		}
	}
	p.fault("start", "all")
	compare("after a loss of power")
	p.settle()
}
