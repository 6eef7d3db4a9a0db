package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// jammed returns a listener whose strangers never get a turn, as if a flood of them had filled their line.
func jammed(t *testing.T) *listener {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	l := newListener(tcp, nil)
	for range readTurnsPerCaller {
		release, _ := l.turns.Acquire(t.Context(), "")
		t.Cleanup(release)
	}
	return l
}

// readBytes has a new connection send some bytes, and reads them one at a time. The channel says how that ended.
func readBytes(t *testing.T, l *listener, count int) (*connection, <-chan error) {
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	client.Write(make([]byte, count))
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	ended := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < count && err == nil; i++ {
			_, err = io.ReadFull(conn, make([]byte, 1))
		}
		ended <- err
	}()
	return conn.(*connection), ended
}

// An operator's connection is a stranger's until its first request has been read.
func TestANewConnectionDoesNotWaitBehindStrangers(t *testing.T) {
	const readsOfARequest = 12 // in HTTP/2, with the frames that come before it
	_, ended := readBytes(t, jammed(t), readsOfARequest)
	select {
	case err := <-ended:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("its first request was never read")
	}
}

func TestAConnectionThatIsPushedOutLeavesTheLine(t *testing.T) {
	c, ended := readBytes(t, jammed(t), 100)
	select {
	case <-ended:
		t.Fatal("a stranger was read out of turn")
	case <-time.After(200 * time.Millisecond):
	}
	c.socket.Close() // as the limiter does
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Fatal("it still waits for a turn, with all of its memory")
	}
}

// A connection is read in the line of its latest caller. A proxy may put an operator's request on one that a tenant floods.
func TestAnOperatorWhoSharesATenantsConnectionDoesNotWaitInItsLine(t *testing.T) {
	if knownbug.Shows(t, "K16", "on the tenant's connection: .*deadline exceeded") {
		return
	}
	l, h2 := jammed(t), new(http.Protocols)
	h2.SetUnencryptedHTTP2(true)
	callers := map[string]caller{"/tenant": {role: roleTenant, tenant: "a"}, "/operator": {role: roleAdmin, actor: "root"}}
	server := &http.Server{Protocols: h2, ConnContext: withConnection, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		claimConnection(r.Context(), callers[r.URL.Path], nil)
	})}
	go server.Serve(l)
	defer server.Close()
	ask := func(over *http.Transport, path string, within time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		req, _ := http.NewRequestWithContext(ctx, "GET", "http://"+l.Addr().String()+path, nil)
		res, err := over.RoundTrip(req)
		if err != nil {
			return err
		}
		return res.Body.Close()
	}
	shared, own := &http.Transport{Protocols: h2}, &http.Transport{Protocols: h2}
	if err := ask(shared, "/tenant", time.Minute); err != nil {
		t.Fatal(err)
	}
	for range readTurnsPerCaller { // as the tenant's flood does while the processors are full
		release, _ := l.turns.Acquire(t.Context(), callers["/tenant"].principal())
		defer release()
	}
	if err := ask(own, "/operator", time.Minute); err != nil {
		t.Fatalf("on its own connection: %v", err)
	}
	if err := ask(shared, "/operator", 2*time.Second); err != nil {
		t.Errorf("on the tenant's connection: %v", err)
	}
}
