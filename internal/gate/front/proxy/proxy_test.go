package proxy

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
)

// Turns for reads are not enough: a thousand connections can each have hundreds of calls that have been read already.
func TestEveryCallTakesATurnBeforeItIsAnswered(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var turns atomic.Int64
	s := &http.Server{Handler: New(gatetest.Stale(t), request.Trust{}, new(url.URL), slog.New(slog.DiscardHandler))}
	defer s.Close()
	go NewPort(16, func() { turns.Add(1) }).Serve(s, l)

	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	const calls = 100
	io.WriteString(c, strings.Repeat("GET / HTTP/1.1\r\nHost:\r\n\r\nOPTIONS * HTTP/1.1\r\nHost:\r\n\r\n", calls/2))
	answers := bufio.NewReader(c)
	for answered := int64(1); answered <= calls; answered++ {
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		io.Copy(io.Discard, answer.Body)
		if took := turns.Load(); took < answered {
			t.Fatalf("%d calls were answered on %d turns", answered, took)
		}
	}
}
