package keeper

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// brittleLink returns an address that leads to the node, and breaks each connection once that has brought so many bytes.
func (n *node) brittleLink(each int64, carried *atomic.Int64) string {
	listener := get(socket.Listen(freeAddress(n.TB)))(n.TB)
	n.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				if far, err := socket.Dial(n.Context(), n.cfg.Listen); err == nil {
					defer far.Close()
					go func() { io.Copy(far, near); far.Close() }()
					copied, _ := io.CopyN(near, far, each)
					carried.Add(copied)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

// startSessions adds about so many bytes to a snapshot.
func (n *node) startSessions(bytes int) {
	const batch = link.SessionsInBatch
	sessions := n.dial("a/gate", link.Session)
	defer sessions.Close()
	for range bytes / 32 / batch {
		s := &nodev1.Sessions{Ids: make([]byte, batch*16), Keys: make([]byte, batch*16), Expiries: slices.Repeat([]int64{time.Now().Add(time.Hour).UnixMilli()}, batch)}
		rand.Read(s.Ids)
		rand.Read(s.Keys)
		must(n.TB, sessions.Send(&nodev1.SessionBatch{Start: s}))
		must(n.TB, sessions.Recv(new(nodev1.SessionResult)))
	}
}

// runGate runs a real gate, which reaches the node at an address, until the test ends or stop is called.
// If its name has "shared" in it, it has the certificate that its region's gates share.
func (n *node) runGate(cfg config.Gate, address string) (g *gate.Gate, stop func()) {
	dir := n.TempDir()
	cfg.TLS = config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
	id := pki.Identity{Name: cfg.Name, Role: pki.Gate}
	if strings.Contains(cfg.Name, "shared") {
		id.Name = id.Region() + "/" + pki.AnyGate
	}
	must(n.TB, get(n.ca.Issue(id))(n.TB).Save(cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key))
	cfg.Keepers = []config.Peer{{Name: n.cfg.Name, Address: address}}
	g = get(gate.New(cfg, slog.New(slog.DiscardHandler)))(n.TB)
	ctx, cancel := context.WithCancel(n.Context())
	var running sync.WaitGroup
	running.Go(func() { g.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	n.Cleanup(stop)
	return g, stop
}

// awaitAnswer waits for a gate to decide, and then fails unless it has that answer for a key.
func (n *node) awaitAnswer(g *gate.Gate, key string, want policy.Reason) {
	n.Helper()
	a := new(gate.Answer)
	n.eventually(func() error {
		call := &gate.Call{Call: policy.Call{Key: []byte(key), Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1")}}
		if !g.Check(call, g.Now(), a) || a.Reason == policy.Stale {
			return errors.New("the gate does not decide")
		}
		return nil
	})
	if a.Reason != want {
		n.Errorf("%s gets %q, want %q", key, a.Reason, want)
	}
}

func TestASnapshotArrivesOverALinkThatKeepsBreaking(t *testing.T) {
	if virtual.Runs(t, TestASnapshotArrivesOverALinkThatKeepsBreaking) {
		return
	}
	const size = 8 << 20
	n := alone(t)
	n.apply(`{"putTenant":{"id":"a","allowByDefault":true}},{"putKey":{"id":"%s","tenant":"a"}}`, policy.HashKey([]byte("a-key")))
	n.startSessions(size)
	var carried atomic.Int64
	g, _ := n.runGate(config.Gate{Name: "a/gate"}, n.brittleLink(3<<20, &carried))
	n.awaitAnswer(g, "a-key", policy.Allowed)
	if carried.Load() < size/2 {
		t.Errorf("the connections that broke had brought only %d bytes", carried.Load())
	}
}

func TestTheRestOfASnapshotIsExactlyWhatWasLacking(t *testing.T) {
	if virtual.Runs(t, TestTheRestOfASnapshotIsExactlyWhatWasLacking) {
		return
	}
	n := alone(t)
	n.apply(`{"putTenant":{"id":"a"}},{"putKey":{"id":%q,"tenant":"a"}}`, hexID(1))
	snapshot := func(resume *nodev1.Resume) (messages []*nodev1.Feed, conn *link.Conn) {
		conn = n.dial("a/gate", link.Feed)
		must(t, conn.Send(&nodev1.Follow{Resume: resume}))
		for len(messages) == 0 || messages[len(messages)-1].GetSnapshotEnd() == nil {
			messages = append(messages, new(nodev1.Feed))
			must(t, conn.Recv(messages[len(messages)-1]))
		}
		return messages, conn
	}
	whole, _ := snapshot(nil)
	later, resume := n.apply(``), &nodev1.Resume{Snapshot: whole[0].GetSnapshotStart().Id, Messages: 2}
	rest, conn := snapshot(resume)
	if rest[0].GetResume() == nil || !slices.EqualFunc(rest[1:], whole[2:], func(a, b *nodev1.Feed) bool { return a.String() == b.String() }) {
		t.Errorf("the snapshot is %v, and its rest %v", whole, rest)
	}
	for m := new(nodev1.Feed); m.GetUpdate().GetVersion() != later; {
		must(t, conn.Recv(m))
	}
	time.Sleep(2 * resumableFor)
	if fresh, _ := snapshot(resume); fresh[0].GetSnapshotStart().GetVersion() != later {
		t.Errorf("a gate that asks too late gets %v", fresh[0])
	}
}
