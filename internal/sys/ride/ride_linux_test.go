package ride

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// riding is a connection that is read as a lane is.
type riding struct {
	net.Conn
	*Rider
	rode int // bytes
}

func (r *riding) Read(b []byte) (int, error) {
	if n := r.Rider.Read(b, true); n > 0 {
		r.rode += n
		return n, nil
	}
	return r.Conn.Read(b)
}

func connect(t *testing.T) (reader *riding, writer net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if writer, err = net.Dial("tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close(); writer.Close() })
	c.SetReadDeadline(time.Now().Add(time.Minute))
	return &riding{Conn: c, Rider: NewRider(c)}, writer
}

func TestEveryByteComesInOrderWhileStopsComeAndGo(t *testing.T) {
	reader, writer := connect(t)
	want := make([]byte, 200_000)
	rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		defer writer.Close()
		for rest, i := want, 0; len(rest) > 0; i++ {
			n, _ := writer.Write(rest[:min(1+rand.N(700), len(rest))])
			if rest = rest[n:]; i/50%2 == 0 {
				Stop()
			}
			time.Sleep(100 * time.Microsecond)
		}
	}()
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d bytes of %d, or other ones: %v", len(got), len(want), err)
	}
}

func TestOneByteWakesARiderOnceStopsHaveEnded(t *testing.T) {
	reader, writer := connect(t)
	for b := make([]byte, 8); reader.rode == 0; {
		writer.Write([]byte{1})
		stopped := make(chan struct{})
		Stop()
		time.AfterFunc(Longest/4, func() { Stop(); close(stopped) })
		if _, err := reader.Read(b); err != nil {
			t.Fatal(err)
		}
		<-stopped
	}
	time.AfterFunc(10*Longest, func() { writer.Write([]byte{2}) })
	b := make([]byte, 8)
	if n, err := reader.Read(b); n != 1 || b[0] != 2 {
		t.Fatalf("read %v: %v", b[:n], err)
	}
}
