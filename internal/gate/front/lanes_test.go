package front_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// withoutLane returns an address that leads to another for every lane but one. A handshake names its lane in the clear.
func withoutLane(t *testing.T, lane link.Lane, to string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(func() { l.Close(); running.Wait() })
	pass := func(from net.Conn) {
		defer from.Close()
		hello := make([]byte, 8<<10)
		n, err := from.Read(hello)
		if err != nil || bytes.Contains(hello[:n], []byte("/"+lane)) {
			return
		}
		if onward, err := net.Dial("tcp", to); err == nil {
			running.Go(func() {
				defer onward.Close()
				io.Copy(onward, io.MultiReader(bytes.NewReader(hello[:n]), from))
			})
			io.Copy(from, onward)
		}
	}
	running.Go(func() {
		for from, err := l.Accept(); err == nil; from, err = l.Accept() {
			running.Go(func() { pass(from) })
		}
	})
	return l.Addr().String()
}

// No vote can help here, nor where most of a region's gates reach the broker.
func TestAGateWithNoLaneForMarksStillSpendsALongLimit(t *testing.T) {
	s := up(t, func(cfg *config.Gate) { cfg.Keepers[0].Address = withoutLane(t, link.Marks, cfg.Keepers[0].Address) })
	s.apply(`{"putLimit": {"tenant": "acme", "name": "daily", "limit": 1000, "windowSeconds": 86400}}`)
	s.eventually("a call is charged", func() bool {
		r := s.check()
		return r.StatusCode == http.StatusOK && r.Header.Get("Tollgate-Window") != ""
	})
}
