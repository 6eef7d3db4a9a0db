package policy

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/table"
)

const (
	nowSeconds = 1_800_000_000
	nowMillis  = nowSeconds * 1000
	now        = nowSeconds * int64(time.Second)
)

type changes = []*tollgatev1.Change

func putTenant(t *tollgatev1.Tenant) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: t}}
}

func putRule(tenant, id, cedar string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: &tollgatev1.Rule{Tenant: tenant, Id: id, Cedar: cedar}}}
}

func deleteRule(tenant, id string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: &tollgatev1.RuleRef{Tenant: tenant, Id: id}}}
}

func putLimit(l *tollgatev1.Limit) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}
}

func rule(effect, condition string) string {
	return effect + " (principal, action, resource) when { " + condition + " };"
}

func ids(keys ...string) (packed []byte) {
	for _, key := range keys {
		id := HashKey([]byte(key))
		packed = append(packed, id[:]...)
	}
	return packed
}

func keys(profile uint32, names ...string) *nodev1.Keys {
	return &nodev1.Keys{Ids: ids(names...), Profiles: slices.Repeat([]uint32{profile}, len(names)), Expiries: make([]uint32, len(names))}
}

func sessions(key string, expiry int64, secrets ...SessionSecret) *nodev1.Sessions {
	s := new(nodev1.Sessions)
	for _, secret := range secrets {
		id := secret.ID()
		s.Ids, s.Keys, s.Expiries = append(s.Ids, id[:]...), append(s.Keys, ids(key)...), append(s.Expiries, expiry)
	}
	return s
}

func call(key, uri string, edits ...func(*Call)) *Call {
	c := &Call{Key: []byte(key), Method: []byte("GET"), URI: []byte(uri), IP: []byte("10.1.2.3")}
	for _, edit := range edits {
		edit(c)
	}
	return c
}

func session(token string) func(*Call) { return func(c *Call) { c.Session = []byte(token) } }
func method(m string) func(*Call)      { return func(c *Call) { c.Method = []byte(m) } }
func address(ip string) func(*Call)    { return func(c *Call) { c.IP = []byte(ip) } }
func amount(n string) func(*Call)      { return func(c *Call) { c.Amount = []byte(n) } }
func minVersion(v uint64) func(*Call)  { return func(c *Call) { c.MinVersion = v } }

func attr(name, value string) func(*Call) {
	return func(c *Call) { c.Attrs = append(c.Attrs, Attr{[]byte(name), []byte(value)}) }
}

// advance applies updates as the next versions.
func advance(t testing.TB, p *Policy, updates ...*nodev1.Update) {
	t.Helper()
	for _, u := range updates {
		u.Version = p.Version() + 1
		if err := p.Apply(u); err != nil {
			t.Fatal(err)
		}
	}
}

func decide(p *Policy, c *Call) *Verdict {
	v := new(Verdict)
	p.Decide(c, now, v)
	return v
}

var live, lapsed, ended, orphan = NewSessionSecret(), NewSessionSecret(), NewSessionSecret(), NewSessionSecret()

func sampleUpdates() []*nodev1.Update {
	return []*nodev1.Update{
		{Changes: changes{
			putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: true}),
			putTenant(&tollgatev1.Tenant{Id: "strict"}),
			putTenant(&tollgatev1.Tenant{Id: "late", AllowByDefault: true, Suspended: true}),
			putRule("", "blocked", rule("forbid", `context.ip.isInRange(ip("192.0.2.0/24"))`)),
			putRule("", "health", rule("permit", `resource.path == "/health"`)),
			putRule("acme", "admin", rule("forbid", `resource.path like "/admin/*" && !context.session`)),
			putRule("acme", "gone", rule("forbid", "true")),
			putRule("acme", "free", rule("forbid", `resource.hasTag("plan") && resource.getTag("plan") == "free"`)),
			putRule("acme", "double", rule("forbid", `context has amount && context.amount * 2 == 84`)),
			putRule("strict", "double", rule("permit", `context has amount && context.amount * 2 > 0`)),
			putRule("strict", "read", rule("permit", `resource.depth == 2 && principal.scopes.contains("read")`)),
			putRule("strict", "all-at-once", rule("permit", fmt.Sprintf(`principal == Key::"%x" && principal in Tenant::"strict" && `+
				`action == Action::"PUT" && resource.path == "/x" && resource.depth + 0 == 1 && !context.session && `+
				`resource.hasTag("a") && resource.getTag("a") == "b" && context.ip == ip("10.1.2.3") && principal.scopes.contains("write")`, ids("strict")))),
			putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100, WindowSeconds: 60}),
		}, Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}, {Number: 2, Tenant: "strict", Scopes: []string{"write", "read"}}, {Number: 3, Tenant: "late"}}},
		{Revoked: ids("revoked early", "never put"), Changes: changes{deleteRule("acme", "gone")}},
		{Keys: keys(1, "acme", "other", "clé d'accès", "revoked", "revoked early", "")},
		{Keys: &nodev1.Keys{Ids: ids("strict", "late", "expired", "expiring"), Profiles: []uint32{2, 3, 1, 1}, Expiries: []uint32{0, 0, nowSeconds, nowSeconds + 1}}},
		{Started: sessions("acme", nowMillis+1, live, ended), Ended: sessions("", 0, ended).Ids},
		{Started: sessions("acme", nowMillis, lapsed)},
		{Started: sessions("revoked", nowMillis+1, orphan), Revoked: ids("revoked")},
	}
}

func sample(t testing.TB) *Policy {
	p := New(Sizes{})
	t.Cleanup(p.Close)
	advance(t, p, sampleUpdates()...)
	return p
}

var answers = []struct {
	call *Call
	want Reason
	rule string
}{
	{call("acme", "/v1?x"), Allowed, ""},
	{call("clé d'accès", "/"), Allowed, ""},
	{call("expiring", "/", minVersion(7)), Allowed, ""},
	{call("acme", "/admin/x", session(live.Token(5))), Allowed, ""},

	{call(strings.Repeat("k", MaxKey+1), "/"), BadRequest, ""},
	{call("a\tb", "/"), BadRequest, ""},
	{call("a\xff", "/"), BadRequest, ""},
	{call("", "/a/../b", minVersion(99)), BadRequest, ""},
	{call("acme", "/", method("get")), BadRequest, ""},
	{call("acme", "/", address("")), BadRequest, ""},
	{call("acme", "/", address("010.1.2.3")), BadRequest, ""},
	{call("acme", "/", address("10.1.2.3:80")), BadRequest, ""},
	{call("acme", "/", address("fe80::1%eth0")), BadRequest, ""},
	{call("acme", "/", amount("1.5")), BadRequest, ""},
	{call("acme", "/", amount("+1")), BadRequest, ""},
	{call("acme", "/", amount("9223372036854775808")), BadRequest, ""},
	{call("acme", "/", attr("plan", "pro"), attr("PLAN", "free")), BadRequest, ""},
	{call("acme", "/", attr("", "x")), BadRequest, ""},
	{call("acme", "/", attr("plan", "a\nb")), BadRequest, ""},

	{call("unknown", "/", minVersion(8), session(live.Token(9))), VersionAhead, ""},
	{call("unknown", "/", session(live.Token(8))), SessionAhead, ""},
	{call("", "/", session(live.Token(8))), SessionAhead, ""},

	{call("", "/"), KeyUnknown, ""},
	{call(strings.Repeat("k", MaxKey), "/", session("junk")), KeyUnknown, ""},
	{call("revoked", "/", session(orphan.Token(7))), KeyRevoked, ""},
	{call("revoked early", "/"), KeyRevoked, ""},
	{call("never put", "/"), KeyRevoked, ""},
	{call("expired", "/", session("junk")), KeyExpired, ""},

	{call("acme", "/", session("junk")), SessionInvalid, ""},
	{call("acme", "/", session(strings.Replace(live.Token(5), "0000000000000005", "f000000000000005", 1))), SessionInvalid, ""},
	{call("acme", "/", session(NewSessionSecret().Token(5))), SessionInvalid, ""},
	{call("acme", "/", session(lapsed.Token(6))), SessionInvalid, ""},
	{call("acme", "/", session(ended.Token(5))), SessionInvalid, ""},
	{call("other", "/", session(live.Token(5))), SessionInvalid, ""},
	{call("late", "/", session(live.Token(5))), SessionInvalid, ""},

	{call("late", "/health"), TenantSuspended, ""},
	{call("acme", "/%61dmin/x"), Rule, "admin"},
	{call("acme", "/", attr("Plan", "free")), Rule, "free"},
	{call("acme", "/", address("::ffff:192.0.2.1")), Rule, "blocked"},
	{call("strict", "/a/b", address("192.0.2.1")), Rule, "blocked"},
	{call("acme", "/", amount("42")), Rule, "double"},
	{call("acme", "/", amount("-42")), Allowed, ""},
	{call("acme", "/", amount("9223372036854775807")), Rule, "double"},
	{call("strict", "/", amount("9223372036854775807")), NoRule, ""},
	{call("strict", "/health"), Allowed, "health"},
	{call("strict", "/a/b/"), Allowed, "read"},
	{call("strict", "/x", method("PUT"), attr("A", "b")), Allowed, "all-at-once"},
	{call("strict", "/x", method("PUT")), NoRule, ""},
}

func TestAnswersAreTheSameAppliedOrLoaded(t *testing.T) {
	applied, loaded := sample(t), New(Sizes{Keys: 1000, Sessions: 1000})
	defer loaded.Close()
	for _, u := range sampleUpdates() {
		u.Version = applied.Version()
		// Only a keeper's update holds a tenant with its suspension.
		proposable := slices.DeleteFunc(slices.Clone(u.Changes), func(c *tollgatev1.Change) bool { return c.GetPutTenant().GetSuspended() })
		if err := errors.Join(Validate(proposable), loaded.Load(u)); err != nil {
			t.Fatal(err)
		}
	}
	var v Verdict
	for _, p := range []*Policy{applied, loaded} {
		for _, c := range answers {
			p.Decide(c.call, now, &v)
			if v.Reason != c.want || string(v.Rule) != c.rule || (v.Fault != nil) != (c.want == BadRequest) || (v.Fault == nil && v.Version != 7) {
				t.Errorf("%q %q: %q by rule %q at %d (%v); want %q by %q", c.call.Key, c.call.URI, v.Reason, v.Rule, v.Version, v.Fault, c.want, c.rule)
			}
		}
	}
}

func TestABatchGetsTheAnswersOfSingleCalls(t *testing.T) {
	p := sample(t)
	for part := range slices.Chunk(answers, MaxBatch) {
		var calls []*Call
		var verdicts []*Verdict
		for _, c := range part {
			parsed := *c.call
			if addr, err := netip.ParseAddr(string(parsed.IP)); err == nil && addr.Zone() == "" {
				parsed.IP, parsed.Addr = nil, addr
			}
			calls, verdicts = append(calls, &parsed), append(verdicts, new(Verdict))
		}
		p.DecideAll(calls, now, verdicts, new(Workspace))
		for i, c := range part {
			want := decide(p, c.call)
			if want.alone = nil; !reflect.DeepEqual(verdicts[i], want) {
				t.Errorf("%q %q: got %+v, want %+v", c.call.Key, c.call.URI, verdicts[i], want)
			}
		}
	}
}

func TestVerdictNamesTheCallerAndTheVersionToWaitFor(t *testing.T) {
	p, id := sample(t), live.ID()
	var as, identified Verdict
	p.DecideAs(HashKey([]byte("acme")), &id, call("", "/admin/x"), now, &as)
	p.Identify(&Call{Key: []byte("acme"), Session: []byte(live.Token(5))}, now, &identified)
	for _, v := range []*Verdict{decide(p, call("acme", "/", session(live.Token(5)))), &as, &identified} {
		if v.Reason != Allowed || v.Tenant != "acme" || !v.HasSession || v.SessionID != id || v.KeyID != HashKey([]byte("acme")) {
			t.Errorf("got %+v", v)
		}
	}
	if v := decide(p, call("acme", "/", minVersion(8), session(live.Token(9)))); v.Needs != 9 {
		t.Errorf("needs %d; want 9", v.Needs)
	}
}

func TestLimitsThatMatchACall(t *testing.T) {
	p := sample(t)
	advance(t, p, &nodev1.Update{LimitAccounts: []uint32{3, 4, 5}, Changes: changes{
		putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "writes", WindowSeconds: 1, Method: "POST", PathPrefix: "/v1/", Cost: 5}),
		putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "mine", WindowSeconds: 1, Key: HashKey([]byte("other")).String()}),
		putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "deleted", WindowSeconds: 1}),
	}}, &nodev1.Update{LimitAccounts: []uint32{7}, Changes: changes{
		putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 5, WindowSeconds: 60}),
		{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: "acme", Name: "deleted"}}},
	}})
	for c, want := range map[*Call]string{
		call("acme", "/v1/x"):                    "api@7",
		call("acme", "/v2/x", method("POST")):    "api@7",
		call("other", "/%761/x", method("POST")): "api@7 mine@4 writes@3",
		call("acme", "/admin/x"):                 "",
		call("strict", "/health"):                "",
	} {
		var got []string
		for _, l := range decide(p, c).Limits {
			got = append(got, fmt.Sprintf("%s@%d", l.Name, l.Account))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s %s: charged to %v; want %s", c.Key, c.URI, got, want)
		}
	}
}

// Each version moves the keys to another tenant, and leaves only that tenant
// unsuspended and permitted, with only that version's session. Any mixture is refused.
func TestReadersSeeWholeVersions(t *testing.T) {
	const versions = 400
	p := New(Sizes{})
	names, secrets := make([]string, 200), make([]SessionSecret, versions+1)
	for i := range names {
		names[i] = fmt.Sprint("key", i)
	}
	for i := range secrets {
		secrets[i] = NewSessionSecret()
	}
	update := func(v int) *nodev1.Update {
		on, off := fmt.Sprint(v%2), fmt.Sprint(1-v%2)
		return &nodev1.Update{
			Changes: changes{
				putTenant(&tollgatev1.Tenant{Id: on}), putTenant(&tollgatev1.Tenant{Id: off, Suspended: true}),
				putRule(on, fmt.Sprint(v), rule("permit", "true")), deleteRule(off, fmt.Sprint(v-1)),
				putLimit(&tollgatev1.Limit{Tenant: on, Name: "api", WindowSeconds: 1}),
				putRule("", "off", rule("forbid", `principal in Tenant::"`+off+`"`)),
			},
			LimitAccounts: []uint32{uint32(v)},
			Profiles:      []*nodev1.Profile{{Number: uint32(v), Tenant: on}},
			Keys:          keys(uint32(v), names...),
			Started:       sessions(names[0], nowMillis+1, secrets[v]),
			Ended:         sessions("", 0, secrets[v-1]).Ids,
		}
	}
	advance(t, p, update(1))
	var readers sync.WaitGroup
	var duringPatch atomic.Bool
	for range 3 {
		readers.Go(func() {
			var v Verdict
			for i, last := 0, uint64(1); ; i, last = i+1, v.Version {
				c := call(names[i%len(names)], "/")
				if i%2 == 1 {
					c = call(names[0], "/", session(secrets[last].Token(last)))
				}
				if view := p.view.Load(); view != nil && view.patch.keys != nil {
					duringPatch.Store(true)
				}
				p.Decide(c, now, &v)
				switch over := c.Session != nil && v.Version > last; {
				case v.Reason == Stale:
					return
				case v.Version < last, over && v.Reason != SessionInvalid, !over && (v.Reason != Allowed || string(v.Rule) != fmt.Sprint(v.Version) || uint64(v.Limits[0].Account) != v.Version):
					t.Errorf("after version %d: %q by rule %q at %d", last, v.Reason, v.Rule, v.Version)
					return
				}
			}
		})
	}
	for v := 2; v <= versions; v++ {
		advance(t, p, update(v))
	}
	p.Close()
	readers.Wait()
	if !duringPatch.Load() {
		t.Skip("no reader ran beside the writer")
	}
}

func TestSessionsAreForgottenByLogTime(t *testing.T) {
	p := sample(t)
	secrets := make([]SessionSecret, 2000)
	for i := range secrets {
		secrets[i] = NewSessionSecret()
	}
	advance(t, p, &nodev1.Update{Started: sessions("acme", nowMillis+100_000, secrets...)})
	pass := func(from, to int64) {
		for ms := from; ms < to; ms += sweepEveryMillis {
			advance(t, p, &nodev1.Update{LogTime: nowMillis + ms})
		}
	}
	if pass(0, 100_000+sessionGraceMillis); p.Stats().Sessions < len(secrets) {
		t.Errorf("only %d sessions lasted through the grace", p.Stats().Sessions)
	}
	if pass(120_000, 160_000); p.Stats().Sessions != 0 {
		t.Errorf("%d sessions are remembered a minute after they expired", p.Stats().Sessions)
	}
}

func TestSessionsEndAtOnceWhenTheLogsTimeIsPutBack(t *testing.T) {
	p := sample(t)
	advance(t, p, &nodev1.Update{LogTime: nowMillis + 500_000, Started: sessions("acme", nowMillis+600_000, NewSessionSecret())})
	advance(t, p, &nodev1.Update{LogTime: nowMillis + 500_000, Started: sessions("acme", nowMillis+900_000, NewSessionSecret())})
	advance(t, p, &nodev1.Update{LogTime: nowMillis, EndedBefore: nowMillis + 900_000})
	if n := p.Stats().Sessions; n != 1 {
		t.Errorf("%d sessions are left, and only the last should be", n)
	}
}

func TestSessionsEndWithTheVersionThatPutsTheTimeBack(t *testing.T) {
	p, look := sample(t), func() {}
	p.sessions.Clear()
	p.sessions = table.New[sessionRow](0, func(expiry uint64) bool { look(); return p.isOver(expiry) }) // it is asked in the midst of the update
	var secrets []SessionSecret
	for range 20 {
		secrets = append(secrets, NewSessionSecret())
	}
	advance(t, p, &nodev1.Update{LogTime: nowMillis, Started: sessions("acme", nowMillis+600_000, secrets...)})
	before, wrong := p.Version(), 0
	look = func() {
		for _, s := range secrets {
			v := decide(p, call("acme", "/", func(c *Call) { c.Session = []byte(s.Token(before)) }))
			if (v.Reason == Allowed) != (v.Version == before) {
				wrong++
			}
		}
	}
	advance(t, p, &nodev1.Update{LogTime: nowMillis, EndedBefore: nowMillis + 900_000})
	if look(); wrong > 0 {
		t.Errorf("%d answers were not those of their version", wrong)
	}
}

func TestARefusedUpdateChangesNothing(t *testing.T) {
	p := sample(t)
	for name, u := range map[string]*nodev1.Update{
		"backward":        {Version: 6},
		"short column":    {Version: 8, Keys: &nodev1.Keys{Ids: ids("x")}},
		"short session":   {Version: 8, Started: &nodev1.Sessions{Ids: ids("x"), Expiries: []int64{1}}},
		"part of an id":   {Version: 8, Ended: []byte{1}},
		"unknown profile": {Version: 8, Keys: keys(4, "x")},
		"profile gap":     {Version: 8, Profiles: []*nodev1.Profile{{Number: 1 << 31}}},
		"empty change":    {Version: 8, Changes: changes{nil}},
	} {
		u.Revoked = ids("acme")
		if err, v := p.Apply(u), decide(p, call("acme", "/")); err == nil || v.Reason != Allowed || v.Version != 7 {
			t.Errorf("%s: %v, then %q at %d", name, err, v.Reason, v.Version)
		}
	}
}

func TestARuleThatCannotBeReadDenies(t *testing.T) {
	p := sample(t)
	advance(t, p, &nodev1.Update{Changes: changes{putRule("acme", "future", "forbid in a newer dialect;")}})
	if v := decide(p, call("acme", "/")); v.Reason != Rule || string(v.Rule) != "future" {
		t.Errorf("got %q by %q", v.Reason, v.Rule)
	}
}

func TestDecideAllocatesNothing(t *testing.T) {
	p := sample(t)
	u := &nodev1.Update{Changes: changes{deleteRule("acme", "double")}}
	for i := range 10 * len(ruleKinds) {
		u.Changes = append(u.Changes, putRule("acme", fmt.Sprint(i), benchRule(i)))
	}
	advance(t, p, u)
	var v Verdict
	for _, c := range []*Call{
		call("acme", "/%61dmin/x?y", session(live.Token(5)), amount("7"), attr("Plan", "pro"), address("2001:db8::1")),
		call("acme", "/admin/x"), call("clé d'accès", "/é"), call("unknown", "/"), call("acme", "//"), benchCall("acme", 1),
	} {
		if n := testing.AllocsPerRun(100, func() { p.Decide(c, now, &v) }); n > 0 {
			t.Errorf("%s %s: %v allocations", c.Key, c.URI, n)
		}
	}
}

func TestSecretsDoNotPrint(t *testing.T) {
	key := NewKey("acme")
	if !IsGeneratedKey(key.Reveal()) || IsGeneratedKey(key.Reveal()[:5]+"!"+key.Reveal()[6:]) || CheckKey([]byte(key.Reveal())) != nil {
		t.Errorf("%s: the checksum is wrong, or checks nothing", key.Reveal())
	}
	var out bytes.Buffer
	for _, secret := range []any{key, &key, live} {
		fmt.Fprintf(&out, "%v %+v %#v %s %x ", secret, secret, secret, secret, secret)
		slog.New(slog.NewJSONHandler(&out, nil)).Info("", "secret", secret)
	}
	if n := strings.Count(out.String(), "[secret]"); n != 3*6 {
		t.Errorf("a secret was shown: %s", &out)
	}
}

func FuzzApply(f *testing.F) {
	for _, u := range sampleUpdates() {
		u.Version = 8
		wire, _ := proto.Marshal(u)
		f.Add(wire)
	}
	f.Fuzz(func(t *testing.T, wire []byte) {
		u := new(nodev1.Update)
		if proto.Unmarshal(wire, u) != nil {
			return
		}
		_ = Validate(u.Changes)
		p := sample(t)
		err := p.Apply(u)
		for _, c := range answers {
			if v := decide(p, c.call); err != nil && v.Reason != c.want || c.want == KeyRevoked && v.Reason != KeyRevoked {
				t.Fatalf("%q became %q after an update (%v)", c.want, v.Reason, err)
			}
		}
	})
}

func FuzzDecide(f *testing.F) {
	for _, c := range answers {
		f.Add(c.call.Key, c.call.Session, c.call.Method, c.call.URI, c.call.IP, c.call.Amount, []byte("plan"), []byte("pro"))
	}
	p := sample(f)
	f.Fuzz(func(t *testing.T, key, token, method, uri, ip, amount, name, value []byte) {
		v := decide(p, &Call{Key: key, Session: token, Method: method, URI: uri, IP: ip, Amount: amount, Attrs: []Attr{{name, value}}})
		if v.Reason != Allowed {
			return
		}
		if !slices.Contains([]string{"acme", "other", "clé d'accès", "expiring", "strict"}, string(key)) {
			t.Fatalf("key %q was allowed", key)
		}
		if len(token) > 0 && (v.SessionID != live.ID() || string(key) != "acme") {
			t.Fatalf("token %q was honored", token)
		}
	})
}

// A decision that took the writer's lock would never return.
func TestADecisionNeverWaitsForTheWriter(t *testing.T) {
	p := sample(t)
	p.writer.Lock()
	defer p.writer.Unlock()
	for _, c := range answers {
		decide(p, c.call)
	}
}
