package wan

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] == "carry" && Carry(os.Stdin, os.Stdout) == nil {
		return
	}
	goleak.VerifyTestMain(m)
}

const (
	here, there = "us-east", "us-west"
	rtt         = 60 * time.Millisecond
)

// A link is a server in one region, and the way to it from another.
type link struct {
	*Network
	t       testing.TB
	server  *net.TCPListener
	address string
}

func newLink(t testing.TB, p Profile, from, to string) link {
	server, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	l := link{Network: New(p), t: t, server: server}
	l.address, err = l.Proxy(from, to, server.Addr().String())
	must(t, err)
	t.Cleanup(func() { l.Close(); server.Close() })
	return l
}

func (l link) dial() net.Conn {
	c, err := net.Dial("tcp", l.address)
	must(l.t, err)
	l.t.Cleanup(func() { c.Close() })
	return c
}

func (l link) accept() net.Conn {
	l.server.SetDeadline(time.Now().Add(10 * time.Second))
	c, err := l.server.Accept()
	must(l.t, err)
	l.t.Cleanup(func() { c.Close() })
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func say(t *testing.T, c net.Conn, s string) {
	t.Helper()
	_, err := io.WriteString(c, s)
	must(t, err)
}

func hears(t *testing.T, c net.Conn, want string) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(10 * time.Second))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) != want {
		t.Fatalf("heard %q, %v; want %q", got, err, want)
	}
}

func hearsNothing(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(4 * rtt))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("heard %d bytes, %v; want silence", n, err)
	}
}

func hearsTheEnd(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(10 * time.Second))
	if n, err := c.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("heard %d bytes, %v; want the end", n, err)
	}
}

func TestProfiles(t *testing.T) {
	for i, a := range Regions {
		for _, b := range Regions[:i] {
			d := Normal.RoundTrip(a, b)
			if d < 60*time.Millisecond || d > 150*time.Millisecond || d != Normal.RoundTrip(b, a) || Harsh.RoundTrip(a, b) != 2*d {
				t.Errorf("%s to %s takes %v", a, b, d)
			}
		}
	}
}

func TestHandshakeAndExchangeEachCostARoundTrip(t *testing.T) {
	l := newLink(t, Normal, here, there)
	began := time.Now()
	client := l.dial()
	say(t, client, "ping")
	server := l.accept()
	hears(t, server, "ping")
	say(t, server, "pong!")
	hears(t, client, "pong!")
	if took := time.Since(began); took < 2*rtt {
		t.Errorf("it took only %v", took)
	}
	want := map[pair]uint64{{here, there}: 4, {there, here}: 5}
	for _, got := range l.Traffic() {
		if got.Bytes != want[pair{got.From, got.To}] {
			t.Errorf("counted %+v", got)
		}
	}
}

func TestNothingCrossesACutUntilItHeals(t *testing.T) {
	l := newLink(t, Normal, here, there)
	client, server := l.dial(), l.accept()
	l.Cut(here, Any)
	l.Cut(Any, here)
	say(t, server, "last words")
	server.Close()
	hearsNothing(t, client)
	l.Heal(here, Any)
	hears(t, client, "last words")
	hearsTheEnd(t, client)
}

func TestARefusalDoesNotCrossACut(t *testing.T) {
	l := newLink(t, Normal, here, there)
	l.server.Close()
	l.Cut(there, here)
	client := l.dial()
	hearsNothing(t, client)
	l.Heal(here, there)
	hearsTheEnd(t, client)
}

func TestAConnectionGivenUpBehindACutNeverArrives(t *testing.T) {
	l := newLink(t, Normal, here, there)
	l.Cut(here, there)
	gone, patient := l.dial(), l.dial()
	say(t, gone, "gone")
	gone.Close()
	say(t, patient, "here")
	hearsNothing(t, patient)
	l.Heal(Any, Any)
	hears(t, l.accept(), "here")
	l.server.SetDeadline(time.Now().Add(4 * rtt))
	if _, err := l.server.Accept(); err == nil {
		t.Error("both arrived")
	}
}

func TestOneWayCut(t *testing.T) {
	l := newLink(t, Normal, here, there)
	client, server := l.dial(), l.accept()
	l.Cut(here, there)
	say(t, client, "lost")
	say(t, server, "found")
	hears(t, client, "found")
	hearsNothing(t, server)
}

func TestADelayHoldsOneDirectionUntilItHeals(t *testing.T) {
	l := newLink(t, Normal, here, there)
	client, server := l.dial(), l.accept()
	l.Delay(here, there, time.Hour)
	say(t, client, "late")
	say(t, server, "prompt")
	hears(t, client, "prompt")
	hearsNothing(t, server)
	l.Heal(there, Any)
	hears(t, server, "late")

	l.Delay(here, there, 5*rtt)
	sent := time.Now()
	say(t, client, "slow")
	hears(t, server, "slow")
	if took := time.Since(sent); took < 5*rtt+rtt/2 {
		t.Errorf("it arrived after %v", took)
	}
}

func TestHealingOneRegionLeavesAnotherCut(t *testing.T) {
	l := newLink(t, Normal, here, there)
	client, server := l.dial(), l.accept()
	l.Cut(here, Any)
	l.Cut(Any, there)
	l.Heal(here, Any)
	say(t, client, "ping")
	hearsNothing(t, server)
	l.Heal(there, Any)
	hears(t, server, "ping")
}

func TestACutHoldsOnlyAWindowAndLosesNothing(t *testing.T) {
	l := newLink(t, Normal, here, there)
	client, server := l.dial(), l.accept()
	data := make([]byte, 2*window)
	rand.Read(data)
	l.Cut(here, there)
	client.SetWriteDeadline(time.Now().Add(time.Second))
	taken, _ := client.Write(data)
	if taken == len(data) {
		t.Fatal("the cut took everything")
	}
	l.Heal(here, there)
	go func() {
		client.SetWriteDeadline(time.Time{})
		client.Write(data[taken:])
		client.Close()
	}()
	got := make([]byte, len(data))
	if n, err := io.ReadFull(server, got); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d of %d bytes arrived, or not as sent: %v", n, len(data), err)
	}
	hearsTheEnd(t, server)
}

// BenchmarkBulk streams over the longest link there is.
func BenchmarkBulk(b *testing.B) {
	l := newLink(b, Harsh, "us-east", "ap-east")
	client, server := l.dial(), l.accept()
	chunk := make([]byte, 16<<10)
	b.SetBytes(int64(len(chunk)))
	b.ResetTimer()
	go func() {
		for range b.N {
			client.Write(chunk)
		}
		client.Close()
	}()
	io.Copy(io.Discard, server)
}
