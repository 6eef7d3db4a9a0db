package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// stalling starts HAProxy with briefBounds between a gate and an API, and returns a function that stops it for longer than those.
// HAProxy leaves out of its own clock whatever makes it late for a timer, so it gets a health check, as it has when shipped.
func (s shipped) stalling(w world, gate, api http.HandlerFunc) (p proxy, stall func()) {
	var cmd *exec.Cmd
	usual := s.briefly().program
	s.program = func(w world, dir, config string) *exec.Cmd {
		cmd = usual(w, dir, config)
		text, err := os.ReadFile(config)
		w.must(err)
		ticking := "backend ticking\n    server any " + w.unusedAddress() + " check inter 100ms\n"
		w.must(os.WriteFile(config, []byte(strings.Replace(string(text), "nbthread 2", "nbthread 1", 1)+ticking), 0o644))
		return cmd
	}
	p = s.between(w, gate, api)
	return p, func() {
		w.must(cmd.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pastTheBound + time.Second)
		w.must(cmd.Process.Signal(syscall.SIGCONT))
		p.raw("GET", "/", call{}, "") // after which its only thread has read the date anew
	}
}

func TestAStallOfHAProxyGivesNoBodyMoreTime(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		begun := make(chan bool, 2)
		p, stall := s.stalling(w, allowAll, func(_ http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				return
			}
			begun <- true
			if _, err := io.ReadAll(r.Body); err == nil {
				w.Errorf("a body that was held back %s looked whole to the API", r.URL.RawQuery)
			}
		})
		for _, c := range []struct {
			when string
			wait func()
		}{{"during-a-stall", stall}, {"after-a-stall", func() { time.Sleep(pastTheBound + time.Second) }}} {
			l := p.open().say("POST /?"+c.when, "Content-Length: 3\r\n\r\np")
			select {
			case <-begun:
			case <-time.After(patience):
				w.Fatal("the API did not get the call")
			}
			c.wait()
			io.WriteString(l, "ay")
			l.hear()
		}
	})
}

func TestAStallOfHAProxyGivesNoWebSocketMoreTime(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		p, stall := s.stalling(w, allowAll, new(oddAPI).ServeHTTP)
		l := p.open().say("GET /socket", socketHandshake)
		if response, err := http.ReadResponse(l.answers, nil); err != nil || response.StatusCode != http.StatusSwitchingProtocols {
			w.Fatalf("control: got %v, %v", response, err)
		}
		stall()
		io.WriteString(l, "pay\n")
		if got, _ := l.answers.ReadString('\n'); got != "" {
			w.Errorf("%q reached the API past the bound", got)
		}
	})
}

func TestAStallOfHAProxyGivesNoLaterCallMoreWait(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		given := make(chan int, 10)
		p, stall := s.stalling(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Tollgate-Min-Version") != "99" {
				allowAll(rw, r)
				return
			}
			ms, _ := strconv.Atoi(r.Header.Get("Tollgate-Max-Wait"))
			given <- ms
			time.Sleep(500 * time.Millisecond)
			rw.Header().Set("Tollgate-Decision", "retry")
			rw.Header().Set("Tollgate-Reason", "stale")
			rw.WriteHeader(http.StatusServiceUnavailable)
		}, readsTheBody)
		stall()
		a := p.open().say("GET /", "Authorization: Bearer key\r\nTollgate-Min-Version: 99\r\nTollgate-Max-Wait: 2000\r\n\r\n").hear()
		if len(given) < 2 {
			w.Fatalf("got %v, after %d tries", a, len(given))
		}
		if first, second := <-given, <-given; second >= first {
			w.Errorf("the first try was given %d ms and took 500, and the second was given %d", first, second)
		}
	})
}
