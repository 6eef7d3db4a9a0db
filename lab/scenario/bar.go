package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A Bar is a condition on one figure of the report, such as "p99.9 < 5ms". Its bound may be another figure.
type Bar string

// Condition is a Bar that has been parsed.
type Condition struct {
	Figure string
	Holds  func(figure, bound float64) bool
	// Against is the bound as it was written. If it is a number, Bound is that number.
	Against string
	Bound   *Number
}

var comparisons = map[string]func(a, b float64) bool{
	"<": func(a, b float64) bool { return a < b }, "<=": func(a, b float64) bool { return a <= b },
	">": func(a, b float64) bool { return a > b }, ">=": func(a, b float64) bool { return a >= b },
	"=": func(a, b float64) bool { return a == b },
}

// Parse reads the bar. It does not know which figures exist.
func (b Bar) Parse() (c Condition, err error) {
	words := strings.Fields(string(b))
	if len(words) != 3 || comparisons[words[1]] == nil {
		return c, fmt.Errorf("bar %q: write a figure, one of < <= = >= >, and a number, as in \"p99.9 < 5ms\"", b)
	}
	c = Condition{Figure: words[0], Holds: comparisons[words[1]], Against: words[2]}
	if first := c.Against[0]; first < 'a' || first > 'z' {
		c.Bound = new(Number)
		*c.Bound, err = ParseNumber(c.Against)
	}
	_, _, badSpan := CutSpan(c.Figure)
	return c, errors.Join(err, badSpan)
}

// JudgesTail reports whether the scenario has a bar on the slowest calls, of the run or of each second.
func (s *Scenario) JudgesTail() bool {
	return slices.ContainsFunc(s.AllBars(), func(b Bar) bool {
		return strings.Contains(string(b), "p99.9") || strings.Contains(string(b), "second_p99")
	})
}

// Span is the whole seconds of a run from From up to To.
type Span struct{ From, To time.Duration }

// Forever is the end of a span that lasts as long as the run.
const Forever = time.Duration(math.MaxInt64)

// CutSpan splits a name such as "shop.of_central@10s..25s" or "of_central@30s..". The span is nil if it has none.
func CutSpan(name string) (figure string, span *Span, err error) {
	figure, text, found := strings.Cut(name, "@")
	if !found {
		return figure, nil, nil
	}
	span = &Span{To: Forever}
	from, to, found := strings.Cut(text, "..")
	if span.From, err = time.ParseDuration(from); err == nil && to != "" {
		span.To, err = time.ParseDuration(to)
	}
	if err != nil || !found || span.From >= span.To {
		return figure, nil, fmt.Errorf("%s: write a span as in @10s..25s, or @30s.. for the rest of the run", name)
	}
	return figure, span, nil
}
