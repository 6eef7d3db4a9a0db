package load

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/client/batch"
	"github.com/tollgate/tollgate/lab/record"
)

// streamLine is one batch stream. The calls of one tick go in one message.
//
// It speaks as much gRPC as one stream needs, on the client's own goroutine, which at each tick
// reads what has come. So an answer is stamped up to a tick late. Through grpc-go a message and its
// answer woke five threads, and each could wait for a core, on the gate's account.
type streamLine struct {
	*client
	dialled chan wire
	wire    // once it has been dialled
	failed  bool

	unsent  []byte // whole messages, and from begun the one that is being written
	begun   int
	stamp   int64
	windows [2]int // of the connection, and of the stream
	initial int    // the gate's setting for the latter

	frames   *http2.Framer
	out, in  bytes.Buffer // frames
	answers  bytes.Buffer
	received int // since the gate's windows were last given back

	got    batch.Answer
	answer answer
	key    [record.KeyLength]byte
}

const (
	maxMessage = 64 << 10
	maxUnsent  = 1 << 20

	streamID    = 1
	prefixSize  = 5 // of a message
	headerSize  = 9 // of a frame
	maxFrame    = 16 << 10
	firstWindow = 65535
)

func dialStream(c *client, address string) line {
	s := &streamLine{client: c, dialled: make(chan wire, 1), begun: -1, windows: [2]int{firstWindow, firstWindow}, initial: firstWindow}
	s.frames = http2.NewFramer(&s.out, &s.in)
	s.frames.SetReuseFrames()
	go func(dialled chan<- wire) {
		defer close(dialled)
		if w, err := s.dial(address); err == nil {
			dialled <- w
		}
	}(s.dialled)
	return s
}

// dial opens the stream, and waits until the gate has said something.
func (s *streamLine) dial(address string) (wire, error) {
	const patience = 2 * time.Second // or TCP's backing off would pass for the gate's delay
	conn, err := net.DialTimeout("tcp", address, patience)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	var block bytes.Buffer
	for headers, fields := hpack.NewEncoder(&block), []string{
		":method", "POST", ":scheme", "http", ":path", batch.Method, ":authority", address, "content-type", "application/grpc", "te", "trailers",
	}; len(fields) > 0; fields = fields[2:] {
		headers.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1]})
	}
	hello := bytes.NewBufferString(http2.ClientPreface)
	frames := http2.NewFramer(hello, nil)
	frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	frames.WriteWindowUpdate(0, math.MaxInt32-firstWindow)
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
	conn.SetDeadline(time.Now().Add(patience))
	if _, err = hello.WriteTo(conn); err == nil {
		_, err = io.CopyN(&s.in, conn, 1)
	}
	if err != nil {
		return 0, err
	}
	return detach(conn)
}

func (s *streamLine) broken() bool { return s.failed }

func (s *streamLine) close() {
	if s.dialled == nil {
		s.wire.close()
		return
	}
	go func() {
		if w, ok := <-s.dialled; ok {
			w.close()
		}
	}()
}

func (s *streamLine) send(p *pending) bool {
	if s.begun >= 0 && len(s.unsent)-s.begun >= maxMessage {
		s.flush()
	}
	if s.begun < 0 {
		if s.dialled != nil || len(s.unsent) > maxUnsent {
			return false
		}
		s.stamp, s.begun, s.unsent = record.Now(), len(s.unsent), append(s.unsent, make([]byte, prefixSize)...)
	}
	call := s.shapes[p.Route].call
	call.ID, call.Key, call.Session = p.id, record.AppendKey(s.key[:0], s.Data.Seed, p.Key), p.session
	call.MinVersion, call.MaxWait = p.Token, time.Duration(p.MaxWait)*time.Millisecond
	s.unsent, p.Sent = batch.AppendCall(s.unsent, &call), s.stamp
	return true
}

// flush ends the message, and writes as much as the gate and the kernel have room for.
func (s *streamLine) flush() {
	if s.dialled != nil {
		return
	}
	if s.begun >= 0 {
		binary.BigEndian.PutUint32(s.unsent[s.begun+1:], uint32(len(s.unsent)-s.begun-prefixSize))
		s.begun = -1
	}
	rest := s.unsent
	for n := 0; ; rest = rest[n:] {
		if n = min(len(rest), maxFrame, s.windows[0], s.windows[streamID]); n <= 0 {
			break
		}
		s.windows[0], s.windows[streamID] = s.windows[0]-n, s.windows[streamID]-n
		s.frames.WriteData(streamID, false, rest[:n])
	}
	if len(rest) < len(s.unsent) {
		s.unsent = append(s.unsent[:0], rest...)
	}
	if s.out.Len() > 0 {
		n, _ := s.write(s.out.Bytes()) // a failure is for poll to find, after the last answers
		s.out.Next(n)
	}
}

func (s *streamLine) poll() {
	select {
	case w, ok := <-s.dialled:
		if s.failed = !ok; ok {
			s.wire, s.dialled = w, nil
		}
	default:
	}
	for more := s.dialled == nil; more && !s.failed; {
		s.in.Grow(maxMessage)
		room := s.in.AvailableBuffer()[:maxMessage]
		n, err := s.read(room)
		s.in.Write(room[:n])
		more, s.failed = n == len(room), s.readFrames() != nil || err != nil && err != unix.EAGAIN
	}
	s.flush()
}

var errEnded = errors.New("the gate has ended the stream")

// readFrames takes the whole frames that have come.
func (s *streamLine) readFrames() (err error) {
	for now := record.Now(); err == nil && whole(&s.in, headerSize, 0) > 0; {
		var frame http2.Frame
		frame, err = s.frames.ReadFrame()
		switch f := frame.(type) {
		case *http2.DataFrame:
			s.answers.Write(f.Data())
			if s.received += int(f.Length); s.received > math.MaxInt32/4 {
				s.frames.WriteWindowUpdate(0, uint32(s.received))
				s.frames.WriteWindowUpdate(streamID, uint32(s.received))
				s.received = 0
			}
			err = s.readAnswers(now)
		case *http2.WindowUpdateFrame:
			s.windows[min(f.StreamID, streamID)] += int(f.Increment)
		case *http2.SettingsFrame:
			if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
				s.windows[streamID], s.initial = s.windows[streamID]+int(size)-s.initial, int(size)
			}
			if !f.IsAck() {
				s.frames.WriteSettingsAck()
			}
		case *http2.PingFrame:
			s.frames.WritePing(true, f.Data)
		case *http2.HeadersFrame:
			if f.StreamEnded() {
				return errEnded
			}
		case *http2.RSTStreamFrame:
			return errEnded
		}
	}
	return err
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

func (s *streamLine) readAnswers(now int64) (err error) {
	for size := whole(&s.answers, prefixSize, 2); size > 0; size = whole(&s.answers, prefixSize, 2) {
		for message := s.answers.Next(size)[prefixSize:]; len(message) > 0; {
			if message, err = batch.NextAnswer(message, &s.got); err != nil {
				return err
			}
			s.answer = answer{at: now}
			s.answer.fill(&s.got)
			s.answered(&s.answer)
		}
	}
	return nil
}

// reasons translates the stream's reasons into the record's.
var reasons = func() (all [256]record.Reason) {
	for i := range all {
		all[i] = record.ParseReason(batch.Reason(i).String())
	}
	return all
}()

func (a *answer) fill(got *batch.Answer) {
	a.id, a.version, a.retryAfter = got.ID, got.Version, got.RetryAfter
	a.status, a.reason = uint16(got.Reason.Status()), reasons[min(uint32(got.Reason), 255)]
	a.tenant, a.session = record.DigestOf(got.Tenant), record.DigestOf(got.SessionID)
	if got.Reason == batch.Allowed {
		for i := range got.Windows {
			a.charge(got.Windows[i].Name, got.Windows[i].Start)
		}
	}
}
