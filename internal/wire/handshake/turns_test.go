package handshake

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

func TestHandshakesTakeTurnsAndSlowPeersHoldNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		creds, err := authority.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper})
		if err != nil {
			t.Fatal(err)
		}
		turns, config := make(Turns, 2), creds.TLS()
		var computing, completed atomic.Int32
		config.VerifyConnection = func(tls.ConnectionState) error {
			defer computing.Add(-1)
			if n := computing.Add(1); int(n) > cap(turns) {
				t.Errorf("%d handshakes are computing", n)
			}
			time.Sleep(time.Millisecond)
			return nil
		}

		var all sync.WaitGroup
		defer all.Wait()
		const each = 10
		for _, client := range []func(net.Conn){
			func(net.Conn) {}, // it sends nothing
			func(c net.Conn) { _ = tls.Client(deaf{c}, creds.TLS()).Handshake() },
			func(c net.Conn) { _ = tls.Client(c, creds.TLS()).Handshake() },
		} {
			for range each {
				near, far := net.Pipe()
				defer far.Close()
				all.Go(func() { client(far) })
				all.Go(func() {
					if turns.Server(near, config).Complete(t.Context()) == nil {
						completed.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		time.Sleep(time.Second)
		if n := completed.Load(); n != each || len(turns) > 0 {
			t.Errorf("%d of %d honest handshakes are complete, and %d turns are held", n, each, len(turns))
		}
	})
}

// A deaf client sends its hello, and leaves the server to wait in a write.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, net.ErrClosed }
