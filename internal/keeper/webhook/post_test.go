package webhook

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
)

var loopback = config.Webhooks{AllowPrivate: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}

func postTo(t *testing.T, cfg config.Webhooks, address string, e *v1.Event) error {
	p, err := NewPoster(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer p.closeIdle()
	return p.post(t.Context(), &nodev1.WebhookRow{Secret: NewSecret(), Webhook: &v1.Webhook{Url: address}}, "id", e)
}

func TestAPostGoesOnlyWhereTheConfigAllows(t *testing.T) {
	var reached atomic.Int64
	inner := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	defer inner.Close()
	redirecting := httptest.NewServer(http.RedirectHandler(inner.URL, http.StatusTemporaryRedirect))
	defer redirecting.Close()

	for want, err := range map[string]error{
		"private address":          CheckAddress(inner.URL, config.Webhooks{}),
		"webhooks.allow_private":   postTo(t, config.Webhooks{}, inner.URL+"/path", new(v1.Event)),
		"the answer is a redirect": postTo(t, loopback, redirecting.URL+"/path", new(v1.Event)),
	} {
		if text := fmt.Sprint(err); !strings.Contains(text, want) || strings.Contains(text, "/path") || reached.Load() != 0 {
			t.Errorf("got %v after %d requests, want %q", err, reached.Load(), want)
		}
	}
	if err := postTo(t, loopback, inner.URL, new(v1.Event)); err != nil || reached.Load() != 1 {
		t.Errorf("got %v after %d requests", err, reached.Load())
	}
}

func TestAHugeEditIsPostedWithoutItsChanges(t *testing.T) {
	bodies := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- body
	}))
	defer server.Close()
	huge := &v1.Change{Kind: &v1.Change_PutRule{PutRule: &v1.Rule{Cedar: strings.Repeat("x", maxBody)}}}
	if err := postTo(t, loopback, server.URL, &v1.Event{Kind: "edit", Changes: []*v1.Change{huge}, ChangesOmitted: 2}); err != nil {
		t.Fatal(err)
	}
	if body := string(<-bodies); len(body) > 200 || !strings.Contains(body, `"changesOmitted":3`) {
		t.Errorf("%.300s", body)
	}
}
