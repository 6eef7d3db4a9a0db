package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// firstToMatch judges a call with no index.
func firstToMatch(all []*Rule, f *Facts) (j Judgement) {
	for _, r := range all { // which are in order of id
		if effect := r.Standalone().Judge(f, new(ample)); effect > j.Effect {
			j = Judgement{effect, r.program.id()}
		}
	}
	return j
}

func TestAnIndexFindsEveryPatternThatMatches(t *testing.T) {
	matched, tables := 0, 0
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		text := func(most int) string {
			return strings.Join(some(g, 1, most, "a", "b", "A", "ab", "@", "`", "é", "É", "\u212a", "k", "x/x", ".json", ".JSON", "Crawler7", strings.Repeat("Long", 9)), "")
		}
		texts := []string{text(12), text(12), text(3), text(1)}
		part := func() string { // most literals are a piece of some call's text
			runes := []rune(pick(g, append(texts, text(3))...))
			from := rapid.IntRange(0, len(runes)-1).Draw(t, "from")
			return string(runes[from:rapid.IntRange(from+1, len(runes)).Draw(t, "to")])
		}
		var all []*Rule
		for i := range pick(g, 3, 12, 80) {
			pattern := strings.NewReplacer("1", part(), "2", part()).Replace(pick(g, "*1*", "*1*", "*1", "1*", "*1*2*", "1*2", "/1*", "/1", "*/1/*"))
			condition := pick(g, "resource.path", "resource.host", "principal.plan", `resource.hasTag("a") && resource.getTag("a")`, `resource.hasTag("b") && resource.getTag("b")`)
			all = append(all, Compile(fmt.Sprintf("%02d", i), fmt.Sprintf(`%s (principal, action, resource) when { %s like "%s" };`, pick(g, "forbid", "permit"), condition, pattern)))
		}
		for range 4 {
			f := call("/"+strings.Trim(pick(g, texts...), "/")+pick(g, "", "/", "/.JSON"), "::1")
			f.Host, f.Plan, f.Tags = pick(g, texts...), pick(g, texts...), []Tag{{"a", pick(g, texts...)}, {"b", pick(g, texts...)}}
			f.Spellings.Heeded = pick(g, true, false)
			// The first to match is deleted each time, so that it hides no other.
			left, s := all, edited(Set{}, func(e *Editor) {
				for _, r := range all {
					e.Put(r)
				}
			})
			for {
				want := firstToMatch(left, f)
				if got := s.Judge(f, ample); got != want {
					t.Fatalf("%+v: got %v; want %v", f, got, want)
				}
				if tables += oneIf(s.Newest != "" && s.Newest.shapes().kinds()&(1<<byWindow) != 0); want.Effect == Silent {
					break
				}
				if !slices.ContainsFunc(s.applicable(f), func(p program) bool { return p.id() == want.Rule }) {
					t.Fatalf("%+v: rule %s would not be tried in order", f, want.Rule)
				}
				matched++
				s = edited(*s, func(e *Editor) { e.Delete(want.Rule) })
				left = slices.DeleteFunc(slices.Clone(left), func(r *Rule) bool { return r.program.id() == want.Rule })
			}
		}
	})
	if matched == 0 || tables == 0 {
		t.Errorf("%d rules matched, and %d sets had a table of windows", matched, tables)
	}
}

func TestACallRunsFewOfManyPatterns(t *testing.T) {
	const agent = "Mozilla/5.0 (compatible; Browser/2.1; +http://www.example.com/bot.html)"
	for condition, matching := range map[string]string{
		`resource.getTag("t") like "*Crawler%d;*"`:                          "a Crawler4321; b",
		`resource.getTag("t") like "*@spam%d.example.com"`:                  "b@spam4321.example.com",
		`resource.getTag("t") like "%d-*"`:                                  "4321-b",
		`resource.getTag("t") like "Mozilla/5.0 (compatible; %d/*; +http*"`: strings.Replace(agent, "Browser", "4321", 1),
		`resource.host like "*.shop%d.example.com"`:                         "www.shop4321.example.com",
		`resource.path like "/v1/*probe%d-*"`:                               "a-probe4321-b",
	} {
		s := numberedSet(5000, func(i int) string { return `resource.hasTag("t") && ` + fmt.Sprintf(condition, i) })
		f := call("/v1/charges", "::1")
		f.Host, f.Tags = "api.example.com", []Tag{{"t", agent}}
		if j := s.Judge(f, 1000); j.Effect != Silent {
			t.Errorf("within 1,000 steps, rules such as %s say %v", condition, j)
		}
		if f.Host, f.Tags[0].Value = matching, matching; strings.HasPrefix(condition, "resource.path") {
			f = call("/v1/"+matching, "::1")
			f.Tags = []Tag{{"t", ""}}
		}
		if j := s.Judge(f, 4000); j.Rule != "4321" {
			t.Errorf("within 4,000 steps, rules such as %s say %v of %q", condition, j, matching)
		}
	}
}

// Every place in these texts begins a window of every size.
func TestASearchForWindowsStopsAtItsBudget(t *testing.T) {
	s := numberedSet(40, func(i int) string {
		return fmt.Sprintf(`resource.hasTag("t") && resource.getTag("t") like "*aaaa%sb*"`, strings.Repeat("a", i))
	})
	f := call("/", "::1")
	f.Tags = []Tag{{"t", strings.Repeat("a", 1000) + "b"}}
	const budget = 100
	if search := s.search(f, budget); search.Effect != Unjudged || search.budget < -budget {
		t.Errorf("it says %v, with %d steps left of %d", search.Judgement, search.budget, budget)
	}
	if j := s.JudgeInOrder(f, 1000); j.Rule != "0" {
		t.Errorf("in order, it says %v", j)
	}
}

func TestATagThatCannotBeReadIsNeededByItsPatternsHoweverManyTheyAre(t *testing.T) {
	for _, n := range []int{1, 100} {
		s := numberedSet(n, func(i int) string {
			return fmt.Sprintf(`resource.hasTag("t") && resource.getTag("t") like "*secret%d*"`, i)
		})
		for name, want := range map[string]bool{"t": true, "other": false} {
			f := call("/", "::1")
			f.Tags, f.Unreadable = []Tag{{name, "cut short"}}, &Unreadable{Tags: []string{name}}
			if s.Judge(f, ample); f.Unreadable.Needed != want || len(s.applicable(f)) != n {
				t.Errorf("%d rules need the tag %s: %v", n, name, f.Unreadable.Needed)
			}
		}
	}
}
