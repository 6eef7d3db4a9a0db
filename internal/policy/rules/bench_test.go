package rules

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var repeat = strings.Repeat

// hostile are the costliest conditions that we could think of. Not all are valid.
var hostile = map[string]string{
	"ifs":        repeat("if ", 600) + "context.session" + repeat(" then true else false", 600),
	"elses":      repeat("if context.session then true else ", 450) + "true",
	"negation":   repeat("-", 4000) + "resource.depth > 0",
	"has":        "context has a" + repeat(".a", 8000),
	"access":     "context" + repeat(".a", 4000),
	"sum":        "resource.depth" + repeat("*1", 2000) + " < 0",
	"faults":     "true" + repeat("&&1", 2000),
	"guards":     numbered(`!resource.hasTag("%063d")&&`, 180) + "false",
	"many tags":  numbered(`resource.hasTag("%d")&&`, 600) + "true",
	"sets":       "[[resource.depth]," + numbered("[%d,-1],", 1000) + "].isEmpty()",
	"records":    repeat("{a:context,b:", 30) + "1" + repeat("}.a.amount", 30) + " > 1",
	"members":    "[1" + repeat(",1", 4000) + "].contains(resource.depth)",
	"paths":      "[" + numbered(`"%d",`, 2000) + "].contains(resource.path)",
	"two sets":   "[1" + repeat(",1", 2000) + "].containsAny([2" + repeat(",2", 2000) + "])",
	"choices":    "(" + repeat(`if context.session then resource.path else `, 150) + `"") == (` + numbered(`if context.session then "%d" else `, 200) + `"")`,
	"doubling":   repeat("[true,false,context.session].contains(", 30) + "context.session" + repeat(")", 30),
	"pattern":    `resource.path like "` + repeat("*/a/", 4000) + `b"`,
	"patterns":   "(" + repeat(`if context.session then resource.path else `, 180) + `"") like "` + repeat("*/a/", 2000) + `"`,
	"stars":      `resource.path like "` + repeat("*a", 8000) + `b*"`,
	"searches":   repeat(`resource.path like "*aab*" || `, 500) + "false",
	"windows":    numbered(`resource.path like "*aaaa%d*"||resource.path like "*aaaaaaaa%[1]d*"||`, 200) + "false",
	"long words": repeat(`resource.path like "*`+repeat("a", 62)+`b*" || `, 150) + "false",
	"one word":   `resource.path like "*` + repeat("a", 4000) + `b*"`,
	"scopes":     repeat(`principal.scopes.contains("`+repeat("0", 255)+`x") || `, 50) + "false",
	"ranges":     repeat(`context.ip.isInRange(ip("1::/64")) || `, 400) + "false",
	"tags":       tagsTimesStrings(10, 240),
	"ladder":     repeat(`if resource.path == "/" then true else `, 200) + tagsTimesStrings(10, 1000),
	"segments":   numbered(`resource.path like "*/a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p/%d"||`, 250) + "false",
	"arity":      "ip() == ip(1, 2) || context.ip.isInRange() || decimal()",
}

// tagsTimesStrings makes an index entry for each pair of a tag and a string, from little text.
func tagsTimesStrings(tags, strings int) string {
	return numbered(`resource.hasTag("%d")&&`, tags) + "[" + numbered(`resource.getTag("%d"),`, tags) + "].containsAny([" + numbered(`"%d",`, strings) + "])"
}

// BenchmarkHostile reports what share of its weight's time a rule takes to compile, and how long a step takes on the largest call.
func BenchmarkHostile(b *testing.B) {
	f := call(repeat("/a", 63)+"/"+repeat("a", 8000), "::1")
	for i := range 32 {
		f.Tags = append(f.Tags, Tag{fmt.Sprintf("%063d", 1000+i), repeat("a", 1024)})
		f.Scopes = append(f.Scopes, fmt.Sprintf("%0256d", 2*i), fmt.Sprintf("%0256d", 2*i+1))
	}
	for name, condition := range hostile {
		text := when(condition)
		b.Run(name+"/compile", func(b *testing.B) {
			for b.Loop() {
				setOf(Compile("r", text))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(compile(text).weight().Time()), "of-weight")
		})
		set := setOf(Compile("r", text))
		search := set.search(f, ample)
		if steps := ample - search.budget; steps > 100 {
			b.Run(name+"/run", func(b *testing.B) {
				for b.Loop() {
					set.Judge(f, ample)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(steps), "ns/step")
			})
		}
	}
}

// BenchmarkCrowd has 50,000 rules that share one guard.
func BenchmarkCrowd(b *testing.B) {
	const n = 50_000
	all := numberedSet(n, func(i int) string { return fmt.Sprint(`resource.path like "/v1/*" && resource.depth * 2 == -`, i) })
	b.Run("judge", func(b *testing.B) {
		for f := call("/v1/x", "::1"); b.Loop(); {
			all.Judge(f, ample)
		}
	})
	b.Run("delete-all", func(b *testing.B) {
		for b.Loop() {
			edited(*all, func(e *Editor) {
				for _, i := range rand.Perm(n) {
					e.Delete(fmt.Sprint(i))
				}
			})
		}
	})
}
