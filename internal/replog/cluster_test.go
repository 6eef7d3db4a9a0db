package replog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// tape is a machine that joins payloads end to end. A crash keeps only what it has synced.
type tape struct {
	mu                   sync.Mutex
	live, synced, staged reel
	installs             int
	staging              func()                 // if set, it stands for the time that a large snapshot takes
	applying             atomic.Pointer[func()] // likewise, for an entry with a payload
}

type reel struct {
	at   *nodev1.Position
	text string
}

func (m *tape) read() reel {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.live
}

func (m *tape) edit(f func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
	return nil
}

func (m *tape) Position() *nodev1.Position { return m.read().at }
func (m *tape) Sync() error                { return m.edit(func() { m.synced = m.live }) }

func (m *tape) InstallSnapshot() error {
	return m.edit(func() { m.live, m.synced, m.installs = m.staged, m.staged, m.installs+1 })
}

func (m *tape) Apply(entries []Entry, at *nodev1.Position) (values []any, _ error) {
	if f := m.applying.Load(); f != nil && slices.ContainsFunc(entries, func(e Entry) bool { return len(e.Payload) > 0 }) {
		(*f)()
	}
	m.edit(func() {
		m.live.at = at
		for _, e := range entries {
			m.live.text += string(e.Payload)
			values = append(values, m.live.text)
		}
	})
	return values, nil
}

func (m *tape) WriteSnapshot(w io.Writer) error {
	r := m.read()
	_, err := protodelim.MarshalTo(w, r.at)
	_, textErr := io.WriteString(w, r.text)
	return errors.Join(err, textErr)
}

func (m *tape) StageSnapshot(r io.Reader) (*nodev1.Position, error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	if m.staging != nil {
		m.staging()
	}
	head, n := protowire.ConsumeBytes(data)
	at := new(nodev1.Position)
	if err := proto.Unmarshal(head, at); err != nil {
		return nil, err
	}
	return at, m.edit(func() { m.staged = reel{at, string(data[n:])} })
}

// cluster is keepers in one process, with real links and real disks.
type cluster struct {
	*testing.T
	ctx       context.Context
	authority *pki.Authority
	peers     []Peer
	keepers   []*keeper
	saved     string
}

type keeper struct {
	*Log
	peer Peer
	dir  string
	tape *tape
	port *port
	stop func() error
}

func newCluster(t *testing.T, voters int) *cluster {
	virtual.Parallel(t)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	c := &cluster{T: t, ctx: ctx}
	c.authority = must(pki.NewAuthority())
	for i := range voters {
		c.prepare(fmt.Sprintf("r%d/keeper", i), false)
	}
	c.start(c.keepers...)
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) prepare(name string, standby bool) *keeper {
	k := &keeper{port: c.newPort(), stop: func() error { return nil }}
	k.peer = Peer{name, k.port.Addr().String(), standby}
	c.wipe(k)
	c.peers, c.keepers = append(c.peers, k.peer), append(c.keepers, k)
	return k
}

func (c *cluster) wipe(k *keeper) { k.dir, k.tape = c.TempDir(), new(tape) }

func (c *cluster) credentials(name string) *pki.Credentials {
	return must(c.authority.Issue(pki.Identity{Name: name, Role: pki.Keeper}))
}

func (c *cluster) start(keepers ...*keeper) {
	for _, k := range keepers {
		k.tape.live = k.tape.synced
		k.Log = must(Open(Config{
			Name: k.peer.Name, Dir: k.dir, Keepers: slices.Clone(c.peers), Credentials: c.credentials(k.peer.Name),
			Clock: clock.New(25 * time.Millisecond), RetainBytes: 8 << 10, Logger: quiet,
		}, k.tape))
		log, server := k.Log, link.NewServer(k.Credentials)
		log.Register(server)
		listener := k.port.lend()

		ctx, cancel := context.WithCancel(c.ctx)
		var g errgroup.Group
		g.Go(func() error { return server.Serve(ctx, listener) })
		g.Go(func() error { return log.Run(ctx) })
		stop := func() error { cancel(); return g.Wait() }
		k.stop = stop
		c.Cleanup(func() { stop() })
	}
}

func (c *cluster) halt(keepers ...*keeper) {
	for _, k := range keepers {
		c.check(k.stop())
	}
}

// save submits several changes at once, and checks that each is applied once and in its turn.
func (c *cluster) save(via *keeper, changes int) {
	c.Helper()
	var pending []*Pending
	var want []string
	for range changes {
		payload := fmt.Sprint(len(c.saved), " ")
		c.saved += payload
		pending, want = append(pending, must(via.Submit([]byte(payload)))), append(want, c.saved)
	}
	for i, p := range pending {
		if outcome, err := p.Wait(c.ctx); err != nil || outcome.Value != want[i] {
			c.Fatalf("got %q, %v; want %q\n%+v", outcome.Value, err, want[i], via.Status())
		}
	}
}

// holds checks that keepers, once they have a proof, have all that was saved.
func (c *cluster) holds(keepers ...*keeper) {
	c.Helper()
	for _, k := range keepers {
		c.check(k.Prove(c.ctx))
		if got := k.tape.read().text; got != c.saved {
			c.Fatalf("%s has %q, and %q was saved", k.Name, got, c.saved)
		}
	}
}

func (c *cluster) await(k *keeper, what string, is func(Status) bool) {
	c.Helper()
	for !is(k.Status()) {
		if time.Sleep(10 * time.Millisecond); c.ctx.Err() != nil {
			c.Fatalf("%s never %s: %+v", k.Name, what, k.Status())
		}
	}
}

func (c *cluster) awaitCurrent(keepers ...*keeper) {
	c.Helper()
	for _, k := range keepers {
		c.await(k, "became current", func(s Status) bool { return s.Standing == nodev1.Standing_STANDING_CURRENT })
	}
}
