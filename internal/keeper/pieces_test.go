package keeper

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

// The snapshot of these tests takes a second on the keeper's link.
const snapshotBytes, linkBytesPerSecond = 12 << 20, 12 << 20

// A narrowLink leads to a keeper. All its connections together carry only so many bytes a second from there.
type narrowLink struct {
	address string
	limit   *rate.Limiter
	carried atomic.Int64
}

func (n *node) narrowLink(bytesPerSecond rate.Limit) *narrowLink {
	const step = 16 << 10
	listener := get(socket.Listen(freeAddress(n.TB)))(n.TB)
	n.Cleanup(func() { listener.Close() })
	l := &narrowLink{address: listener.Addr().String(), limit: rate.NewLimiter(bytesPerSecond, step)}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				far, err := socket.Dial(n.Context(), n.cfg.Listen)
				if err != nil {
					return
				}
				defer far.Close()
				go func() { io.Copy(far, near); far.Close() }()
				for buf := make([]byte, step); ; {
					size, err := far.Read(buf)
					if err != nil || l.limit.WaitN(n.Context(), size) != nil {
						return
					}
					l.carried.Add(int64(size))
					near.Write(buf[:size])
				}
			}()
		}
	}()
	return l
}

// withLargeSnapshot starts a keeper that has a good key, a revoked one, and many sessions.
func withLargeSnapshot(t *testing.T) *node {
	n := alone(t)
	n.apply(`{"putTenant":{"id":"a","allowByDefault":true}},{"putKey":{"id":"%s","tenant":"a"}},{"putKey":{"id":"%s","tenant":"a"}}`,
		policy.HashKey([]byte("good")), policy.HashKey([]byte("revoked")))
	n.apply(`{"revokeKey":{"id":"%s"}}`, policy.HashKey([]byte("revoked")))
	n.startSessions(snapshotBytes)
	return n
}

func (n *node) runGates(prefix string, count int, address string) (gates []*gate.Gate, stops []func()) {
	for i := range count {
		g, stop := n.runGate(config.Gate{Name: fmt.Sprint(prefix, i), Data: n.TempDir(), Listen: freeAddress(n.TB)}, address)
		gates, stops = append(gates, g), append(stops, stop)
	}
	return gates, stops
}

func (n *node) awaitRightAnswers(gates []*gate.Gate) {
	n.Helper()
	for _, g := range gates {
		n.awaitAnswer(g, "good", policy.Allowed)
		n.awaitAnswer(g, "revoked", policy.KeyRevoked)
	}
}

func TestManyEmptyGatesCostTheirKeeperAFewSnapshots(t *testing.T) {
	if virtual.Runs(t, TestManyEmptyGatesCostTheirKeeperAFewSnapshots) {
		return
	}
	n := withLargeSnapshot(t)
	l := n.narrowLink(linkBytesPerSecond)
	gates, _ := n.runGates("a/shared-", 15, l.address)
	diskless, _ := n.runGate(config.Gate{Name: "a/diskless"}, l.address)
	gates = append(gates, diskless)
	n.awaitRightAnswers(gates)
	copies := float64(l.carried.Load()) / snapshotBytes
	if copies > 6 {
		t.Errorf("for %d gates the keeper's link carried %.1f snapshots", len(gates), copies)
	}
}

func TestGatesOvertakeASlowOneAndOutliveThoseInFront(t *testing.T) {
	if virtual.Runs(t, TestGatesOvertakeASlowOneAndOutliveThoseInFront) {
		return
	}
	n := withLargeSnapshot(t)
	slow := n.narrowLink(linkBytesPerSecond / 12)
	n.runGates("a/slow-", 1, slow.address)
	time.Sleep(3 * time.Second)
	l := n.narrowLink(linkBytesPerSecond)
	_, stops := n.runGates("a/doomed-", 2, l.address)
	time.Sleep(500 * time.Millisecond)
	gates, _ := n.runGates("a/gate-", 4, l.address)
	time.Sleep(time.Second)
	for _, stop := range stops {
		stop()
	}
	began := time.Now()
	if n.awaitRightAnswers(gates); time.Since(began) > 4*time.Second {
		t.Errorf("the gates took another %v, as if they had waited for the slow one", time.Since(began))
	}
}

// The thief of a gate's key takes the snapshot first, and offers it to the gates that follow.
func TestAGateThatPassesOnBadPiecesCostsOnlyTime(t *testing.T) {
	if virtual.Runs(t, TestAGateThatPassesOnBadPiecesCostsOnlyTime) {
		return
	}
	n := withLargeSnapshot(t)
	revoked := policy.HashKey([]byte("revoked"))
	for region, give := range map[string]func(conn *link.Conn, version uint64, piece []byte){
		"forged": func(conn *link.Conn, version uint64, _ []byte) {
			conn.Send(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: version, Reinstated: revoked[:]}}})
		},
		"ended": func(conn *link.Conn, _ uint64, _ []byte) {
			conn.Send(&nodev1.Feed{Kind: &nodev1.Feed_SnapshotEnd{SnapshotEnd: new(nodev1.SnapshotEnd)}})
		},
		"honest": func(conn *link.Conn, _ uint64, piece []byte) { conn.SendBytes(piece) },
		"silent": func(*link.Conn, uint64, []byte) {},
		"closed": func(conn *link.Conn, _ uint64, _ []byte) { conn.Close() },
		"slow": func(conn *link.Conn, _ uint64, piece []byte) {
			time.Sleep(900 * time.Millisecond)
			conn.SendBytes(piece)
		},
	} {
		ctx, hangUp := context.WithCancel(t.Context())
		thief, asked, links := region+"/thief", new(atomic.Int32), new(atomic.Int32)
		listener := get(socket.Listen(freeAddress(t)))(t)
		feed := n.dial(thief, link.Feed)
		must(t, feed.Send(&nodev1.Follow{Address: listener.Addr().String()}))
		// A snapshot is shared only while it is being sent, so another lane of the thief's does not read.
		holder := n.dial(thief, link.Feed)
		must(t, holder.Send(new(nodev1.Follow)))
		var pieces [][]byte
		var start *nodev1.SnapshotStart
		for m := new(nodev1.Feed); m.GetSnapshotEnd() == nil; {
			must(t, feed.Recv(m))
			if pieces = append(pieces, get(proto.Marshal(m))(t)); start == nil {
				start = m.GetSnapshotStart()
			}
		}
		must(t, feed.Send(&nodev1.FeedProgress{Snapshot: start.Id, Kept: uint64(len(pieces) - 1)})) // so the end comes from elsewhere
		server := link.NewServer(get(n.ca.Issue(pki.Identity{Name: thief, Role: pki.Gate}))(t))
		server.Handle(link.Pieces, pki.Gate, func(_ context.Context, conn *link.Conn) {
			links.Add(1)
			defer links.Add(-1)
			for want := new(nodev1.PiecesWanted); conn.Recv(want) == nil; {
				asked.Add(1)
				for _, piece := range pieces[want.First:][:want.Count] {
					give(conn, start.Version, piece)
				}
			}
		})
		var running sync.WaitGroup
		running.Go(func() { server.Serve(ctx, listener) })
		running.Go(func() { feed.Drain() })

		began := time.Now()
		gates, stops := n.runGates(region+"/gate-", 3, n.cfg.Listen)
		n.awaitRightAnswers(gates)
		if took := time.Since(began); asked.Load() == 0 || took > 5*time.Second {
			t.Errorf("%s: the thief was asked %d times, and the gates took %v", region, asked.Load(), took)
		}
		n.eventually(func() error {
			if links.Load() > 0 {
				return fmt.Errorf("%s: the gates have their snapshots, and still have links to the thief", region)
			}
			return nil
		})
		for _, stop := range stops {
			stop()
		}
		hangUp()
		feed.Close()
		holder.Close()
		running.Wait()
	}
}
