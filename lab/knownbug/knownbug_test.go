package knownbug

import (
	"os"
	"testing"
)

// spy stands for a test, and notes whether it was failed.
type spy struct {
	*testing.T
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for _, c := range []struct {
		name         string
		body         func(*testing.T)
		always, fine bool
	}{
		{"the bug shows", func(t *testing.T) { t.Fatal("it went back") }, true, true},
		{"the bug is gone", func(t *testing.T) { t.Log("it went back") }, true, false},
		{"a rare bug hides", func(*testing.T) {}, false, true},
		{"something else fails", func(t *testing.T) { t.Fatal("no cluster") }, false, false},
		{"a panic follows the bug", func(t *testing.T) { t.Error("it went back"); panic("no cluster") }, true, false},
		{"the bug is a panic", func(*testing.T) { panic("it went back") }, true, true},
		{"a race follows that panic", func(t *testing.T) { os.Stdout.WriteString("panic: it went back\nWARNING: DATA RACE\n"); t.Fail() }, true, false},
		{"the test skips itself", func(t *testing.T) { t.Skip("it went back") }, false, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			if os.Getenv("KNOWNBUG_INNER") != "" {
				c.body(t)
				return
			}
			t.Setenv(variable, "")
			t.Setenv("KNOWNBUG_INNER", "1")
			s := &spy{T: t}
			if !expect(s, "X1", "went back", c.always) || s.failed == c.fine {
				t.Errorf("failed is %v", s.failed)
			}
		})
	}
}
