package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The gates of a region may share one certificate. Such a gate says its name straight after the handshake,
// as one byte of length and then the name, and waits for no reply. From then on it is a node like any other.

const (
	// maxSharers bounds the names under one certificate. Each name has allowances of its own, and a
	// row in the cluster's status, so whoever stole the key must not be able to make up names without end.
	maxSharers = 128
	// sharerMemory is how long a name still counts after its gate has gone. The status lists it for as long.
	sharerMemory = 10 * time.Minute
)

// Certificate returns the identity in the peer's certificate. It differs from Peer if gates share the certificate.
func (c *Conn) Certificate() pki.Identity {
	id, _ := peerOf(c.tls.ConnectionState()) // the handshake has checked it
	return id
}

func sayName(t *tls.Conn, name string) error {
	_, err := t.Write(append([]byte{byte(len(name))}, name...))
	return err
}

// hearName returns the gate that the holder of a shared certificate says it is.
func hearName(ctx context.Context, t *tls.Conn, certificate pki.Identity) (pki.Identity, error) {
	defer context.AfterFunc(ctx, func() { t.NetConn().Close() })()
	var length [1]byte
	if _, err := io.ReadFull(t, length[:]); err != nil {
		return pki.Identity{}, err
	}
	name := make([]byte, length[0])
	if _, err := io.ReadFull(t, name); err != nil {
		return pki.Identity{}, err
	}
	gate := pki.Identity{Name: string(name), Role: pki.Gate, Front: certificate.Front}
	if !certificate.Covers(gate) {
		return pki.Identity{}, fmt.Errorf("the certificate %s does not cover the name %q", certificate.Name, name)
	}
	return gate, nil
}

// sharers counts the names that are in use under each shared certificate.
type sharers struct {
	mu    sync.Mutex                    // guards names, and each sharer
	names map[string]map[string]*sharer // by the certificate's name, and then the gate's
}

type sharer struct {
	conns int
	left  time.Time // when a connection last ended
}

// enter counts a connection, unless its name is new and the certificate has too many.
func (s *sharers) enter(certificate, name string, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names == nil {
		s.names = map[string]map[string]*sharer{}
	}
	if s.names[certificate] == nil {
		s.names[certificate] = map[string]*sharer{}
	}
	names := s.names[certificate]
	maps.DeleteFunc(names, func(_ string, g *sharer) bool { return g.conns == 0 && now.Sub(g.left) > sharerMemory })
	if names[name] == nil {
		if len(names) == maxSharers {
			return false
		}
		names[name] = new(sharer)
	}
	names[name].conns++
	return true
}

func (s *sharers) leave(certificate, name string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.names[certificate][name]
	g.conns, g.left = g.conns-1, now
}
