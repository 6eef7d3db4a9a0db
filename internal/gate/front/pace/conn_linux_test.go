package pace

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A reader that was left muted would not hear the few bytes that follow a silence.
func TestAPacedConnectionHearsEverything(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	must(err)
	defer peer.Close()
	accepted, err := l.Accept()
	must(err)
	paced := Conn(accepted).(*conn)
	defer paced.Close()
	paced.SetReadDeadline(time.Now().Add(30 * time.Second))

	sent := make([]byte, 200)
	for i := range sent {
		sent[i] = byte(i)
	}
	for range 5 {
		paced.pacer.pacing, paced.pacer.due = true, time.Hour // whatever rate a busy machine allows
		go func() {
			for i := range sent {
				if clock.Nap(50 * time.Microsecond); i == len(sent)-1 {
					time.Sleep(20 * time.Millisecond)
				}
				peer.Write(sent[i : i+1])
			}
		}()
		got := make([]byte, len(sent))
		_, err = io.ReadFull(paced, got)
		if must(err); !bytes.Equal(got, sent) {
			t.Fatalf("got %v", got)
		}
	}
}

func TestATimerSleepsEachTimeAndEndsWithItsConnection(t *testing.T) {
	c := &conn{}
	c.Conn, _ = net.Pipe()
	c.muted = true
	for range 20 {
		const d = 300 * time.Microsecond
		began := time.Now()
		if c.pause(d); time.Since(began) < d {
			t.Fatalf("slept for %v of %v", time.Since(began), d)
		}
	}
	time.AfterFunc(10*time.Millisecond, func() { c.Close() })
	c.pause(time.Hour)
}
