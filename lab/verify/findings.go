package verify

import (
	"fmt"
	"strings"
	"sync"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

const storiesOfAKind = 3

// findings gathers the violations. It is safe for concurrent use.
type findings struct {
	mu   sync.Mutex
	of   map[Promise]*Finding
	told map[string]int
}

func newFindings() *findings {
	f := &findings{of: map[Promise]*Finding{}, told: map[string]int{}}
	for _, p := range Promises {
		f.of[p] = &Finding{Promise: p}
	}
	return f
}

func (f *findings) checked(p Promise, cases int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.of[p].Checked += cases
}

// broke notes a violation. It asks for the details only of the first few
// under each headline, since one bug can spoil millions of answers.
func (f *findings) broke(p Promise, headline string, details func() []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.of[p].Violations++
	if kind := string(p) + headline; f.told[kind] < storiesOfAKind {
		f.told[kind]++
		f.of[p].Stories = append(f.of[p].Stories, headline+"\n"+strings.Join(details(), "\n"))
	}
}

func (f *findings) list() (all []Finding) {
	for _, p := range Promises {
		all = append(all, *f.of[p])
	}
	return all
}

func clock(at int64) string { return time.Unix(0, at).UTC().Format("15:04:05.000000") }

func span(from, to int64) time.Duration { return time.Duration(to - from).Round(time.Microsecond) }

// tell describes a call and its answer.
func (v *verifier) tell(c *record.Call) string {
	route := v.setup.Routes[c.Route]
	s := fmt.Sprintf("%s client %d sent %s %s from %s with key %d (%s)", clock(c.Sent), c.Client,
		route.Method, route.URI, v.model.address(c).Addr(), c.Key, record.KeyID(v.setup.Seed, c.Key))
	if who := v.setup.Caller(c.Key); who != nil {
		s += fmt.Sprintf(", which stands for %+v", *who)
	}
	if c.Session != 0 {
		s += fmt.Sprintf(", session %d", c.Session)
	}
	if c.HasAmount {
		s += fmt.Sprintf(", amount %d", c.Amount)
	}
	if attrs := v.model.attrs(c); len(attrs) > 0 {
		s += fmt.Sprintf(", attributes %v", attrs)
	}
	if c.Cost != 0 {
		s += fmt.Sprintf(", cost %d", c.Cost)
	}
	if c.Token != 0 {
		s += fmt.Sprintf(", token %d", c.Token)
	}
	s += fmt.Sprintf("\n%s %s answered %d %s", clock(c.Answered), v.setup.Gates[c.Gate], c.Status, reasonName(c.Reason))
	if c.Version != 0 {
		s += fmt.Sprintf(" at version %d", c.Version)
	}
	return s
}

func reasonName(r record.Reason) string {
	if r == record.None {
		return "allow"
	}
	return r.String()
}

// String tells what a change did, and when.
func (ch *change) String() string {
	if ch == nil {
		return "the initial data"
	}
	s := fmt.Sprintf("%s, sent at %s", ch.name(), clock(ch.sent))
	if ch.doubt != nil {
		return s + " with an unknown outcome"
	}
	return fmt.Sprintf("%s and acknowledged by %s at %s as version %d", s, ch.node, clock(ch.acked), ch.version)
}

func (ch *change) name() string {
	switch {
	case ch.started != nil:
		return fmt.Sprintf("the start of session %d", ch.started.Number)
	case ch.ended != nil:
		return fmt.Sprintf("the end of session %d", ch.ended.Number)
	case len(ch.edits) == 0:
		return fmt.Sprintf("change %q (empty)", ch.id)
	case len(ch.edits) == 1:
		return fmt.Sprintf("change %q (%s)", ch.id, editName(ch.edits[0]))
	}
	return fmt.Sprintf("change %q (%s, and %d more)", ch.id, editName(ch.edits[0]), len(ch.edits)-1)
}

func editName(e *tollgatev1.Change) string { return strings.Join(strings.Fields(e.String()), " ") }
