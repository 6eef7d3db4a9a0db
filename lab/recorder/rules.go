package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cedar-policy/cedar-go"
	"github.com/cedar-policy/cedar-go/types"
)

// The tenant "cedar" has random rules, which two operators edit and undo at once. Cedar's own library judges its calls.
// Its registers are cedar/THING, or cedar/THING#PART where an undo takes the parts for one thing.
const (
	cedarKey   = "cedar:k"
	cedarRules = 6
	inShadow   = "shadow "
)

func randomCondition(depth int) string {
	if depth > 0 && rand.IntN(3) > 0 {
		a, b := randomCondition(depth-1), randomCondition(depth-1)
		return pick([]string{"(" + a + " && " + b + ")", "(" + a + " || " + b + ")", "!(" + a + ")", "(if " + a + " then " + b + " else " + randomCondition(0) + ")"})
	}
	return pick([]string{`resource.path like "/a*"`, `resource.path like "*/b"`, `resource.path == "/a/b"`, `resource.depth > 1`, `resource.host == "x.example"`,
		`principal.scopes.contains("s1")`, `principal.scopes.containsAll(["s1", "s2"])`, `context.ip.isInRange(ip("10.0.0.0/8"))`, `context.ip.isIpv6()`, `context.session`,
		`(context has amount && context.amount > 100)`, `(context has amount && context.amount * 4 > 100)`, `(resource.hasTag("t") && resource.getTag("t") == "u")`,
		`principal in Tenant::"cedar"`, fmt.Sprintf(`principal == Key::%q`, keyID(cedarKey))})
}

func putCedarKey(expiry string) (value string, change object) {
	scopes := pick([][]string{{}, {"s1"}, {"s1", "s2"}})
	key := object{"id": keyID(cedarKey), "tenant": "cedar", "scopes": scopes}
	if expiry != "" {
		key["expiresAt"] = expiry
	}
	return strings.Join(scopes, " ") + "|" + expiry, object{"putKey": key}
}

func randomChange() (register, value string, change object) {
	switch id := fmt.Sprint("r", rand.IntN(cedarRules)); rand.IntN(12) {
	case 0:
		allow := rand.IntN(2) == 0
		return "tenant#default", fmt.Sprint(allow), object{"putTenant": object{"id": "cedar", "allowByDefault": allow}}
	case 1:
		verb := pick([]string{"suspendTenant", "resumeTenant", "resumeTenant", "resumeTenant", "resumeTenant"})
		return "tenant#suspended", fmt.Sprint(verb == "suspendTenant"), object{verb: object{"id": "cedar"}}
	case 2:
		value, change = putCedarKey("")
		return "key", value, change
	case 3:
		n := fmt.Sprint(1 + rand.IntN(1000))
		return "limit", n, object{"putLimit": object{"tenant": "cedar", "name": "api", "limit": n, "windowSeconds": 60, "method": "TRACE"}}
	case 4:
		return "limit", "", object{"deleteLimit": object{"tenant": "cedar", "name": "api"}}
	case 5, 6:
		return id, "", object{"deleteRule": object{"tenant": "cedar", "id": id}}
	default:
		text := fmt.Sprintf("%s (principal, %s, resource) %s { %s };", pick([]string{"permit", "permit", "forbid"}),
			pick([]string{"action", `action == Action::"POST"`, `action in [Action::"GET", Action::"PUT"]`}), pick([]string{"when", "when", "unless"}), randomCondition(2))
		shadow := pick([]string{"", "", "", inShadow})
		return id, shadow + text, object{"putRule": object{"tenant": "cedar", "id": id, "cedar": text, "shadow": shadow != ""}}
	}
}

func (p *player) useCedar(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	p.apply(p.Token, map[string]string{"cedar/tenant#default": "true", "cedar/tenant#suspended": "false", "cedar/key": "|"}, putTenant("cedar"), putKey(cedarKey))
	for range 2 {
		all.Go(func() { p.editAndUndo(ctx) })
	}
	all.Go(func() {
		for sleep(ctx, ms(3000, 6000)) {
			for _, expiry := range []string{wall().Add(1500 * time.Millisecond).Format(time.RFC3339), ""} {
				value, change := putCedarKey(expiry)
				p.apply(p.Token, map[string]string{"cedar/key": value}, change)
				time.Sleep(2 * time.Second)
			}
		}
	})
	all.Go(func() { every(ctx, 100*time.Millisecond, p.readCedar) })
	sleep(ctx, 2*time.Second)
	for _, g := range p.gates {
		all.Go(func() { askEveryWay(ctx, g) })
	}
}

func (p *player) editAndUndo(ctx context.Context) {
	var mine []uint64
	for sleep(ctx, ms(0, 200)) {
		values, changes := map[string]string{}, []object{}
		for range 1 + rand.IntN(3) {
			register, value, change := randomChange()
			if _, has := values["cedar/"+register]; !has {
				values["cedar/"+register], changes = value, append(changes, change)
			}
		}
		switch n := rand.IntN(8); {
		case n == 0:
			e := &Event{Kind: "invalid", ID: fmt.Sprintf("changes[%d]", len(changes))}
			p.admin(e, pick(p.keepers), p.Token, "Apply", object{"changes": append(changes, putKey("no-such-tenant:k"))}, nil, 5*time.Second)
			record(e)
		case n < 4 && len(mine) > 0:
			if e := p.undo(mine[max(0, len(mine)-pick([]int{1, 1, 1, 2, 3}))]); e.Status == 200 {
				mine = append(mine, e.Version)
			}
		default:
			if version := p.apply(p.Token, values, changes...); version != 0 { // zero if it was never acknowledged
				mine = append(mine, version)
			}
		}
	}
}

// undo sends one request under one id until its outcome is known, and records that.
func (p *player) undo(version uint64) *Event {
	e, began := new(Event), now()
	for id := fmt.Sprint("u", p.ids.Add(1)); !decided(e) && now()-began < 180*second; time.Sleep(ms(0, 60)) {
		e = &Event{Kind: "undo", ID: id, Min: version}
		p.admin(e, pick(p.keepers), p.Token, "Undo", object{"id": id, "version": version}, nil, pick([]time.Duration{ms(30, 300), 2 * time.Second, 2 * time.Second}))
	}
	e.Sent = began
	return record(e)
}

func (p *player) readCedar() {
	var got struct {
		Rules []struct {
			ID, Cedar string
			Shadow    bool
		}
		Limits  []struct{ Limit string }
		Tenants []struct{ AllowByDefault, Suspended bool }
		Key     struct {
			Key struct {
				Scopes    []string
				ExpiresAt string
			}
		}
	}
	requests := map[string]object{"ListRules": {"tenant": "cedar"}, "ListLimits": {"tenant": "cedar"}, "ListTenants": {"prefix": "cedar"}, "GetKey": {"id": keyID(cedarKey)}}
	e := &Event{Kind: "cedar-read", Who: pick(slices.Collect(maps.Keys(requests))), Values: map[string]string{}}
	if !p.admin(e, pick(p.keepers), p.Token, e.Who, requests[e.Who], &got, 5*time.Second) {
		return
	}
	switch e.Who {
	case "ListRules":
		for i := range cedarRules {
			e.Values[fmt.Sprint("cedar/r", i)] = ""
		}
		for _, r := range got.Rules {
			e.Values["cedar/"+r.ID] = map[bool]string{true: inShadow}[r.Shadow] + r.Cedar
		}
	case "ListLimits":
		e.Values["cedar/limit"] = ""
		for _, l := range got.Limits {
			e.Values["cedar/limit"] += l.Limit
		}
	case "ListTenants":
		e.Values["cedar/tenant#default"], e.Values["cedar/tenant#suspended"] = fmt.Sprint(got.Tenants[0].AllowByDefault), fmt.Sprint(got.Tenants[0].Suspended)
	case "GetKey":
		e.Values["cedar/key"] = strings.Join(got.Key.Key.Scopes, " ") + "|" + got.Key.Key.ExpiresAt
	}
	record(e)
}

// askEveryWay sends random calls to one gate over HTTP, over the batch stream, and as Envoy does.
func askEveryWay(ctx context.Context, g node) {
	l := dial(g)
	defer l.close()
	every(ctx, 60*time.Millisecond, func() {
		facts := map[string]string{"method": pick([]string{"GET", "POST", "PUT"}), "host": pick([]string{"x.example", "y.example"}), "ip": pick([]string{"10.1.2.3", "203.0.113.7", "2001:db8::1"}),
			"amount": pick([]string{"", "7", "50", "500", "4000000000000000000"}), "tag": pick([]string{"", "u", "v"})}
		l.ask(&Event{Kind: "cedar-call", Who: either(byHTTP, byStream, byEnvoy), Key: cedarKey, Path: either("/", "/a", "/a/b", "/c/b", "/c/d/e"), Values: facts}, cedarKey, 2*time.Second)
	})
}

// judgeUndos also adds to the model what each undo should have put back.
func (c *checker) judgeUndos() {
	thing := func(register string) string { name, _, _ := strings.Cut(register, "#"); return name }
	touched, sent := map[uint64][]string{}, map[uint64]int64{} // by version
	for register, writes := range c.model {
		for _, w := range writes {
			if strings.HasPrefix(register, "cedar/") {
				touched[w.version], sent[w.version] = append(touched[w.version], register), w.sent
			}
		}
	}
	saved := where(c.by["undo"], func(e *Event) bool { return e.Status == 200 })
	slices.SortFunc(saved, func(a, b *Event) int { return cmp.Compare(a.Version, b.Version) })
	for _, e := range saved {
		touched[e.Version], sent[e.Version] = touched[e.Min], e.Sent
		for _, register := range touched[e.Min] {
			if was := c.at(register, e.Min-1).value; was != c.at(register, e.Min).value {
				last := c.at(register, e.Version)
				c.test("D49 an undo overwrites no later change", last.version == e.Min, 0, fmt.Sprint(register, " was written at ", last.version), e)
				c.model[register] = append(c.model[register], write{e.Version, was, e.Sent, e.Got})
				slices.SortFunc(c.model[register], func(a, b write) int { return cmp.Compare(a.version, b.version) })
			}
		}
	}
	for _, e := range where(c.by["undo"], func(e *Event) bool { return e.Status != 200 }) {
		excused := !slices.ContainsFunc(touched[e.Min], func(r string) bool { return c.at(r, e.Min-1).value != c.at(r, e.Min).value })
		for version, registers := range touched {
			for _, r := range registers {
				excused = excused || version > e.Min && sent[version] < e.Got && slices.ContainsFunc(touched[e.Min], func(own string) bool { return thing(own) == thing(r) })
			}
		}
		c.test("D49 an undo is refused only after a later change to the same things, or if there is nothing to undo", e.Status == 400 && excused, 0, fmt.Sprint(touched[e.Min]), e)
	}
	for _, e := range where(c.by["invalid"], decided) {
		c.test("D4 an edit whose last change is invalid is rejected, with its position", e.Status == 400 && strings.Contains(e.Text, e.ID), 0, "", e)
	}
	for _, e := range c.by["cedar-read"] {
		for register, value := range e.Values {
			want := c.at(register, e.Version).value
			c.test("D4 D49 a read shows whole edits, exact undos, and nothing that was rejected", value == want, 0, register+" is "+value+", and should be "+want, e)
		}
	}
}

// cedarSays gives the reason for a call to the tenant "cedar", leaving out the key's expiry, and the ids of the rules that forbid it.
func (c *checker) cedarSays(e *Event) (reason string, forbidding []string) {
	at := func(register string) string { return c.at("cedar/"+register, e.Version).value }
	if at("tenant#suspended") == "true" {
		return "tenant_suspended", nil
	}
	var scopes []types.Value
	names, _, _ := strings.Cut(at("key"), "|")
	for _, s := range strings.Fields(names) {
		scopes = append(scopes, types.String(s))
	}
	ip, err := types.ParseIPAddr(e.Values["ip"])
	must(err)
	facts, tags := types.RecordMap{"ip": ip, "session": types.False}, types.RecordMap{}
	if n, err := strconv.ParseInt(e.Values["amount"], 10, 64); err == nil {
		facts["amount"] = types.Long(n)
	}
	if tag := e.Values["tag"]; tag != "" {
		tags["t"] = types.String(tag)
	}
	key, call := types.NewEntityUID("Key", types.String(keyID(cedarKey))), types.NewEntityUID("Resource", "call")
	depth := types.Long(len(strings.FieldsFunc(e.Path, func(r rune) bool { return r == '/' })))
	entities := types.EntityMap{
		key:  {UID: key, Parents: types.NewEntityUIDSet(types.NewEntityUID("Tenant", "cedar")), Attributes: types.NewRecord(types.RecordMap{"scopes": types.NewSet(scopes...)})},
		call: {UID: call, Tags: types.NewRecord(tags), Attributes: types.NewRecord(types.RecordMap{"path": types.String(e.Path), "depth": depth, "host": types.String(e.Values["host"])})},
	}
	permitted := at("tenant#default") == "true"
	for i := range cedarRules {
		id, policy := fmt.Sprint("r", i), new(cedar.Policy)
		if text := at(id); text != "" && !strings.HasPrefix(text, inShadow) {
			must(policy.UnmarshalCedar([]byte(text)))
			_, why := cedar.Authorize(cedar.PolicyMap{"": policy}, entities, cedar.Request{Principal: key, Action: types.NewEntityUID("Action", types.String(e.Values["method"])), Resource: call, Context: types.NewRecord(facts)})
			if policy.Effect() == cedar.Permit {
				permitted = permitted || len(why.Reasons) > 0
			} else if len(why.Reasons)+len(why.Errors) > 0 {
				forbidding = append(forbidding, id)
			}
		}
	}
	if len(forbidding) > 0 {
		return "rule", forbidding
	}
	return map[bool]string{false: "no_rule"}[permitted], nil
}

func (c *checker) judgeCedar() {
	for _, e := range where(c.by["cedar-call"], decided) {
		_, text, _ := strings.Cut(c.at("cedar/key", e.Version).value, "|")
		expiry, never := time.Parse(time.RFC3339, text)
		if never == nil && e.Sent > expiry.UnixMicro()+25e3 {
			c.test("D44 a key is refused from its expiry", e.Reason == "key_expired", 0, text, e)
		} else if want, _ := c.cedarSays(e); never != nil || e.Got < expiry.UnixMicro()-25e3 {
			c.test("D37 D42 D44 D46 a decision is Cedar's, whatever is in shadow, over "+e.Who, e.Reason == want && (want == "") == (e.Status == 200), 0, fmt.Sprint("expected ", want, " for ", e.Values), e)
		}
	}
}
