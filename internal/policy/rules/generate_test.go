package rules

import (
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"pgregory.net/rapid"
)

// Rules and calls are drawn from the same few words, so that they often meet.
var (
	someKeys     = [][16]byte{{0xab}, {0xcd}}
	someKeyIDs   = []string{"ab" + strings.Repeat("0", 30), "cd" + strings.Repeat("0", 30), "AB" + strings.Repeat("0", 30), "ab", "nobody"}
	someTenants  = []string{"acme", "globex"}
	someScopes   = []string{"admin", "read", "write"}
	someTags     = []string{"currency", "plan"}
	someValues   = []string{"", "eur", "usd", "e*r", "é", "read", "/a"}
	someSegments = []string{"a", "b", "ab", "a.json", "*", "é", strings.Repeat("long", 70)}
	someNumbers  = []int64{math.MinInt64, -5, 0, 1, 2, 3, 100, 101, math.MaxInt64}
	someIPs      = []string{"10.0.0.1", "10.1.2.3", "10.1.3.3", "11.0.0.0", "127.0.0.9", "224.0.0.1", "::1", "ff02::1", "2001:db8::1", "2001:db9::1", "::a00:1"}
)

type generator struct {
	*rapid.T
}

func pick[V any](g *generator, from ...V) V { return rapid.SampledFrom(from).Draw(g.T, "") }

func some[V any](g *generator, least, most int, from ...V) []V {
	return rapid.SliceOfN(rapid.SampledFrom(from), least, most).Draw(g.T, "")
}

func (g *generator) list(format string, from ...string) string {
	items := some(g, 1, 3, from...)
	for i := range items {
		items[i] = fmt.Sprintf(format, items[i])
	}
	return "[" + strings.Join(items, ", ") + "]"
}

func (g *generator) path() string {
	if segments := some(g, 0, 3, someSegments...); len(segments) > 0 {
		return "/" + strings.Join(segments, "/") + pick(g, "", "", "/")
	}
	return "/"
}

func (g *generator) facts() *Facts {
	f := call(g.path(), pick(g, someIPs...))
	f.Key, f.Tenant, f.Method, f.Session = pick(g, someKeys...), pick(g, someTenants...), pick[Method](g, 0, 1, 2, 8), pick(g, false, true)
	f.Scopes = slices.Compact(slices.Sorted(slices.Values(some(g, 0, 3, someScopes...))))
	if f.HasAmount = pick(g, true, true, false); f.HasAmount {
		f.Amount = pick(g, someNumbers...)
	}
	f.Host, f.Plan = pick(g, someValues...), pick(g, someValues...)
	for _, name := range someTags {
		if pick(g, true, false) {
			f.Tags = append(f.Tags, Tag{name, pick(g, someValues...)})
		}
	}
	return f
}

func (g *generator) rule() string {
	key, tenant, method := pick(g, someKeyIDs...), pick(g, someTenants...), pick(g, Methods[:3]...)
	text := fmt.Sprintf("%s (%s, %s, %s)", pick(g, "permit", "forbid"),
		pick(g, "principal", "principal", "principal", "principal is Key", `principal == Key::"`+key+`"`, `principal in Key::"`+key+`"`,
			`principal in Tenant::"`+tenant+`"`, `principal is Key in Tenant::"`+tenant+`"`),
		pick(g, "action", "action", "action", `action == Action::"`+method+`"`, `action in Action::"`+method+`"`, "action in "+g.list("Action::%q", Methods...)),
		pick(g, "resource", "resource is Resource"))
	for range pick(g, 1, 1, 1, 2, 0) {
		text += fmt.Sprintf("\n%s { %s }", pick(g, "when", "when", "unless"), g.condition(pick(g, 0, 1, 2, 3)))
	}
	return text + ";"
}

func (g *generator) condition(depth int) string {
	if depth == 0 {
		return "(" + pick(g, g.pathTest, g.pathTest, g.addressTest, g.numberTest, g.tagTest, g.hostTest, g.keyTest, g.otherTest, g.anyTest, g.anyTest)() + ")"
	}
	format := pick(g, "(%s && %s)", "(%s && %s)", "(%s || %s)", "(!%s)", "(if %s then %s else %s)", "(%s == false)", "(true == %s)", "(%s != %s)")
	var parts []any
	for range strings.Count(format, "%s") {
		parts = append(parts, g.condition(pick(g, 0, depth-1)))
	}
	return fmt.Sprintf(format, parts...)
}

func (g *generator) hostTest() string {
	host := fmt.Sprintf("%q", pick(g, someValues...))
	return pick(g, "resource.host == "+host, "resource.host like "+host, g.list("%q", someValues...)+".contains(resource.host)", "resource has host",
		"principal.plan == "+host, "principal.plan like "+host, g.list("%q", someValues...)+".contains(principal.plan)", "principal has plan")
}

func (g *generator) pathTest() string {
	pattern := strings.Join(some(g, 0, 5, "/", "*", "/a", "/a/", "/b/", "b", ".json", `\*`, "é", "/"+someSegments[6]+"/"), "")
	return pick(g, `resource.path like "`+pattern+`"`, `resource.path like "`+pattern+`*"`, `resource.path like "*`+pattern+`"`,
		`resource.path like "`+g.path()+`*"`, `resource.path == "`+g.path()+`"`, `"`+g.path()+`" != resource.path`,
		g.list("%q", "/", "/a", "/a/b")+".contains(resource.path)")
}

func (g *generator) addressTest() string {
	addr := netip.MustParseAddr(pick(g, someIPs...))
	within := fmt.Sprintf(`isInRange(ip("%s/%d"))`, addr, rapid.IntRange(0, addr.BitLen()).Draw(g.T, "bits"))
	return pick(g, "context.ip."+within, "context.ip."+within, "context.ip."+pick(g, "isIpv4()", "isIpv6()", "isLoopback()", "isMulticast()",
		`isInRange(ip("::ffff:a00:0/104"))`), fmt.Sprintf(`context.ip == ip("%s")`, addr), g.list("ip(%q)", someIPs...)+".contains(context.ip)")
}

func (g *generator) numberTest() string {
	fact, n := pick(g, "context.amount", "resource.depth"), pick(g, someNumbers...)
	compare := pick(g, "<", "<=", ">", ">=", "==", "!=")
	return "context has amount && " + pick(g, fmt.Sprint(fact, " ", compare, " ", n), fmt.Sprint(n, " ", compare, " ", fact), "[1, 100].contains("+fact+")")
}

func (g *generator) tagTest() string {
	name := pick(g, "currency", "plan", "Plan")
	tag := fmt.Sprintf("resource.getTag(%q)", name)
	return fmt.Sprintf("resource.hasTag(%q) && ", name) + pick(g, "true", fmt.Sprintf("%s %s %q", tag, pick(g, "==", "!=", "like"), pick(g, someValues...)),
		tag+` like "e*"`, tag+` like "*"`, g.list("%q", someValues...)+".contains("+tag+")")
}

func (g *generator) keyTest() string {
	scopes := g.list("%q", someScopes...)
	return pick(g, fmt.Sprintf("principal.scopes.contains(%q)", pick(g, someScopes...)), "principal.scopes.containsAll("+scopes+")",
		"principal.scopes.containsAny("+scopes+")", scopes+".containsAny(principal.scopes)", "principal.scopes.isEmpty()",
		"principal in "+g.list("Key::%q", someKeyIDs...), "principal in "+g.list("Tenant::%q", someTenants...))
}

func (g *generator) otherTest() string {
	if pick(g, true, false) {
		return pick(g, "true", "false", "context.session", "context has amount", "resource has path", `action != Action::"GET"`, "principal is Tenant")
	}
	return pick(g, "context has amount && context.amount * 2 > 100", "context has amount && -context.amount < resource.depth",
		`context has colour && context.colour == "red"`, `resource == Resource::"call"`, `resource in Resource::"other"`,
		`context["session"]`, `principal.hasTag("plan")`, `resource.hasTag("") && resource.getTag("") like "*"`, `"\u{e9}\x41" == "éA"`)
}

// anyTest applies any operator to any terms of the right types.
func (g *generator) anyTest() string {
	t := pick(g, "Long", "Long", "String", "String", "ipaddr", "Key", "Action", "Bool")
	formats := []string{"T == T", "T != T", "S.contains(T)", "S.containsAll(S)", "S.containsAny(S)", "S == S", "S.isEmpty()"}
	formats = append(formats, map[string][]string{
		"Long":   {"T < T", "T <= T", "T > T", "T >= T", "T < T", "T == T"},
		"String": {`T like "*r*"`, `T like "/a"`, `T like "e*"`},
		"ipaddr": {"T.isInRange(T)", "T.isInRange(T)", "T.isIpv4()", "T.isIpv6()", "T.isLoopback()", "T.isMulticast()"},
		"Key":    {"T in T", "T in S", `T in Tenant::"acme"`, `T is Key in [Tenant::"acme"]`, "T is Action", "T == action"},
		"Action": {"T in T", "T in S"},
	}[t]...)
	test := placeholder.ReplaceAllStringFunc(pick(g, formats...), func(p string) string {
		if p == "S" {
			return g.set(t, pick(g, 0, 0, 1))
		}
		return g.term(t, pick(g, 0, 0, 1, 2))
	})
	return `context has amount && resource.hasTag("plan") && ` + test
}

var placeholder = regexp.MustCompile(`\b[ST]\b`)

func (g *generator) flag() string {
	return pick(g, "context.session", "resource.depth > 1", "context.amount + 1 > 3", "true")
}

func (g *generator) term(t string, depth int) string {
	switch {
	case depth > 0 && t == "Long" && pick(g, true, true, false):
		return "(" + pick(g, g.term(t, depth-1)+pick(g, " + ", " - ", " * "), "-") + g.term(t, depth-1) + ")"
	case depth > 0:
		return fmt.Sprintf("(if %s then %s else %s)", g.flag(), g.term(t, depth-1), g.term(t, 0))
	}
	return pick(g, map[string][]string{
		"Long":   {"context.amount", "resource.depth", "(-1)", fmt.Sprintf("(%d)", pick(g, someNumbers...))},
		"String": {"resource.path", "resource.host", "principal.plan", `resource.getTag("plan")`, fmt.Sprintf("%q", pick(g, someValues...))},
		"ipaddr": {"context.ip", fmt.Sprintf(`ip("%s%s")`, pick(g, someIPs...), pick(g, "", "/4", "/8", "/32"))},
		"Key":    {"principal", fmt.Sprintf("Key::%q", pick(g, someKeyIDs...))},
		"Action": {"action", fmt.Sprintf("Action::%q", pick(g, Methods[:3]...))},
		"Bool":   {"context.session", "true", "false"},
	}[t]...)
}

func (g *generator) set(t string, depth int) string {
	switch {
	case depth > 0:
		return fmt.Sprintf("(if %s then %s else %s)", g.flag(), g.set(t, 0), g.set(t, 0))
	case t == "String":
		return pick(g, "principal.scopes", g.list("%q", "read", "write", "admin", "eur"))
	}
	return "[" + g.term(t, 0) + pick(g, "", ", "+g.term(t, 0)) + "]"
}
