package jwks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAProviderThatHangsDelaysNoOthersKeys(t *testing.T) {
	keys, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "one")))
	sources := []Source{{ID: "main", URL: "https://healthy.example/keys", Keys: keys.String()}}
	for i := range 990 {
		sources = append(sources, Source{ID: fmt.Sprint("merchant-", i), URL: fmt.Sprint("https://down.example/", i)})
	}
	virtual.Test(t, func(t *testing.T) {
		for _, hang := range []time.Duration{0, fetchTimeout} { // the first is the control
			asked, longest := time.Now(), time.Duration(0) // one source has one fetch at a time
			f := &Follower{
				Every: 30 * time.Second, Log: slog.New(slog.DiscardHandler),
				Sources: func() ([]Source, error) { return sources, nil },
				Save:    func(context.Context, Source, Change) error { return nil },
				Fetch: func(ctx context.Context, url string) (Answer, error) {
					if url != sources[0].URL {
						clock.Sleep(ctx, hang)
						return Answer{}, errors.New("down")
					}
					asked, longest = time.Now(), max(longest, time.Since(asked))
					return Answer{Keys: keys}, nil
				},
			}
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Second)
			f.Run(ctx)
			cancel()
			if longest = max(longest, time.Since(asked)); longest > time.Minute {
				t.Fatalf("beside fetches that fail after %v, a healthy provider went unasked for %v", hang, longest)
			}
		}
	})
}

func TestAProviderCanWithdrawItsLastKey(t *testing.T) {
	stolen, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "stolen")))
	sets := []string{`{"keys": []}`, jwttest.Set(jwttest.NewKey("EdDSA", "next"))}
	for _, left := range []int{1, 0} { // the first is the control
		var published atomic.Value
		provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, published.Load()) }))
		defer provider.Close()
		saved := Source{ID: "main", URL: provider.URL, Keys: stolen.String()}
		f := &Follower{Fetch: (&Fetcher{provider.Client()}).Fetch, Every: 30 * time.Second, Log: slog.New(slog.DiscardHandler)}
		f.Save = func(_ context.Context, _ Source, c Change) error {
			saved.Keys = c.Keys.String()
			return nil
		}
		var err error
		for _, set := range []string{stolen.String(), sets[left]} {
			published.Store(set)
			err = f.Refresh(t.Context(), saved)
		}
		if strings.Contains(saved.Keys, `"stolen"`) {
			t.Fatalf("with %d keys left, the withdrawn one is still trusted: %v", left, err)
		}
	}
}

func TestAKeeperConfirmsKeysOrReportsALastingOutage(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		keys, outage := newKeySets()("a"), error(nil)
		var told []bool
		f := &Follower{
			Every: time.Minute, Log: slog.New(slog.DiscardHandler),
			Fetch: func(context.Context, string) (Answer, error) { return Answer{Keys: keys}, outage },
			Save:  func(_ context.Context, _ Source, c Change) error { told = append(told, c.IsUnreachable); return nil },
		}
		for range 4 { // one answer, two failures that are too soon, and one that is not
			_ = f.Refresh(t.Context(), Source{ID: "main", Keys: keys.String(), NeedsConfirming: true, MayBeOutlasted: true})
			outage = errors.New("down")
			time.Sleep(patience / 2)
		}
		if fmt.Sprint(told) != "[false true]" {
			t.Errorf("the log was told, of whether the address fails: %v", told)
		}
	})
}
