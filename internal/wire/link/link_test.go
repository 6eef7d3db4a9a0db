package link

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	server      = "a/keeper"
	raft   Lane = "raft"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	authority                  *pki.Authority
	keeper, gate, regionsGates *pki.Credentials
)

func init() { issue() }

func issue() {
	authority = must(pki.NewAuthority())
	keeper = must(authority.Issue(pki.Identity{Name: server, Role: pki.Keeper}))
	gate = must(authority.Issue(pki.Identity{Name: "a/gate", Role: pki.Gate}))
	regionsGates = must(authority.Issue(pki.Identity{Name: "a/*", Role: pki.Gate}))
}

// runsVirtually is virtual.Runs, with certificates that are valid in virtual time.
func runsVirtually(t *testing.T, test func(*testing.T)) bool {
	t.Helper()
	return virtual.Runs(t, func(t *testing.T) {
		issue()
		test(t)
	})
}

// dialTLS is tls.Dial on whichever network the test has.
func dialTLS(address string, config *tls.Config) (*tls.Conn, error) {
	conn, err := socket.Dial(context.Background(), address)
	if err != nil {
		return nil, err
	}
	secure := tls.Client(conn, config)
	if err := secure.Handshake(); err != nil {
		conn.Close()
		return nil, err
	}
	return secure, nil
}

func listen(t *testing.T) net.Listener {
	l := must(socket.Listen("127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	return l
}

// serve runs handler on Feed for gates, and on raft for keepers.
func serve(t *testing.T, handler func(context.Context, *Conn)) (address string) {
	s, l := NewServer(keeper), must(socket.Listen("127.0.0.1:0"))
	s.Handle(Feed, pki.Gate, handler)
	s.Handle(raft, pki.Keeper, handler)
	done := make(chan error)
	go func() { done <- s.Serve(t.Context(), l) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return l.Addr().String()
}

func echo(_ context.Context, c *Conn) {
	for m := new(wrapperspb.BytesValue); c.Recv(m) == nil; {
		c.Send(m)
	}
}

func dial(t *testing.T, address string) *Conn {
	c := must(Dial(t.Context(), gate, server, address, Feed))
	t.Cleanup(func() { c.Close() })
	return c
}

func roundTrip(c *Conn, size int) error {
	want, got := wrapperspb.Bytes(bytes.Repeat([]byte{7}, size)), new(wrapperspb.BytesValue)
	if err := errors.Join(c.Send(want), c.Recv(got)); err != nil {
		return err
	}
	if !bytes.Equal(got.Value, want.Value) {
		return errors.New("the message changed on its way")
	}
	return nil
}

func TestMessagesOfEverySize(t *testing.T) {
	if runsVirtually(t, TestMessagesOfEverySize) {
		return
	}
	c := dial(t, serve(t, echo))
	if err := c.SendBytes(make([]byte, MaxMessage+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("an oversized message: %v", err)
	}
	for _, size := range []int{0, 1, 126, 70_000, MaxMessage - 5, 1} {
		if err := roundTrip(c, size); err != nil {
			t.Fatalf("%d bytes: %v", size, err)
		}
	}
}

func TestSendersDoNotInterleave(t *testing.T) {
	t.Parallel() // not in virtual time, which has one processor
	c := dial(t, serve(t, echo))
	var senders sync.WaitGroup
	defer senders.Wait()
	for i := range 50 {
		senders.Go(func() { c.Send(wrapperspb.Bytes(bytes.Repeat([]byte{byte(i)}, 40_000))) })
	}
	for range 50 {
		var m wrapperspb.BytesValue
		if err := c.Recv(&m); err != nil || bytes.Count(m.Value, m.Value[:1]) != 40_000 {
			t.Fatalf("a torn message (%v)", err)
		}
	}
}

func TestWhoIsRefused(t *testing.T) {
	if runsVirtually(t, TestWhoIsRefused) {
		return
	}
	var reached atomic.Int32
	address := serve(t, func(ctx context.Context, c *Conn) { reached.Add(1); echo(ctx, c) })
	stranger := must(must(pki.NewAuthority()).Issue(gate.Identity()))

	for name, change := range map[string]func(*tls.Config){
		"a gate on a keeper's lane": func(c *tls.Config) { c.NextProtos = []string{raft.protocol()} },
		"a keeper on a gate's lane": func(c *tls.Config) { c.Certificates = keeper.TLS().Certificates },
		"another authority's gate":  func(c *tls.Config) { c.Certificates = stranger.TLS().Certificates },
		"no certificate":            func(c *tls.Config) { c.Certificates = nil },
		"an unknown format":         func(c *tls.Config) { c.NextProtos = []string{"tollgate/2/feed"} },
		"an unknown lane":           func(c *tls.Config) { c.NextProtos = []string{Lane("new").protocol()} },
		"no lane":                   func(c *tls.Config) { c.NextProtos = nil },
		"TLS 1.2":                   func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"a costly curve":            func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.CurveP521} },
		"a very long chain":         func(c *tls.Config) { c.Certificates[0].Certificate = slices.Repeat(c.Certificates[0].Certificate, 100) },
		"nobody":                    func(*tls.Config) {},
	} {
		config := gate.TLS()
		config.NextProtos = []string{Feed.protocol()}
		change(config)
		c, err := dialTLS(address, config)
		if err == nil {
			_, err = c.Read(make([]byte, 1)) // an alert, or else the first ping
			c.Close()
		}
		if (err == nil) != (name == "nobody") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if n := reached.Load(); n != 1 {
		t.Errorf("%d links reached a handler, want only the proper one", n)
	}
}

func TestDialChecksWhoAnswers(t *testing.T) {
	if runsVirtually(t, TestDialChecksWhoAnswers) {
		return
	}
	_, err := Dial(t.Context(), gate, "b/keeper", serve(t, echo), Feed)
	if err == nil || !strings.Contains(err.Error(), "that is keeper a/keeper") {
		t.Errorf("the wrong keeper: %v", err)
	}

	impostor, l := NewServer(must(authority.Issue(pki.Identity{Name: server, Role: pki.Gate}))), listen(t)
	impostor.Handle(Feed, pki.Gate, echo)
	go impostor.Serve(t.Context(), l)
	if _, err := Dial(t.Context(), gate, server, l.Addr().String(), Feed); err == nil {
		t.Error("a gate passed for a keeper")
	}
}

// A wire forwards connections, and swallows their bytes while it is cut.
type wire struct{ cut atomic.Bool }

func (w *wire) to(t *testing.T, target string) (address string) {
	l := listen(t)
	forward := func(to, from net.Conn) {
		defer from.Close()
		for buf := make([]byte, 4096); ; {
			n, err := from.Read(buf)
			if err != nil {
				return
			} else if !w.cut.Load() {
				to.Write(buf[:n])
			}
		}
	}
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			if far, err := socket.Dial(context.Background(), target); err == nil {
				go forward(near, far)
				go forward(far, near)
			}
		}
	}()
	return l.Addr().String()
}

func TestAnIdleLinkLives(t *testing.T) {
	if runsVirtually(t, TestAnIdleLinkLives) {
		return
	}
	c := dial(t, serve(t, func(_ context.Context, c *Conn) {
		go c.Drain()
		time.Sleep(maxSilence + time.Second)
		c.Send(wrapperspb.Bytes(nil))
		c.Finish()
	}))
	if err := c.Recv(new(wrapperspb.BytesValue)); err != nil {
		t.Fatal(err)
	}
}

func TestASilentCutIsNoticedAndHeals(t *testing.T) {
	if runsVirtually(t, TestASilentCutIsNoticedAndHeals) {
		return
	}
	var w wire
	up, down := make(chan struct{}, 8), make(chan error, 8)
	watch := func(ctx context.Context, c *Conn) {
		up <- struct{}{}
		err := c.Drain()
		<-ctx.Done()
		down <- err
	}
	go Redial(t.Context(), gate, server, w.to(t, serve(t, watch)), Feed, watch)
	_, _ = <-up, <-up

	w.cut.Store(true)
	for range 2 {
		select {
		case err := <-down:
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the link ended with %v", err)
			}
		case <-time.After(2 * maxSilence):
			t.Fatal("an end did not notice the cut")
		}
	}
	w.cut.Store(false)
	select {
	case <-up:
	case <-time.After(2 * handshakeEnd):
		t.Fatal("the link did not come back")
	}
}

func TestASilentStrangerIsDropped(t *testing.T) {
	if runsVirtually(t, TestASilentStrangerIsDropped) {
		return
	}
	raw := must(socket.Dial(context.Background(), serve(t, echo)))
	defer raw.Close()
	raw.SetDeadline(time.Now().Add(2 * handshakeEnd))
	if _, err := io.ReadAll(raw); err != nil {
		t.Fatal(err)
	}
}

func TestSilentStrangersLockNoNodeOut(t *testing.T) {
	if runsVirtually(t, TestSilentStrangersLockNoNodeOut) {
		return
	}
	address := serve(t, echo)
	for range 3000 {
		defer must(socket.Dial(context.Background(), address)).Close()
	}
	dial(t, address)
}

func TestFinishDeliversToASlowReader(t *testing.T) {
	if runsVirtually(t, TestFinishDeliversToASlowReader) {
		return
	}
	c := dial(t, serve(t, func(_ context.Context, c *Conn) {
		c.Send(wrapperspb.Bytes(make([]byte, 1<<20)))
		c.Finish()
	}))
	time.Sleep(3 * pingEvery) // had the server just closed, our pings would draw a reset
	var m wrapperspb.BytesValue
	if err := c.Recv(&m); err != nil {
		t.Fatal(err)
	}
	if err := c.Recv(&m); !errors.Is(err, io.EOF) {
		t.Fatalf("after the last message: %v", err)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 1, 3, 'h', 'i'})
	f.Add([]byte{5, 'x'})
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	admitAll := func(int) error { return nil }
	f.Fuzz(func(t *testing.T, data []byte) {
		for r := bufio.NewReader(bytes.NewReader(data)); ; {
			m, err := readFrame(r, nil, admitAll, func() error { return nil })
			if len(m) > MaxMessage {
				t.Fatalf("made room for %d bytes", len(m))
			} else if err != nil {
				break
			}
		}
		got, err := readFrame(bufio.NewReader(bytes.NewReader(appendFrame([]byte{0}, data))), nil, admitAll, func() error { return nil })
		if err != nil || !bytes.Equal(got, data) {
			t.Fatalf("%q came back as %q, %v", data, got, err)
		}
	})
}
