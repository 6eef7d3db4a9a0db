package quotasim

import "fmt"

// A Tester is the part of testing.T that a simulation needs, to say that a promise is broken.
type Tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// FailureOf plays one history, and returns its failure, or "" if it has none. So a test can go on to other histories after one has failed.
func FailureOf(history func(Tester)) (failure string) {
	c := new(catcher)
	defer func() {
		if p := recover(); p != nil && p != c {
			panic(p)
		}
		failure = c.failure
	}()
	history(c)
	return ""
}

type catcher struct{ failure string }

func (c *catcher) Helper() {}

func (c *catcher) Fatalf(format string, args ...any) {
	c.failure = fmt.Sprintf(format, args...)
	panic(c)
}
