package scenario

import (
	"math"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheDocumentedExamplesAreValid(t *testing.T) {
	doc, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	var text string
	for _, block := range regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllSubmatch(doc, -1) {
		text += string(block[1])
	}
	if s := parse(t, text); s.Chaos == nil || s.Mix != parse(t, "duration: 1s").Mix {
		t.Errorf("the examples lack chaos, or their mix %+v is not the default", s.Mix)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"trafic: []":                                      `unknown field "trafic"`,
		"data: {keys: lots}":                              `"lots" is not a number`,
		"data: {keys: 10}":                                "four keys or more",
		"traffic: [{rate: 1}, {rate: 2}]":                 "needs a `for`",
		"traffic: [{regions: {mars: 1}}]":                 `no region called "mars"`,
		"faults: [{do: shoot, target: all}]":              `no fault called "shoot"`,
		"faults: [{do: kill, target: all, at: 2m}]":       "after the run",
		"changes: {events: [{tenant: x, revoke: true}]}":  `no tenant called "x"`,
		"tenants: [{name: a, limits: [{limit: 1}]}]":      "window",
		"bars: [fast]":                                    "write a figure",
		"chaos: {do: [heal]}":                             `chaos cannot "heal"`,
		"mix: {sessions: 90%, unknown: 20%, tokens: 10%}": "over 100%",
	} {
		if _, err := Parse("test", []byte("duration: 1m\n"+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestPhasesInheritRampAndRepeat(t *testing.T) {
	s := parse(t, `
duration: 1m
traffic:
  - {for: 10s, rate: 1k, regions: {us-east: 1}}
  - {for: 10s, regions: {eu-west: 3, us-east: 1}, ramp: true}
  - {for: 10s, rate: 0}`)
	for at, want := range map[time.Duration]float64{0: 1000, 15 * time.Second: 625, 25 * time.Second: 0, 31 * time.Second: 1000} {
		if got := s.Traffic.At(at, "us-east").Calls; math.Abs(got-want) > 1e-6 {
			t.Errorf("at %v: %v calls a second, want %v", at, got, want)
		}
	}
}

func TestShrinkingKeepsWhatAScenarioIsAbout(t *testing.T) {
	s := parse(t, `
duration: 100s
traffic: [{for: 50s, rate: 1M}, {}]
tenants:
  - {name: hot, limits: [{limit: 500k, window: 1m}], traffic: [{rate: 400k}]}
  - {name: tiny, count: 1k, limits: [{limit: 20, window: 1m}], traffic: [{rate: 0.2}]}
faults: [{at: 50s, do: cut, target: leader, for: 10s}]`)
	s.Shrink(0.01)
	s.Last(10 * time.Second)
	hot, tiny, fault := s.Tenants[0], s.Tenants[1], s.Faults[0]
	if s.Traffic[1].Rate.Int() != 10_000 || hot.Limits[0].Limit.Int() != 5000 || hot.Traffic[0].Rate.Int() != 4000 {
		t.Errorf("rates and limits did not shrink once each: %v, %+v", *s.Traffic[1].Rate, hot)
	}
	if tiny.Count.Int() != 10 || tiny.Limits[0].Limit != 20 || *tiny.Traffic[0].Rate != 0.2 {
		t.Errorf("many tenants should become fewer, and no smaller: %+v", tiny)
	}
	if fault.At != 5*time.Second || fault.For != outlastsLease {
		t.Errorf("the fault should come halfway, and outlast a lease: %+v", fault)
	}
}
