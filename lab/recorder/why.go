package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"
)

// anyRefusal picks a refusal with an id: one of the last moment, or one of any age.
func anyRefusal() *Event {
	eventsMu.Lock()
	defer eventsMu.Unlock()
	from, kind := pick([]int{0, max(0, len(events)-300)}), pick([]string{"check", "check", "cedar-call"})
	for range 300 {
		if e := pick(events[from:]); e.Kind == kind && e.ID != "" {
			return e
		}
	}
	return nil
}

// askWhy records the rule and the limit of each explanation as Values, and the versions that it blames as Names.
func (p *player) askWhy(ctx context.Context) {
	every(ctx, 40*time.Millisecond, func() {
		refusal := anyRefusal()
		if refusal == nil {
			return
		}
		var got struct {
			Reason        string
			Key           struct{ ID string }
			Rule          struct{ ID, Cedar string }
			Limits        []struct{ Limit struct{ Limit string } }
			Causes, Since []struct {
				Version uint64 `json:",string"`
			}
		}
		e := &Event{Kind: "why", ID: refusal.ID}
		if rand.IntN(8) == 0 {
			altered := []byte(e.ID)
			at := rand.IntN(len(altered) - 1) // the last letter may have bits to spare
			altered[at] = map[bool]byte{false: 'A', true: 'B'}[altered[at] == 'A']
			e.Kind, e.ID = "why-altered", string(altered)
		}
		if p.admin(e, pick(p.keepers), p.Token, "Why", object{"id": e.ID}, &got, 5*time.Second) {
			e.Reason, e.Values = got.Reason, map[string]string{"key": got.Key.ID, "id": got.Rule.ID, "rule": got.Rule.Cedar}
			for _, l := range got.Limits {
				e.Values["limit"] += l.Limit.Limit
			}
			for _, cause := range got.Causes {
				e.Names = append(e.Names, fmt.Sprint(cause.Version))
				e.Failed = e.Failed || cause.Version > e.Version
			}
			for _, later := range got.Since {
				e.Failed = e.Failed || later.Version <= e.Version
			}
		}
		record(e)
	})
}

func (c *checker) judgeWhys() {
	refusals := map[string]*Event{}
	for _, e := range slices.Concat(c.by["check"], c.by["cedar-call"]) {
		if e.Node == "" || e.Status == 0 {
			continue
		}
		if e.Kind == "check" && e.Status != 200 {
			c.test("D47 a refusal's body agrees with its headers, and does not quote the call", !e.Failed, 0, "", e)
		}
		if e.Status == 401 || e.Status == 403 || e.Status == 429 {
			c.test("D48 every 401, 403 and 429 has an id", e.ID != "", 0, "", e)
			refusals[e.ID] = e
		}
	}
	for _, e := range where(c.by["why-altered"], decided) {
		c.test("D48 an altered id is refused", e.Status != 200, 0, "", e)
	}
	for _, e := range where(c.by["why"], decided) {
		call, register, shown := refusals[e.ID], "", ""
		if call == nil { // which fails the next check
			call = new(Event)
		}
		c.test("D48 any keeper gives a refusal's version, reason and key", e.Status == 200 && e.Version == call.Version && e.Reason == call.Reason && e.Values["key"] == keyID(call.Key), 0, "", call, e)
		c.test("D48 causes come before the call, and later changes after it", !e.Failed, 0, "", call, e)
		switch tenant := tenantOf(call.Key); {
		case e.Status != 200:
			continue
		case call.Reason == "key_revoked":
			register, shown = "key/"+call.Key, "revoked"
		case call.Reason == "rule" && tenant == "doors":
			register, shown = "rule"+call.Path, e.Values["rule"]
		case call.Reason == "rule" && tenant == "cedar":
			_, forbidding := c.cedarSays(call)
			c.test("D48 the rule that is shown forbids the call", slices.Contains(forbidding, e.Values["id"]), 0, fmt.Sprint(e.Values, forbidding), call, e)
			register, shown = "cedar/"+e.Values["id"], e.Values["rule"]
		case call.Reason == "tenant_suspended" && tenant == "cedar":
			register, shown = "cedar/tenant#suspended", "true"
		case call.Status == 429 && strings.HasPrefix(tenant, "lim-"):
			register, shown = "limit/"+tenant, e.Values["limit"]
		default:
			continue
		}
		w, blamed := c.at(register, call.Version), false
		c.test("D48 the rule or limit is shown as it was at that version", shown == w.value, 0, shown+" is shown for "+w.value, call, e)
		for same := w; same.version > 0 && same.value == w.value; same = c.at(register, same.version-1) {
			blamed = blamed || slices.Contains(e.Names, fmt.Sprint(same.version))
		}
		c.test("D48 the change that set it is blamed", blamed, 0, fmt.Sprint("it was set at ", w.version), call, e)
	}
}

var notForTenants = regexp.MustCompile(`(us|eu|ap)-(east|west|south)|gate-\d|keeper-\d|127\.0\.0\.1|doors|lim-\d|bill-\d|bucket-\d|front|tame|rotated|imported\d|portal\d|` +
	keyID(steadyKey) + "|" + keyID("tame:named") + "|" + keyID(frontKey))

// pry asks all that a tenant's token can ask, and looks for the names of others in each answer, error and page token.
func (p *player) pry(ctx context.Context) {
	const key = "nosy:k"
	limits := []object{{"name": "daily", "limit": 50, "windowSeconds": 86400}, {"name": "api", "limit": 20, "windowSeconds": 60}}
	// This one edit also touches another tenant, so its record in the audit trail is shared.
	version := p.apply(p.Token, nil, object{"putPlan": object{"id": "shared", "limits": limits}}, object{"putTenant": object{"id": "nosy", "allowByDefault": true, "plan": "shared"}},
		object{"putTenant": object{"id": "front-office", "plan": "shared"}}, putKey(key), putKey("nosy:2"), putKey("front-office:k"),
		object{"putRule": object{"tenant": "nosy", "id": "a", "shadow": true, "cedar": "forbid (principal, action, resource);"}},
		object{"putRule": object{"id": "names-a-stranger", "cedar": `forbid (principal, action, resource) when { resource.path == "/hidden" } unless { principal in Tenant::"doors" };`}})
	token := p.createToken("ROLE_TENANT", "nosy")
	explain := func(key, path string) object {
		return object{"keyId": keyID(key), "method": "POST", "uri": path, "ip": "203.0.113.7"}
	}
	edit := func(change object) object { return object{"changes": []object{change}} }
	every(ctx, 80*time.Millisecond, func() {
		own := check(&Event{Who: "nosy", Key: key, Path: pick([]string{"/", "/hidden"})}, pick(p.gates), "", time.Second)
		questions := map[string][]object{
			"ListTenants": {{}, {"pageSize": 1}, {"prefix": "d"}}, "ListKeys": {{}, {"pageSize": 1}, {"tenant": "nosy", "pageSize": 2}}, "ListRules": {{}, {"pageSize": 1}, {"tenant": ""}, {"tenant": "", "pageSize": 1}},
			"ListLimits": {{}, {"tenant": "nosy", "includePlan": true, "pageSize": 1}}, "ListPlans": {{}, {"pageSize": 1}}, "ListSessions": {{}, {"pageSize": 1}, {"key": keyID(steadyKey)}},
			"ListAudit": {{}, {"pageSize": 1}, {"tenant": "nosy"}, {"actor": "root"}}, "ListTokens": {{}}, "ListUsage": {{}, {"tenant": "nosy"}, {"tenant": "nosy", "allowPartial": true}},
			"Quota": {{}, {"tenant": "nosy"}}, "ShadowRules": {{}, {"tenant": "nosy"}}, "Traffic": {{}}, "Status": {{}}, "WhoAmI": {{}}, "Enforce": {{"version": version}},
			"GetKey": {{"id": keyID(steadyKey)}}, "Explain": {explain(key, "/"), explain(key, "/hidden"), explain(steadyKey, "/")}, "Why": {{"id": own.ID}, {"id": own.ID}},
			"Undo":  {{"version": version, "dryRun": true}, {"version": version - 1, "dryRun": true}},
			"Apply": {edit(putKey("nosy:2")), edit(object{"putKey": object{"id": keyID(steadyKey), "tenant": "nosy"}}), edit(object{"revokeKey": object{"id": keyID(frontKey)}})},
		}
		if other := anyRefusal(); other != nil {
			questions["Why"] = append(questions["Why"], object{"id": other.ID})
			if e := new(Event); tenantOf(other.Key) != "nosy" && rand.IntN(10) == 0 {
				expect("D48 D64 a tenant's token is not told why another's call was refused", !p.admin(e, pick(p.keepers), token, "Why", object{"id": other.ID}, nil, 5*time.Second), e)
			}
		}
		for method, requests := range questions { // a random one
			k, request := pick(p.keepers), pick(requests)
			for range 3 {
				e := &Event{Node: k.Name, Who: method, ID: fmt.Sprint(request)}
				_, body := exchange(e, "POST", k.Admin+"/tollgate.v1.AdminService/"+method, map[string]string{"Authorization": "Bearer " + token, "Content-Type": "application/json"}, request, 20*time.Second)
				var got struct{ NextPageToken string }
				if json.Unmarshal(body, &got); e.Status == 0 {
					return
				}
				page, _ := base64.RawURLEncoding.DecodeString(got.NextPageToken)
				e.Text = string(body) + string(page)
				e.Names = slices.DeleteFunc(notForTenants.FindAllString(e.Text, -1), func(name string) bool { return strings.Contains(e.ID, name) })
				expect("D64 a tenant's token is told of no other tenant, key, region or node", len(e.Names) == 0, e)
				if method == "Why" && request["id"] == own.ID && own.ID != "" && own.Status != 401 && decided(e) {
					expect("D48 D64 a tenant's token is told why its own call was refused, and no operator's name", e.Status == 200 && !strings.Contains(e.Text, `"root"`), e)
				}
				if request["pageToken"] = got.NextPageToken; got.NextPageToken == "" {
					break
				}
			}
			return
		}
	})
}

// liftRevocations revokes a key, sometimes before it is put, and then tries every way of bringing it back.
func (p *player) liftRevocations(ctx context.Context) {
	p.apply(p.Token, nil, putTenant("risen"), putKey("risen:k"))
	for n := 0; sleep(ctx, ms(500, 1500)); n++ {
		key := fmt.Sprint("risen:", n)
		if n%2 == 0 {
			p.apply(p.Token, nil, putKey(key))
		}
		version := p.apply(p.Token, map[string]string{"key/" + key: "revoked"}, object{"revokeKey": object{"id": keyID(key)}}, putTenant("risen"))
		for _, lift := range []object{putKey(key), {"expireKey": object{"id": keyID(key)}}, {"putKey": object{"id": keyID(key), "tenant": "risen", "replaces": keyID("risen:k")}}, nil} {
			e := &Event{}
			if lift == nil {
				e = p.importOne(key)
			} else if rand.IntN(4) == 0 {
				p.admin(e, pick(p.keepers), p.Token, "Undo", object{"version": version}, nil, 3*time.Second)
			} else {
				p.admin(e, pick(p.keepers), p.Token, "Apply", object{"changes": []object{lift}}, nil, 3*time.Second)
			}
			time.Sleep(300 * time.Millisecond)
			if call := check(&Event{Who: "risen", Key: key, Min: max(version, e.Version)}, pick(p.gates), "", time.Second); decided(call) {
				expect("D13 no put, rotation, import or undo lifts a revocation", call.Reason == "key_revoked", call)
			}
		}
	}
}
