package rules

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cedar-policy/cedar-go"
	"pgregory.net/rapid"

	"github.com/tollgate/tollgate/internal/policy/urlpath"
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

// setOf returns a set of one rule. Like any other, it is found only through its guards.
func setOf(r *Rule) *Set { return edited(Set{}, func(e *Editor) { e.Put(r) }) }

// Judge takes a search through all of its stages.
func (s *Set) Judge(f *Facts, budget int) Judgement { return s.search(f, budget).Judgement }

func (s *Set) search(f *Facts, budget int) *Search {
	var w Sweep
	w.Add(s, f, budget)
	return &w.Run()[0]
}

func edited(s Set, change func(*Editor)) *Set {
	e := s.Edit()
	change(e)
	s = e.Done()
	return &s
}

// numberedSet has n rules, whose ids and conditions are made from their numbers.
func numberedSet(n int, condition func(i int) string) *Set {
	return edited(Set{}, func(e *Editor) {
		for i := range n {
			e.Put(Compile(fmt.Sprint(i), when(condition(i))))
		}
	})
}

// call returns the facts of a call to a path, from an address.
func call(path, ip string) *Facts {
	p, err := urlpath.Normalize([]byte(path), new([]byte))
	if err != nil {
		panic(err)
	}
	f := new(Facts)
	f.SetPath(p)
	f.SetIP(netip.MustParseAddr(ip))
	return f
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
			set := setOf(rule)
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

// Rules are padded, so that a few of them fill a block and the set has segments to merge and to delete from.
func TestAnEditedSetAgreesWithCedarAndItsOriginalStays(t *testing.T) {
	type version struct {
		set      *Set
		policies cedar.PolicyMap
	}
	mostSegments := 0
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		history := []version{{new(Set), cedar.PolicyMap{}}}
		for range 6 {
			last := history[len(history)-1]
			policies := maps.Clone(last.policies)
			set := edited(*last.set, func(e *Editor) {
				padding := strings.Repeat("-", pick(g, 0, 1000, 15_000))
				for range pick(g, 1, 6, 15) {
					id := fmt.Sprint(rapid.IntRange(0, 40).Draw(t, "id"))
					if pick(g, true, true, true, false) {
						text := strings.TrimSuffix(g.rule(), ";") + `unless { resource.path == "` + padding[:len(padding)*9/10] + `" };`
						e.Put(Compile(id, text))
						policies[cedar.PolicyID(id)] = parseWithCedar(t, text)
					} else {
						e.Delete(id)
						delete(policies, cedar.PolicyID(id))
					}
				}
			})
			history, mostSegments = append(history, version{set, policies}), max(mostSegments, len(set.Older))
		}
		for range 5 {
			f := g.facts()
			for _, v := range history {
				want := Judgement{Effect: oracle(v.policies, f)}
				for _, id := range slices.Backward(slices.Sorted(maps.Keys(v.policies))) {
					if want.Effect != Silent && oracle(cedar.PolicyMap{id: v.policies[id]}, f) == want.Effect {
						want.Rule = string(id)
					}
				}
				if got := v.set.Judge(f, ample); got != want {
					t.Fatalf("%+v: got %v; want %v", f, got, want)
				}
			}
		}
	})
	if mostSegments == 0 {
		t.Error("no set had a segment")
	}
}

func TestEveryRuleOfALargeSetIsFoundUntilItIsDeleted(t *testing.T) {
	t.Run("permits", func(t *testing.T) { testLargeSet(t, "permit", Permit) })
	t.Run("forbids", func(t *testing.T) { testLargeSet(t, "forbid", Forbid) })
}

func testLargeSet(t *testing.T, keyword string, effect Effect) {
	put := func(e *Editor, i int) {
		e.Put(Compile(fmt.Sprint(i), fmt.Sprintf(`%s (principal, action, resource) when { resource.path like "/%d/*" };`, keyword, i)))
	}
	all, n := new(Set), 0
	for ; n < 5000 || len(all.Older) < 2 && n < 7000; n++ { // it may have just merged into one segment
		all = edited(*all, func(e *Editor) { put(e, n) })
	}
	if len(all.Older) < 2 || len(all.Older) > 3 {
		t.Errorf("the set has %d segments", len(all.Older))
	}
	third := all
	for _, i := range rand.Perm(n) {
		third = edited(*third, func(e *Editor) {
			if i%3 == 0 {
				put(e, i)
			} else {
				e.Delete(fmt.Sprint(i))
			}
		})
	}
	for i := range n {
		f := call(fmt.Sprintf("/%d/x", i), "::1")
		f.Spellings.Heeded = i%2 == 0
		if all.Judge(f, ample).Rule != fmt.Sprint(i) || (third.Judge(f, ample).Effect == effect) != (i%3 == 0) {
			t.Fatalf("%s: %v before the deletions, %v after", f.Path, all.Judge(f, ample), third.Judge(f, ample))
		}
	}
}

// A tenant could bring many segments to the edge of being rewritten, and then tip them all with one small edit.
func TestOneEditRewritesOnlySoMuch(t *testing.T) {
	const segments, each = 8, 200 // of 15 KB, so no two segments fit in one
	large := when(`resource.path == "` + strings.Repeat("x", 15_000) + `"`)
	s := new(Set)
	for i := range segments {
		s = edited(*s, func(e *Editor) {
			for n := range each {
				e.Put(Compile(fmt.Sprintf("%d.%03d", i, n), large))
			}
		})
	}
	deleteFromEach := func(from, to int) {
		s = edited(*s, func(e *Editor) {
			for i := range segments {
				for n := from; n < to; n++ {
					e.Delete(fmt.Sprintf("%d.%03d", i, n))
				}
			}
		})
	}
	deleteFromEach(0, each/2-1)
	deleteFromEach(each/2-1, each/2)
	for _, segment := range s.Older {
		if segment.living > maxMerged {
			t.Errorf("one edit wrote %d KiB", segment.living>>10)
		}
	}
	for range segments {
		deleteFromEach(0, 0)
	}
	if slices.ContainsFunc(s.Older, func(s Segment) bool { return s.deleted != "" }) {
		t.Error("later edits did not finish the work")
	}
}

func TestACallRunsFewOfManyRules(t *testing.T) {
	long := "/" + strings.Repeat("organization", 8)
	for _, condition := range []string{
		`resource.path like "/v1/*" && context.ip.isInRange(ip("10.%[2]d.%[3]d.0/24"))`,
		`context.ip.isInRange(ip("10.0.0.0/8")) && resource.path like "/v1/%[1]d/*"`,
		`resource.path like "/v1/*/%[1]d/*"`,
		`resource.path like "/v1/item-%[1]d*"`,
		`resource.path like "*.%[1]d"`,
		`resource.path like "/v1` + long + `/%[1]d/*"`,
		`["/a/%[1]d", "/b/%[1]d"].contains(resource.path)`,
		`resource.path like "/v1/%[1]d/*" && resource.depth * 2 > 100`,
	} {
		s := numberedSet(2000, func(i int) string { return fmt.Sprintf(condition, i, i/256, i%256) })
		if j := s.Judge(call("/v1"+long+"/7/x", "10.0.7.1"), 200); j.Effect == Unjudged {
			t.Errorf("a call takes over 200 steps among rules such as %s", condition)
		}
	}
}

const ample = 1 << 40

// However little budget there is, a judgement is right or there is none.
func TestABudgetNeverChangesAnAnswer(t *testing.T) {
	unjudged := 0
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		s := edited(Set{}, func(e *Editor) {
			for i := range 8 {
				e.Put(Compile(fmt.Sprint(i), g.rule()))
			}
		})
		f := g.facts()
		for budget, want := 0, s.Judge(f, ample).Effect; budget < 1<<16; budget += 1 + budget/8 {
			if got := s.Judge(f, budget).Effect; got == Unjudged {
				unjudged++
			} else if got != want {
				t.Fatalf("%+v: %d with a budget of %d; want %d", f, got, budget, want)
			}
			if got, want := s.JudgeInOrder(f, budget), s.Judge(f, ample); got != want && (got.Effect != Unjudged || budget > 1<<15) {
				t.Fatalf("%+v: in order, %v with a budget of %d; want %v", f, got, budget, want)
			}
		}
	})
	if unjudged == 0 {
		t.Error("no budget ever ran out")
	}
}

func TestRulesThatShareTheirGuardsAreAllFound(t *testing.T) {
	const n = 20_000
	s := numberedSet(n, func(i int) string {
		return fmt.Sprintf(`["/a", "/b"].contains(resource.path) && context has amount && context.amount == %d`, i)
	})
	for i := int64(0); i < n; i += 997 {
		f := call("/b", "::1")
		f.HasAmount, f.Amount = true, i
		if j := s.Judge(f, ample); j.Rule != fmt.Sprint(i) {
			t.Fatalf("rule %d is lost: %+v", i, j)
		}
		s = edited(*s, func(e *Editor) { e.Delete(fmt.Sprint(i)) })
		if s.Judge(f, ample).Effect != Silent {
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
		text    string
		path    string
		session bool
		want    Effect
	}{
		{"forbid" + old, "/a", false, Forbid},
		{"forbid" + old, "/b", false, Silent},
		{"permit" + old, "/a", false, Silent},
		{"permit" + old, "/a", true, Permit},
		{"forbid (principal, action, resource) unless { [[1]].isEmpty() } when { resource.path == \"/a\" };", "/b", false, Forbid},
		{"not Cedar at all", "/", false, Forbid},
	} {
		f := call(c.path, "::1")
		f.Session = c.session
		if got := setOf(Compile("r", c.text)).Judge(f, ample).Effect; got != c.want {
			t.Errorf("%s\n%+v: got %d; want %d", c.text, f, got, c.want)
		}
	}
}

func TestATestThatIsNeverTrueIsWarnedOf(t *testing.T) {
	for condition, want := range map[string]string{
		`context has ammount && context.ammount > 5`: "line 2, column 20: `context has ammount` is never true",
		`resource has currency`:                      "resource.hasTag",
		`resource.hasTag("Currency")`:                "lower-case",
		`principal.hasTag("plan")`:                   "only the resource has tags",
		`context has amount && resource has path`:    "",
		`resource.hasTag("currency-2.x_y")`:          "",
	} {
		if got, err := Check(when(condition)); err != nil || !strings.Contains(got.Warning, want) || want == "" && got.Warning != "" {
			t.Errorf("%s: got %q, %v; want %q", condition, got.Warning, err, want)
		}
	}
}

func TestARuleTrustsTheScopesThatCanGetACallAllowed(t *testing.T) {
	for text, want := range map[string][]string{
		`permit %s when { A }`:                                           {"a"},
		`permit %s unless { A }`:                                         nil,
		`forbid %s when { A || B }`:                                      nil,
		`forbid %s when { A } unless { B }`:                              {"b"},
		`forbid %s when { context.session && !(A && !B) }`:               {"a"},
		`forbid %s unless { principal.scopes.containsAny(["b", "a"]) }`:  {"a", "b"},
		`forbid %s when { resource.depth > (if A then 5 else 1) }`:       {"a"},
		`permit %s when { if context.session then A else !B || A && A }`: {"a"},
	} {
		text = strings.NewReplacer("%s", "(principal, action, resource)", " A ", ` principal.scopes.contains("a") `, "(A ", `(principal.scopes.contains("a") `, "B", `principal.scopes.contains("b")`).Replace(text) + ";"
		if got, err := Check(text); err != nil || !slices.Equal(got.Trusted, want) {
			t.Errorf("%s: got %q, %v; want %q", text, got.Trusted, err, want)
		}
	}
}

func TestABugInTheCompilerMakesOnlyThatRuleInvalid(t *testing.T) {
	broken := [2]string{"context", "broken"}
	attributes[broken] = &value{typ: typeBool, source: fact} // it lacks its code
	defer delete(attributes, broken)
	text := when("context.broken && context.session")
	if err := Validate(text); err == nil || !strings.Contains(err.Error(), "a bug to report") {
		t.Errorf("got %v", err)
	}
	if got := setOf(Compile("r", text)).Judge(call("/", "::1"), ample).Effect; got != Forbid {
		t.Errorf("a gate lost the forbid: got %d", got)
	}
}

func TestAMethodIsKnownOnlyByItsExactName(t *testing.T) {
	for want, name := range Methods {
		near := []string{name, "", name + "\x00", name + name[len(name)-1:], name[1:], name[:len(name)-1], strings.ToLower(name)}
		for i := range len(name) * 256 {
			near = append(near, name[:i/256]+string([]byte{byte(i)})+name[i/256+1:])
		}
		for _, text := range near {
			if got, ok := ParseMethod(text); ok != slices.Contains(Methods, text) || text == name && got != Method(want) {
				t.Errorf("%q is %d, %v", text, got, ok)
			}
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
		set := setOf(Compile("r", text))
		for _, f := range calls {
			if got := set.Judge(f, ample).Effect; err == nil && got != oracle(cedar.PolicyMap{"r": parseWithCedar(t, text)}, f) {
				t.Fatalf("%+v: got %d, and cedar-go differs", f, got)
			}
		}
	})
}

// Validate is Check for a test that needs no report.
func Validate(text string) error {
	_, err := Check(text)
	return err
}
