package rules

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cedar-policy/cedar-go"
	"pgregory.net/rapid"
)

func parseWithCedar(t interface{ Fatal(...any) }, text string) *cedar.Policy {
	var p cedar.Policy
	if err := p.UnmarshalCedar([]byte(text)); err != nil {
		t.Fatal(err)
	}
	return &p
}

// oracle is what cedar-go says of some policies, but that a forbid that errors denies.
func oracle(policies cedar.PolicyMap, f *Facts) Effect {
	entities, request := f.cedar()
	decision, result := cedar.Authorize(policies, entities, request)
	for _, e := range result.Errors {
		if policies[e.PolicyID].Effect() == cedar.Forbid {
			return Forbid
		}
	}
	switch {
	case decision == cedar.Allow:
		return Permit
	case len(result.Reasons) > 0:
		return Forbid
	}
	return Silent
}

// indexed returns a set in which a rule is found only through its guards.
func indexed(r *Rule) *Set {
	var s Set
	e := s.Edit()
	for i := range maxFew {
		e.Put(&Rule{assemble(fmt.Sprint("filler", i), Forbid, no), no})
	}
	e.Put(r)
	return &s
}

func TestARuleAgreesWithCedar(t *testing.T) {
	seen := map[Effect]int{}
	rapid.Check(t, func(t *rapid.T) {
		for range 10 {
			g := &generator{T: t}
			text := g.rule()
			if err := Validate(text); err != nil {
				t.Fatalf("%s\n%v", text, err)
			}
			if err := validateWithCedar(t, text); err != nil {
				t.Fatalf("only cedar-go refuses\n%s\n%v", text, err)
			}
			rule, policy := Compile("r", text), parseWithCedar(t, text)
			set := indexed(rule)
			for range 12 {
				f := g.facts()
				got, want := set.Judge(f, ample).Effect, oracle(cedar.PolicyMap{"r": policy}, f)
				if seen[want]++; got != want {
					t.Fatalf("%s\n%+v\ngot %d; want %d", text, f, got, want)
				}
			}
		}
	})
	if len(seen) != 3 {
		t.Errorf("the generator did not reach every effect: %v", seen)
	}
}

func TestAnEditedSetAgreesWithCedarAndItsOriginalStays(t *testing.T) {
	type version struct {
		set      Set
		policies cedar.PolicyMap
	}
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		history := []version{{policies: cedar.PolicyMap{}}}
		for range 3 {
			next := version{history[len(history)-1].set, cedar.PolicyMap{}}
			for id, p := range history[len(history)-1].policies {
				next.policies[id] = p
			}
			for e, n := next.set.Edit(), pick(g, 1, 6, 25); n > 0; n-- {
				id := fmt.Sprint(rapid.IntRange(0, 40).Draw(t, "id"))
				if text := g.rule(); pick(g, true, true, true, false) {
					e.Put(Compile(id, text))
					next.policies[cedar.PolicyID(id)] = parseWithCedar(t, text)
				} else {
					e.Delete(id)
					delete(next.policies, cedar.PolicyID(id))
				}
			}
			history = append(history, next)
		}
		for range 10 {
			f := g.facts()
			for _, v := range history {
				got, want := v.set.Judge(f, ample), oracle(v.policies, f)
				if got.Effect != want {
					t.Fatalf("%+v: got %v; want %v", f, got, want)
				}
				if named := v.policies[cedar.PolicyID(got.Rule)]; want != Silent && (named == nil || oracle(cedar.PolicyMap{"": named}, f) != want) {
					t.Fatalf("%+v: rule %q is named, and did not decide", f, got.Rule)
				}
			}
		}
	})
}

func TestEveryRuleOfALargeSetIsFoundUntilItIsDeleted(t *testing.T) {
	const n = 2000
	var all Set
	for i, e := 0, all.Edit(); i < n; i++ {
		e.Put(Compile(fmt.Sprint(i), fmt.Sprintf(`permit (principal, action, resource) when { resource.path like "/%d/*" };`, i)))
	}
	even := all
	for i, e := 1, even.Edit(); i < n; i += 2 {
		e.Delete(fmt.Sprint(i))
	}
	for i := range n {
		f := &Facts{Path: fmt.Sprintf("/%d/x", i)}
		if all.Judge(f, ample).Rule != fmt.Sprint(i) || (even.Judge(f, ample).Effect == Permit) != (i%2 == 0) {
			t.Fatalf("%s: %v before the deletions, %v after", f.Path, all.Judge(f, ample), even.Judge(f, ample))
		}
	}
}

func TestRulesThatShareAPathSpreadOutByAddress(t *testing.T) {
	var s Set
	for i, e := 0, s.Edit(); i < 1000; i++ {
		e.Put(Compile(fmt.Sprint(i), when(fmt.Sprintf(`resource.path like "/v1/*" && context.ip.isInRange(ip("10.%d.%d.0/24"))`, i/256, i%256))))
	}
	if n := len(s.index.byGuard.find(newGuard(byFolder, 0, "/v1/").hash)); n > 1 {
		t.Errorf("every call under /v1/ runs %d rules", n)
	}
}

const ample = 1 << 40

// However little budget there is, a judgement is right or there is none.
func TestABudgetNeverChangesAnAnswer(t *testing.T) {
	unjudged := 0
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		var s Set
		for i, e := 0, s.Edit(); i < 8; i++ {
			e.Put(Compile(fmt.Sprint(i), g.rule()))
		}
		f := g.facts()
		for budget, want := 0, s.Judge(f, ample).Effect; budget < 1<<16; budget += 1 + budget/8 {
			if got := s.Judge(f, budget).Effect; got == Unjudged {
				unjudged++
			} else if got != want {
				t.Fatalf("%+v: %d with a budget of %d; want %d", f, got, budget, want)
			}
		}
	})
	if unjudged == 0 {
		t.Error("no budget ever ran out")
	}
}

func TestARuleJoinsOneLargeCrowdAtMost(t *testing.T) {
	var s Set
	const n = 2 * maxCrowd
	for i, e := 0, s.Edit(); i < n; i++ {
		e.Put(Compile(fmt.Sprint(i), when(fmt.Sprintf(`["/a", "/b"].contains(resource.path) && resource.depth == %d`, i))))
	}
	if crowd := len(s.index.byGuard.find(newGuard(byPath, 0, "/a").hash)); crowd > maxCrowd+1 {
		t.Errorf("%d rules are filed under each of two paths", crowd)
	}
	if j := s.Judge(&Facts{Path: "/b", Depth: n - 1}, ample); j.Effect != Forbid {
		t.Errorf("the last rule is lost: %+v", j)
	}
}

func TestNoCrowdIsSlowToJoin(t *testing.T) {
	var s Set
	e := s.Edit()
	const n = 4 * maxCrowd
	for i := range n {
		e.Put(Compile(fmt.Sprint(i), when(fmt.Sprintf(`resource.path == "/a" && resource.depth == %d`, i))))
	}
	var paths []string
	for i := range 1000 {
		paths = append(paths, fmt.Sprintf(`"/%d"`, i))
	}
	for i := range 100 {
		e.Put(Compile(fmt.Sprint("set", i), when("["+strings.Join(paths, ",")+"].contains(resource.path)")))
	}
	for _, page := range s.index.byGuard.list {
		if len(page.entries) > 2*maxCrowd {
			t.Fatalf("a page has %d entries", len(page.entries))
		}
	}
	if crowd := len(s.index.byGuard.find(newGuard(byPath, 0, "/7").hash)); crowd > maxCompany/len(paths)+1 {
		t.Errorf("%d rules are filed under each of a thousand paths", crowd)
	}
	for i := n - 100; i < n; i++ {
		call := &Facts{Path: "/a", Depth: int64(i)}
		if j := s.Judge(call, ample); j.Rule != fmt.Sprint(i) {
			t.Fatalf("rule %d is lost: %+v", i, j)
		}
		if e.Delete(fmt.Sprint(i)); s.Judge(call, ample).Effect != Silent {
			t.Fatalf("rule %d outlives its deletion", i)
		}
	}
}

func when(condition string) string {
	return "forbid (principal, action, resource)\nwhen { " + condition + " };"
}

var invalid = []struct{ text, want string }{
	{"", "line 1, column 1: the rule ends too soon"},
	{"allow (principal, action, resource);", "line 1, column"},
	{"permit (principal, action, resource)", "line 1, column 37: the rule ends too soon"},
	{"permit (principal, action, resource);\n forbid (principal, action, resource);", "line 2, column 2: a rule is one policy"},
	{`permit (principal, action == Action::"FETCH", resource);`, "line 1, column 30: unrecognized action"},
	{when(`resource.path == `), "line 2, column"},
	{when(`resource.path == "open`), "line 2, column"},
	{when(`resource.paht == "/"`), "line 2, column 17: attribute `paht`"},
	{when(`context.amount > 5`), "test `context has amount` first"},
	{when(`resource.getTag("plan") == "free"`), "test `resource.hasTag(…)` first"},
	{when(`context has amount || context.amount > 5`), "line 2, column"},
	{"permit (principal, action, resource)\nwhen { true }\nunless { resource.path < 3 };", "line 3, column 19"},
	{when(`context.ip.isInRange(ip("10.0.0.0/33"))`), "line 2, column"},
	{when(strings.Repeat("(", 40) + "true" + strings.Repeat(")", 40)), "nest at most 32 deep"},
	{when(strings.Repeat("true && ", 3000) + "true"), "bytes long"},
	{when(strings.Repeat("!", 5000) + "true"), "nest at most 32 deep"},
	{when(strings.Repeat("1+", 3000) + "1 > 0"), "more than 4096 terms"},
	{when(strings.Repeat("(", 30) + "context" + strings.Repeat(" has ip.b.c.d)", 30)), "nothing that a rule sees is nested"},
	{when(`resource.path like "/admin\u{2a}"`), `write * for any text, or \* for a star`},
	{when(`resource.path like "/admin\u{0_02A}"`), `write * for any text`},
	{when(`resource.path like "/admin\x2a"`), `write * for any text`},
	{when("true // no\r && false\n"), "carriage return"},
	{when(strings.Repeat("{a:context,b:", 30) + "1" + strings.Repeat("}.a.amount", 30) + " > 1"), "cannot build a record; compare each fact"},
	{when(`[[resource.depth],[1,-1],[2,-2]].isEmpty()`), "a set holds only literals and facts"},
	{when(`decimal("1.5").lessThan(decimal("2.5"))`), "give amounts as whole numbers"},
	{when(`resource.hasTag(resource.path)`), "takes a literal name"},
	{when(`Key::"nobody".scopes.isEmpty()`), "as in principal.scopes"},
	{when(`context has colour && colour`), "is not a variable"},
	{when(`resource.path in ["/a"]`), "[a, b].contains(x)"},
	{when(`resource.path.startsWith("/a")`), "use like"},
	{when("[1" + strings.Repeat(",1", 1000) + "].containsAll([resource.depth" + strings.Repeat(",2", 1000) + "])"), "too many pairs"},
	{`forbid (principal == Tenant::"acme", action, resource);`, "the principal is a Key in a Tenant"},
	{`forbid (principal == Key::"k", action, resource == Resource::"r") when { context.amount > 5 };`, "test `context has amount` first"},
}

func TestValidateSaysWhereAndWhy(t *testing.T) {
	for _, c := range invalid {
		if err := Validate(c.text); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.120s\ngot %v; want %q", c.text, err, c.want)
		}
	}
}

func documented(t testing.TB) (texts []string) {
	page, err := os.ReadFile("../../../docs/rules.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range regexp.MustCompile("(?s)```cedar\n(.*?)```").FindAllSubmatch(page, -1) {
		texts = append(texts, string(m[1]))
	}
	return texts
}

func TestOrdinaryRulesAreValid(t *testing.T) {
	for _, text := range append(documented(t),
		"@id(\"x;\") // one; two {\npermit (principal, action, resource); // done",
		when(`resource.path == "\";[[["`),
		"permit (principal, action, resource) when { context has amount } when { context.amount < 5 };",
		when(strings.Repeat(`context.ip.isInRange(ip("10.0.0.0/8")) || `, 300)+"false"),
		when(numbered(`resource.hasTag("%d") && `, 600)+"true"),
		when("["+numbered("%d,", 3000)+"].contains(resource.depth)"),
		when("["+numbered("%d,", 20)+"].contains(resource.depth * 2 + 1)"),
		when("["+numbered(`"%d",`, 2000)+"].containsAll(principal.scopes)"),
		when(`resource.path == (`+numbered(`if resource.depth==%d then "/a" else `, 300)+`"/")`),
		when(numbered(`(if resource.hasTag("%d") then 1 else 0) + `, 300)+"0 > 2"),
		when(`resource.hasTag("c") && [resource.getTag("c"), resource.path].containsAny(principal.scopes)`),
	) {
		if err := Validate(text); err != nil {
			t.Errorf("%.200s\nis invalid: %v", text, err)
		}
	}
}

func numbered(format string, n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

func TestASavedRuleThatIsNoLongerValidFailsWhereItsFaultIs(t *testing.T) {
	const old = ` (principal, action, resource) when { resource.path like "/a*" && (context.session || {a: 1}.a == 2) };`
	for _, c := range []struct {
		text string
		call Facts
		want Effect
	}{
		{"forbid" + old, Facts{Path: "/a"}, Forbid},
		{"forbid" + old, Facts{Path: "/b"}, Silent},
		{"permit" + old, Facts{Path: "/a"}, Silent},
		{"permit" + old, Facts{Path: "/a", Session: true}, Permit},
		{"forbid (principal, action, resource) unless { [[1]].isEmpty() } when { resource.path == \"/a\" };", Facts{Path: "/b"}, Forbid},
		{"not Cedar at all", Facts{Path: "/"}, Forbid},
	} {
		if got := indexed(Compile("r", c.text)).Judge(&c.call, ample).Effect; got != c.want {
			t.Errorf("%s\n%+v: got %d; want %d", c.text, c.call, got, c.want)
		}
	}
}

func TestAForbidThatHeadSlipsPastIsWarnedOf(t *testing.T) {
	for text, want := range map[string]bool{
		`forbid (principal, action == Action::"GET", resource);`:                                     true,
		`forbid (principal, action in [Action::"GET", Action::"POST"], resource);`:                   true,
		when(`action == Action::"GET" && resource.path == "/a" || resource.path == "/b"`):            true,
		when(`action != Action::"HEAD"`):                                                             true,
		`forbid (principal, action in [Action::"GET", Action::"HEAD"], resource);`:                   false,
		when(`(action == Action::"HEAD" || action == Action::"GET") && resource.path like "/a*"`):    false,
		`forbid (principal, action, resource) unless { action == Action::"GET" };`:                   false,
		`forbid (principal, action == Action::"DELETE", resource) when { resource.path == "/GET" };`: false,
		`permit (principal, action == Action::"GET", resource);`:                                     false,
	} {
		if got := Warning(text); (got != "") != want {
			t.Errorf("%s\ngot %q", text, got)
		}
	}
}

// What a rule allocates while it is compiled shows how much work it is, on any machine.
func TestCompilingTakesNoMoreThanItsCost(t *testing.T) {
	for name, condition := range hostile {
		text := when(condition)
		if objects := testing.AllocsPerRun(1, func() { indexed(Compile("r", text)) }); objects > float64(Cost(text)/(25*time.Nanosecond)) {
			t.Errorf("%s: %v allocations for a cost of %v", name, objects, Cost(text))
		}
	}
}

func TestEveryMethodIsAnAction(t *testing.T) {
	if !strings.Contains(schemaText, "action "+strings.Join(Methods, ", ")+" appliesTo") {
		t.Errorf("the schema's actions are not %v", Methods)
	}
}

func FuzzRule(f *testing.F) {
	for _, c := range invalid {
		f.Add(c.text)
	}
	for _, text := range documented(f) {
		f.Add(text)
	}
	calls := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *Facts { return (&generator{T: t}).facts() }), 20, 20).Example(1)
	for i := range 50 {
		f.Add(rapid.Custom(func(t *rapid.T) string { return (&generator{T: t}).rule() }).Example(i))
	}
	f.Fuzz(func(t *testing.T, text string) {
		err := Validate(text)
		if _, placed := errors.AsType[*Error](err); err != nil && !placed {
			t.Fatalf("no position in %v", err)
		}
		set := indexed(Compile("r", text))
		for _, f := range calls {
			if got := set.Judge(f, ample).Effect; err == nil && got != oracle(cedar.PolicyMap{"r": parseWithCedar(t, text)}, f) {
				t.Fatalf("%+v: got %d, and cedar-go differs", f, got)
			}
		}
	})
}
