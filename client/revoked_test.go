package client_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/tollgate/tollgate/client"
)

// openCalls ends a session under each kind of call that stays open.
func openCalls(w world, c *client.Client) {
	session, err := c.StartSession(w.Context(), key, time.Hour)
	w.must(err)
	reached, ended := make(chan struct{}, 1), make(chan struct{})
	server := httptest.NewServer(c.Middleware(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		reached <- struct{}{}
		switch r.URL.Path {
		case "/socket":
			conn, _, _ := out.(http.Hijacker).Hijack()
			release := client.Guard(r.Context(), func() { conn.Close() })
			go func() { defer release(); defer conn.Close(); io.CopyN(conn, conn, 4) }()
		case "/stream":
			out.(http.Flusher).Flush()
			<-r.Context().Done()
		case "/body":
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(out, "read %q", body)
		case "/awaited":
			select {
			case <-ended:
				io.WriteString(out, "done")
			case <-r.Context().Done():
			}
		}
	}), nil))
	w.Cleanup(server.Close)
	open := func(path, session string, length int) net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		w.must(err)
		w.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer %s\r\nTollgate-Session: %s\r\nContent-Length: %d\r\n\r\n", path, key, session, length)
		select {
		case <-reached:
		case <-time.After(time.Minute):
			w.Fatalf("%s was refused", path)
		}
		return conn
	}
	finish := func(conn net.Conn, last string) string {
		io.WriteString(conn, last)
		got, err := io.ReadAll(conn)
		w.must(err)
		return string(got)
	}
	body, awaited, other := open("/body", session.Token, 4), open("/awaited", session.Token, 0), open("/socket", "", 0)
	socket, stream := open("/socket", session.Token, 0), open("/stream", session.Token, 0)
	w.must(c.EndSession(w.Context(), key, session.Token))
	finish(socket, "")
	if got := finish(stream, ""); strings.HasSuffix(got, "\r\n0\r\n\r\n") {
		w.Errorf("the stream looks whole: %q", got)
	}
	time.Sleep(2 * time.Second)
	close(ended)
	for want, got := range map[string]string{`read "late"`: finish(body, "late"), "done": finish(awaited, ""), "echo": finish(other, "echo")} {
		if !strings.HasSuffix(got, want) {
			w.Errorf("got %q, want %q", got, want)
		}
	}
}
