package load

import (
	"bytes"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/lab/record"
)

const (
	prefixSize  = 5 // of a message
	headerSize  = 9 // of a frame
	maxFrame    = 16 << 10
	firstWindow = 65535
	readSize    = 64 << 10
)

// An h2Conn is as much of HTTP/2 as the lines that speak gRPC have in common.
//
// It runs on the client's own goroutine, which at each tick reads what has come. So an answer is
// stamped up to a tick late. Through grpc-go a message and its answer woke five threads, and each
// could wait for a core, on the gate's account.
type h2Conn struct {
	dialled chan wire // nil once the wire has come
	wire
	failed bool

	frames   *http2.Framer
	out, in  bytes.Buffer
	window   int // of the connection
	received int // since the gate's window was last given back

	headers *hpack.Encoder
	block   bytes.Buffer
}

// dialH2 returns at once. What is written meanwhile is sent when the gate has said something.
func dialH2(address string) *h2Conn {
	h := &h2Conn{dialled: make(chan wire, 1), window: firstWindow}
	h.frames, h.headers = http2.NewFramer(&h.out, &h.in), hpack.NewEncoder(&h.block)
	h.frames.SetReuseFrames()
	go func(dialled chan<- wire) {
		defer close(dialled)
		if w, err := h.greet(address); err == nil {
			dialled <- w
		}
	}(h.dialled)
	return h
}

func (h *h2Conn) greet(address string) (wire, error) {
	const patience = 2 * time.Second // or TCP's backing off would pass for the gate's delay
	conn, err := net.DialTimeout("tcp", address, patience)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	hello := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(hello, nil)
	frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	frames.WriteWindowUpdate(0, math.MaxInt32-firstWindow)
	conn.SetDeadline(time.Now().Add(patience))
	if _, err = hello.WriteTo(conn); err == nil {
		_, err = io.CopyN(&h.in, conn, 1)
	}
	if err != nil {
		return 0, err
	}
	return detach(conn)
}

func (h *h2Conn) broken() bool { return h.failed }

func (h *h2Conn) close() {
	if h.dialled == nil {
		h.wire.close()
		return
	}
	go func() {
		if w, ok := <-h.dialled; ok {
			w.close()
		}
	}()
}

// begin opens a gRPC call. more holds further headers, as names and values in turn.
func (h *h2Conn) begin(id uint32, method string, more ...string) {
	h.block.Reset()
	for _, fields := range [...][]string{
		{":method", "POST", ":scheme", "http", ":path", method, ":authority", "tollgate", "content-type", "application/grpc", "te", "trailers"}, more,
	} {
		for ; len(fields) > 0; fields = fields[2:] {
			h.headers.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1]})
		}
	}
	h.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: h.block.Bytes(), EndHeaders: true})
}

// flush writes as much as the kernel has room for. A failure is for receive to find, after the last answers.
func (h *h2Conn) flush() {
	if h.dialled == nil && h.out.Len() > 0 {
		n, _ := h.write(h.out.Bytes())
		h.out.Next(n)
	}
}

// receive reads what has come, and gives take each whole frame.
func (h *h2Conn) receive(take func(f http2.Frame, now int64) error) {
	select {
	case w, ok := <-h.dialled:
		if h.failed = !ok; ok {
			h.wire, h.dialled = w, nil
		}
	default:
	}
	for more := h.dialled == nil; more && !h.failed; {
		h.in.Grow(readSize)
		room := h.in.AvailableBuffer()[:readSize]
		n, err := h.read(room)
		h.in.Write(room[:n])
		more, h.failed = n == len(room), h.readFrames(take) != nil || err != nil && err != unix.EAGAIN
	}
}

func (h *h2Conn) readFrames(take func(f http2.Frame, now int64) error) error {
	for now := record.Now(); whole(&h.in, headerSize, 0) > 0; {
		frame, err := h.frames.ReadFrame()
		if err != nil {
			return err
		}
		switch f := frame.(type) {
		case *http2.DataFrame:
			if h.received += int(f.Length); h.received > math.MaxInt32/4 {
				h.frames.WriteWindowUpdate(0, uint32(h.received))
				h.received = 0
			}
		case *http2.WindowUpdateFrame:
			if f.StreamID == 0 {
				h.window += int(f.Increment)
			}
		case *http2.SettingsFrame:
			if !f.IsAck() {
				h.frames.WriteSettingsAck()
			}
		case *http2.PingFrame:
			h.frames.WritePing(true, f.Data)
		}
		if err := take(frame, now); err != nil {
			return err
		}
	}
	return nil
}

// whole returns the size of the frame or the message that b begins with, or zero if some is yet to
// come. Either has a header with three bytes of length in it.
func whole(b *bytes.Buffer, header, lengthAt int) int {
	if b.Len() >= header {
		n := b.Bytes()[lengthAt:]
		if size := header + int(n[0])<<16 + int(n[1])<<8 + int(n[2]); size <= b.Len() {
			return size
		}
	}
	return 0
}
