package jwks

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// The provider signs with a new key as soon as it has published it.
func TestAnUnknownKeyIsFetchedAtOnceAndAFloodOfThemSeldom(t *testing.T) {
	setOf := newKeySets()
	before, after := setOf("a"), setOf("ab")
	synctest.Test(t, func(t *testing.T) {
		var published atomic.Pointer[jwt.KeySet]
		var saved atomic.Pointer[Source]
		var fetches atomic.Int64
		published.Store(&before)
		saved.Store(&Source{ID: "main", URL: "main"})
		f := &Follower{Every: 30 * time.Second, Log: slog.New(slog.DiscardHandler)}
		f.Sources = func() ([]Source, error) { return []Source{*saved.Load()}, nil }
		f.Fetch = func(context.Context, string) (Answer, error) {
			fetches.Add(1)
			return Answer{Keys: *published.Load()}, nil
		}
		f.Save = func(_ context.Context, s Source, c Change) error {
			s.Keys, s.Version = c.Keys.String(), s.Version+1
			saved.Store(&s)
			return nil
		}
		go f.Run(t.Context())
		time.Sleep(8500 * time.Millisecond)
		published.Store(&after)
		f.Hasten([]string{"main", "deleted"})
		if time.Sleep(lookEvery); saved.Load().Keys != after.String() {
			t.Error("the new key's tokens are still refused")
		}
		fetches.Store(0)
		for range 600 {
			f.Hasten([]string{"main"})
			time.Sleep(100 * time.Millisecond)
		}
		if n := fetches.Load(); n > int64(time.Minute/leastGap) {
			t.Errorf("a minute of forged tokens made %d fetches", n)
		}
	})
}
