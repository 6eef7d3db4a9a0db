package pace

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

func connect(t *testing.T) (paced *conn, peer net.Conn) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	peer, err = net.Dial("tcp", l.Addr().String())
	must(err)
	accepted, err := l.Accept()
	must(err)
	paced = Conn(accepted).(*conn)
	t.Cleanup(func() { paced.Close(); peer.Close() })
	return paced, peer
}

// A reader that left its mark high would not hear the few bytes that follow a silence.
func TestAPacedConnectionHearsEverything(t *testing.T) {
	paced, peer := connect(t)
	paced.SetReadDeadline(time.Now().Add(30 * time.Second))

	sent := make([]byte, 200)
	for i := range sent {
		sent[i] = byte(i)
	}
	for range 5 {
		paced.pacer.pacing, paced.pacer.due, paced.pacer.enough = true, time.Hour, 1000 // whatever rate a busy machine allows
		go func() {
			for i := range sent {
				if clock.Nap(50 * time.Microsecond); i == len(sent)-1 {
					time.Sleep(20 * time.Millisecond)
				}
				peer.Write(sent[i : i+1])
			}
		}()
		got := make([]byte, len(sent))
		if _, err := io.ReadFull(paced, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("got %v, %v", got, err)
		}
	}
}

func TestATimerSleepsEachTimeAndEndsWhenClosed(t *testing.T) {
	timer := NewTimer()
	for range 20 {
		const d = 300 * time.Microsecond
		began := time.Now()
		if timer.Sleep(d); time.Since(began) < d {
			t.Fatalf("slept for %v of %v", time.Since(began), d)
		}
	}
	time.AfterFunc(10*time.Millisecond, timer.Close)
	timer.Sleep(time.Hour)
}

func TestAPauseEndsWhenEnoughHasComeOrTheConnectionIsClosed(t *testing.T) {
	paced, peer := connect(t)
	paced.pacer.enough = 100
	peer.Write(make([]byte, 99))
	const d = 20 * time.Millisecond
	began := time.Now()
	if paced.pause(d); time.Since(began) < d {
		t.Fatalf("too few bytes ended a pause after %v", time.Since(began))
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		paced.pause(time.Hour)
	}()
	for waiting := true; waiting; { // bytes that come just before a pause do not end it, so keep sending
		select {
		case <-ended:
			waiting = false
		case <-time.After(time.Millisecond):
			peer.Write(make([]byte, 1))
		}
	}
	paced.pacer.enough = mostMark
	time.AfterFunc(10*time.Millisecond, func() { paced.Close() })
	paced.pause(time.Hour)
}

func TestTheAnswersToManyReadsMayWaitUntilAReadWould(t *testing.T) {
	paced, peer := connect(t)
	waits := 0
	if !BeforeWait(paced, func() { waits++; peer.Write([]byte("e")) }) {
		t.Fatal("the connection is not paced")
	}
	peer.Write([]byte("abcd"))
	got := make([]byte, 2)
	io.ReadFull(paced, got)
	before := waits // the bytes may not have come yet
	if paced.Read(got); string(got) != "cd" || waits != before {
		t.Errorf("read %q, and was told of %d waits for it", got, waits-before)
	}
	if n, _ := paced.Read(got); n == 0 || got[0] != 'e' {
		t.Errorf("read %q", got[:n])
	}
}
