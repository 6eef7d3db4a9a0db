package jwks

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The provider signs with a new key 2 s after it has published it. In the control it waits for a minute.
func TestANewSigningKeyIsSavedBeforeItsFirstToken(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hasty bool) {
		notice := time.Minute
		if hasty {
			if notice = 2 * time.Second; knownbug.Shows(t, "hasty-rotation", "its tokens are refused") {
				return
			}
		}
		setOf := newKeySets()
		before, after := setOf("a"), setOf("ab")
		synctest.Test(t, func(t *testing.T) {
			var published atomic.Pointer[jwt.KeySet]
			var saved atomic.Pointer[Source]
			published.Store(&before)
			saved.Store(&Source{ID: "main", URL: "main"})
			f := &Follower{Every: 30 * time.Second, Log: slog.New(slog.DiscardHandler)}
			f.Sources = func() ([]Source, error) { return []Source{*saved.Load()}, nil }
			f.Fetch = func(context.Context, string) (Answer, error) { return Answer{Keys: *published.Load()}, nil }
			f.Save = func(_ context.Context, s Source, c Change) error {
				s.Keys, s.Version = c.Keys.String(), s.Version+1
				saved.Store(&s)
				return nil
			}
			go f.Run(t.Context())
			time.Sleep(8 * time.Second)
			published.Store(&after)
			if time.Sleep(notice); saved.Load().Keys != after.String() {
				t.Errorf("%v after a key was published, its tokens are refused", notice)
			}
		})
	})
}
