package console_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tollgate/tollgate/internal/keeper/console"
)

// A standIn is the page in a browser, with a keeper whose answers the test writes. The page polls only when it is told to.
type standIn struct {
	tab
	url string

	mu       sync.Mutex        // guards the rest
	answers  map[string]string // by method; one may begin with a status, and any other is refused, as in a cut
	requests map[string]string // the last of each
	calls    map[string]int
}

const heldTimers = "window.due = []; window.setTimeout = (wake) => due.push(wake);\n"

func newStandIn(t *testing.T) *standIn {
	api, err := os.ReadFile("static/api.js")
	if err != nil {
		t.Fatal(err)
	}
	s := &standIn{calls: map[string]int{}, requests: map[string]string{}, answers: map[string]string{
		"WhoAmI": `{"actor":"root","role":"ROLE_ADMIN"}`, "Status": `{}`, "ListTenants": `{"tenants":[{"id":"acme"}]}`,
	}}
	mux := http.NewServeMux()
	mux.Handle("/", console.Handler())
	mux.HandleFunc("/api.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		io.WriteString(w, heldTimers+string(api))
	})
	mux.HandleFunc("/tollgate.v1.AdminService/{method}", s.serve)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	s.tab, s.url = openTab(t), server.URL
	return s
}

func (s *standIn) serve(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls[r.PathValue("method")]++
	request, _ := io.ReadAll(r.Body)
	s.requests[r.PathValue("method")] = string(request)
	if answer := s.answers[r.PathValue("method")]; answer != "" {
		if status, err := strconv.Atoi(answer[:min(3, len(answer))]); err == nil {
			w.WriteHeader(status)
			answer = answer[3:]
		}
		io.WriteString(w, answer)
	} else {
		http.Error(w, `{"code":"unavailable","message":"cut off"}`, http.StatusServiceUnavailable)
	}
}

// answer sets a method's answer, and returns the one before.
func (s *standIn) answer(method, body string) (before string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, s.answers[method] = s.answers[method], body
	return before
}

func (s *standIn) callsOf(method string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls[method]
}

func (s *standIn) requestOf(method string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.requests[method]
}

func (s *standIn) open(path string) {
	s.Helper()
	s.do(chromedp.Navigate(s.url + path))
}

// poll returns once the page has drawn a new answer of a method, which it has when it asks for the one after.
func (s *standIn) poll(method string) {
	s.Helper()
	for want := s.callsOf(method) + 2; s.callsOf(method) < want; time.Sleep(20 * time.Millisecond) {
		s.do(chromedp.Evaluate[chromedp.Void]("due.splice(0).forEach((wake) => wake())"))
	}
}

func evaluate[T any](b tab, format string, args ...any) T {
	b.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
	if err != nil {
		b.Fatal(err)
	}
	return value
}

// seeNow is see for one element that has been drawn already. It does not wait.
func (b tab) seeNow(selector, pattern string) {
	b.Helper()
	if text := evaluate[string](b, `document.querySelector(%q).innerText.replace(/\s+/g, " ")`, selector); !regexp.MustCompile(pattern).MatchString(text) {
		b.Errorf("%s lacks %q: it shows %q", selector, pattern, text)
	}
}
