package proxy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, size))).Read(b)
	copy(b, "0\r\n\r\n"+get("/smuggled"))
	return b
}

// An errand is a call, and what must come of it.
type errand struct {
	text     []byte
	refused  bool
	up, down []byte
}

func newErrand(r *rand.Rand, mayChunk bool) errand {
	size := func() int { return r.IntN(1 << []int{0, 5, 10, 13, 15, 19}[r.IntN(6)]) }
	e := errand{up: noise(size()), down: noise(size())}
	path := "/"
	if e.refused = r.IntN(5) == 0 && len(e.up) < 100_000; e.refused { // net/http reads only so much of a refused body
		path = "/refused"
	}
	extra := []string{"", "", "", "Stream: 1\r\n", "TE: trailers\r\n", "Connection: x\r\n"}[r.IntN(6)]
	e.text = fmt.Appendf(nil, "POST %s?%d HTTP/1.1\r\nHost: g\r\n%s", path, len(e.down), extra)
	if !mayChunk || r.IntN(4) > 0 {
		e.text = fmt.Appendf(e.text, "Content-Length: %d\r\n\r\n%s%s", len(e.up), e.up, []string{"", "\r\n"}[r.IntN(2)])
		return e
	}
	e.text = append(e.text, "Transfer-Encoding: chunked\r\n\r\n"...)
	for chunk := range slices.Chunk(e.up, 100+r.IntN(5000)) {
		e.text = fmt.Appendf(e.text, "%x\r\n%s\r\n", len(chunk), chunk)
	}
	e.text = append(e.text, "0\r\n\r\n"...)
	return e
}

// Calls of both paths follow each other on one connection, cut anywhere, and every body begins like another call.
func TestEveryCallIsDecidedOnceAndKeepsItsBytes(t *testing.T) {
	var served atomic.Int64
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		served.Add(1)
		got, err := io.ReadAll(r.Body)
		w.Header().Set("Got", fmt.Sprint(sha256.Sum256(got), err, r.Header["Tollgate-Tenant"]))
		if r.Header["Stream"] == nil {
			w.Header().Set("Content-Length", r.URL.RawQuery)
		}
		size, _ := strconv.Atoi(r.URL.RawQuery)
		w.Write(noise(size))
	}, func(s *site) {
		const clients, calls = 8, 60
		var all sync.WaitGroup
		var allowed atomic.Int64
		for seed := range uint64(clients) {
			c, r := s.dial(), rand.New(rand.NewPCG(seed, 0))
			var errands []errand
			var text []byte
			for i := range calls {
				errands = append(errands, newErrand(r, i > calls/2))
				text = append(text, errands[i].text...)
			}
			all.Go(func() {
				for len(text) > 0 {
					n := min(len(text), 1+r.IntN(1<<r.IntN(18)))
					c.Write(text[:n])
					text = text[n:]
				}
			})
			all.Go(func() {
				defer c.Close()
				for i, e := range errands {
					answer, err := http.ReadResponse(c.in, nil)
					if err != nil {
						s.Errorf("seed %d, call %d: %v", seed, i, err)
						return
					}
					body, err := io.ReadAll(answer.Body)
					if e.refused && answer.StatusCode == http.StatusBadRequest {
						continue
					}
					allowed.Add(1)
					if e.refused || err != nil || !bytes.Equal(body, e.down) || answer.Header.Get("Got") != fmt.Sprint(sha256.Sum256(e.up), nil, []string{"acme"}) {
						s.Errorf("seed %d, call %d got %d %v and %d bytes: %v", seed, i, answer.StatusCode, answer.Header, len(body), err)
					}
				}
			})
		}
		all.Wait()
		if ran := served.Swap(0); s.decided.Load() != clients*calls || ran != allowed.Load() {
			s.Errorf("%d calls were decided, %d allowed and %d served", s.decided.Load(), allowed.Load(), ran)
		}
	})
}

func TestAConnectionComesBackToTheFastPath(t *testing.T) {
	eachWay(t, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }, func(s *site) {
		c := s.dial()
		for _, text := range []string{get("/"), fmt.Sprintf("PUT / HTTP/1.1\r\nHost: g\r\nContent-Length: 99999\r\n\r\n%s", noise(99999)), get("/"), get("/")} {
			if status, _ := c.ask(text); status != http.StatusOK {
				s.Errorf("%.20q got %d", text, status)
			}
		}
		if status, _ := c.ask("PUT / HTTP/1.1\r\nHost: g\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n"); status != http.StatusContinue {
			s.Errorf("a call that waits to be invited got %d", status)
		}
		if c.ask("x"); s.byStock.Load() != 2 {
			s.Errorf("net/http served %d calls", s.byStock.Load())
		}
	})
}

// The API sends no more until the caller has what it sent before, and its last part comes after a watch has begun.
func TestAnAnswerIsStreamedWithItsHintsAndTrailers(t *testing.T) {
	next := make(chan string)
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/events" {
			return
		}
		w.WriteHeader(http.StatusEarlyHints)
		w.Header().Set("Trailer", "Sum")
		for range 2 {
			http.NewResponseController(w).Flush()
			io.WriteString(w, <-next)
		}
		w.Header().Set("Sum", "2")
	}, func(s *site) {
		c := s.dial()
		hints, answer := c.begin(get("/events")), c.begin("")
		next <- "a"
		_, err := io.ReadFull(answer.Body, make([]byte, 1))
		s.must(err)
		time.Sleep(2 * watchAfter)
		io.WriteString(c, get("/"))
		next <- "b"
		rest, err := io.ReadAll(answer.Body)
		if status, _ := c.ask(""); hints.StatusCode != 103 || string(rest) != "b" || answer.Trailer.Get("Sum") != "2" || status != 200 {
			s.Errorf("got %d, %q, %v and %v, and then %d", hints.StatusCode, rest, err, answer.Trailer, status)
		}
	})
}

func TestAShortBodyMayWaitForItsAnswer(t *testing.T) {
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		control.EnableFullDuplex()
		control.Flush()
		io.Copy(w, r.Body)
	}, func(s *site) {
		c := s.dial()
		answer := c.begin("POST / HTTP/1.1\r\nHost: g\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
		io.WriteString(c, "1\r\nb\r\n0\r\n\r\n")
		if got, err := io.ReadAll(answer.Body); string(got) != "ab" {
			s.Errorf("got %q, %v", got, err)
		}
	})
}

func TestTheAPIHearsThatACallerHasGone(t *testing.T) {
	steps := make(chan struct{})
	eachWay(t, func(_ http.ResponseWriter, r *http.Request) {
		steps <- struct{}{}
		<-r.Context().Done()
		steps <- struct{}{}
	}, func(s *site) {
		for _, text := range []string{get("/"), get("/{stock}")} {
			c := s.dial()
			io.WriteString(c, text)
			<-steps
			c.Close()
			<-steps
		}
	})
}

func TestAWebSocketOpensAfterAPlainCall(t *testing.T) {
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == "websocket" {
			c, buffered, _ := http.NewResponseController(w).Hijack()
			defer c.Close()
			io.WriteString(c, "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n")
			io.Copy(c, buffered)
		}
	}, func(s *site) {
		c := s.dial()
		c.ask(get("/"))
		opened := c.begin("GET / HTTP/1.1\r\nHost: g\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n")
		sent := noise(1 << 20)
		go c.Write(sent)
		got, err := io.ReadAll(io.LimitReader(c.in, int64(len(sent))))
		if opened.StatusCode != http.StatusSwitchingProtocols || !bytes.Equal(got, sent) {
			s.Errorf("got %d and %d bytes: %v", opened.StatusCode, len(got), err)
		}
	})
}

func TestAShutdownAnswersWhatHasBegun(t *testing.T) {
	steps := make(chan struct{})
	eachWay(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			steps <- struct{}{}
			<-steps
		}
	}, func(s *site) {
		idle, held := s.dial(), s.dial()
		idle.ask(get("/"))
		io.WriteString(held, get("/hold"))
		<-steps
		go s.Shutdown(context.Background())
		if rest, _ := io.ReadAll(idle.in); len(rest) > 0 {
			s.Errorf("an idle connection got %q", rest)
		}
		steps <- struct{}{}
		if answer := held.begin(""); answer.StatusCode != http.StatusOK || !answer.Close {
			s.Errorf("got %v", answer)
		}
	})
}

func TestAnAnswerThatIsCutAtAnyByteNeverLooksWhole(t *testing.T) {
	answers := map[string]string{
		"/sized":   "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwhole",
		"/chunked": "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nwh\r\n3\r\nole\r\n0\r\n\r\n",
	}
	s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
		c, _, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		cut, _ := strconv.Atoi(r.URL.RawQuery)
		io.WriteString(c, answers[r.URL.Path][:cut])
	})
	for path, text := range answers {
		for cut := range len(text) {
			c := s.dial()
			io.WriteString(c, get(fmt.Sprint(path, "?", cut)))
			answer, err := http.ReadResponse(c.in, nil)
			s.must(err)
			if body, err := io.ReadAll(answer.Body); err == nil && answer.StatusCode != http.StatusBadGateway {
				t.Errorf("%q became %d %q", text[:cut], answer.StatusCode, body)
			}
		}
	}
}
