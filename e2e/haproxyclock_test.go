package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// stalling starts HAProxy between a gate and an API, and returns a function that stops it for a while.
// HAProxy leaves out of its own clock whatever makes it late for a timer, so it gets a health check, as it has when shipped.
func (s shipped) stalling(w world, gate, api http.HandlerFunc) (p proxy, stall func()) {
	var cmd *exec.Cmd
	usual := s.program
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
		time.Sleep(5 * time.Second)
		w.must(cmd.Process.Signal(syscall.SIGCONT))
		p.raw("GET", "/", call{}, "") // after which its only thread has read the date anew
	}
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
