package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type blob = wrapperspb.BytesValue

type echo struct{ *Call }

func (e echo) Message(msg []byte, _ bool) { e.Send(msg) }
func (e echo) Finish(err error)           { e.End(err) }

// echoes answers a run at its end, and holds each call that begins with "wait".
type echoes struct {
	Line
	due []func()
}

func (e *echoes) Begin(time.Duration) { e.due = nil }
func (e *echoes) Add(t Ticket, request []byte) {
	if bytes.HasPrefix(request, []byte("wait")) {
		if held, ok := e.Hold(t, len(request)); ok {
			request = bytes.Clone(request)
			go func() {
				e.AnswerHeld(held, request)
				e.Flush()
			}()
			return
		}
	}
	e.due = append(e.due, func() { e.Answer(t, request) })
}

func (e *echoes) End() {
	for _, answer := range e.due {
		answer()
	}
}

// hoard keeps all that it is sent.
type hoard struct{ *Call }

func (h hoard) Finish(err error) { h.End(err) }
func (h hoard) Message(msg []byte, _ bool) {
	if err := h.Hold(len(msg)); err != nil {
		h.End(err)
	}
}

func newServer() *Server {
	return New(map[string]Method{
		"/t/Once":  Gathered(func(l Line) Gatherer { return &echoes{Line: l} }, func() []byte { return []byte("shed") }),
		"/t/Echo":  {Open: func(c *Call) (Handler, error) { return echo{c}, nil }, Stream: true},
		"/t/Hoard": {Open: func(c *Call) (Handler, error) { return hoard{c}, nil }, Stream: true},
	})
}

// up serves until the test ends, and then wants all that calls held to have been given back.
func up(t *testing.T) (*Server, string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return upOn(t, l), l.Addr().String()
}

func upOn(t *testing.T, l net.Listener) *Server {
	s := newServer()
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(l) })
	t.Cleanup(func() {
		s.Shutdown(t.Context()) // which has ended
		serving.Wait()
		wantEmpty(t, s)
	})
	return s
}

func wantEmpty(t *testing.T, s *Server) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	if s.places.Acquire(ctx, maxCalls) != nil || s.room.Acquire(ctx, maxHeld) != nil {
		t.Error("a call still holds its place or its bytes")
	}
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(firstWindow), grpc.WithStaticConnWindowSize(firstWindow))...)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func open(t *testing.T, conn *grpc.ClientConn, method string) grpc.ClientStream {
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	must(t, err)
	return stream
}

// nth is a message of any size up to nearly the largest, and mostly small.
func nth(n int) *blob {
	r := rand.New(rand.NewPCG(uint64(n), 0))
	return &blob{Value: bytes.Repeat([]byte{byte(n), byte(n >> 8), 1}, r.IntN((MaxMessage-8)/3>>r.IntN(16)))}
}

// In virtual time a call runs out of its 10 s only if it is stuck, and not because the machine is slow.
func TestManyCallsShareTheSmallestWindows(t *testing.T) { synctest.Test(t, shareTheSmallestWindows) }

func shareTheSmallestWindows(t *testing.T) {
	l := bufconn.Listen(firstWindow)
	upOn(t, l)
	conn := dial(t, "passthrough:///gate", grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return l.DialContext(ctx) }))
	var all sync.WaitGroup
	for first := 0; first < 800; first += 100 {
		stream := open(t, conn, "/t/Echo")
		all.Go(func() {
			for n := range 100 {
				stream.SendMsg(nth(first + n))
			}
			stream.CloseSend()
		})
		all.Go(func() {
			var got, once blob
			for n := range 100 {
				want := nth(first + n)
				err := errors.Join(stream.RecvMsg(&got), conn.Invoke(t.Context(), "/t/Once", want, &once))
				if err != nil || !bytes.Equal(got.Value, want.Value) || !bytes.Equal(once.Value, want.Value) {
					t.Errorf("message %d came back changed: %v", first+n, err)
				}
			}
			if err := stream.RecvMsg(&got); err != io.EOF {
				t.Errorf("ended with %v", err)
			}
		})
	}
	all.Wait()
}

func TestRefusals(t *testing.T) {
	_, address := up(t)
	conn := dial(t, address)
	for want, err := range map[error]error{
		errMethod:     conn.Invoke(t.Context(), "/t/Other", nth(1), new(blob)),
		errTooLarge:   conn.Invoke(t.Context(), "/t/Once", &blob{Value: make([]byte, MaxMessage)}, new(blob)),
		errCompressed: conn.Invoke(t.Context(), "/t/Once", &blob{Value: []byte("x")}, new(blob), grpc.UseCompressor(gzip.Name)),
		nil:           conn.Invoke(t.Context(), "/t/Once", new(blob), new(blob)),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// net/http shares no code with grpc-go above the frames.
func TestAnotherClient(t *testing.T) {
	_, address := up(t)
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	client := &http.Client{Transport: &http.Transport{Protocols: &h2c}}
	defer client.CloseIdleConnections()
	two := append(prefixed(make([]byte, 100_000)), prefixed(nil)...)
	for want, sent := range map[string][]byte{"0": two, "13": append(bytes.Clone(two), 0, 0)} {
		response, err := client.Post("http://"+address+"/t/Echo", contentType, bytes.NewReader(sent))
		must(t, err)
		got, err := io.ReadAll(response.Body)
		if code := response.Trailer.Get("Grpc-Status"); err != nil || !bytes.Equal(got, two) || code != want {
			t.Errorf("got %d bytes and status %q, want status %s: %v", len(got), code, want, err)
		}
	}
}

func prefixed(msg []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(msg))), msg...)
}

func TestWhatCallsHoldIsBoundedAndSmallOnesGoOn(t *testing.T) {
	_, address := up(t)
	conn, large := dial(t, address), &blob{Value: make([]byte, MaxMessage/2)}
	const streams = 2 * maxHeld / heldTooMuch
	ended := make(chan error, streams)
	for range streams {
		stream := open(t, conn, "/t/Hoard")
		go func() {
			for stream.SendMsg(large) == nil {
			}
			ended <- stream.RecvMsg(new(blob))
		}()
	}
	if err := <-ended; !errors.Is(err, errFull) {
		t.Errorf("got %v", err)
	}
	must(t, conn.Invoke(t.Context(), "/t/Once", &blob{Value: make([]byte, freeToHold/4)}, new(blob)))
}

func TestShutdownEndsStreamsAndFinishesCalls(t *testing.T) {
	s, address := up(t)
	conn := dial(t, address)
	once, stream := open(t, conn, "/t/Once"), open(t, conn, "/t/Echo")
	must(t, errors.Join(stream.SendMsg(nth(1)), stream.RecvMsg(new(blob))))
	go s.Shutdown(t.Context())
	if err := stream.RecvMsg(new(blob)); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
	must(t, errors.Join(once.SendMsg(nth(1)), once.CloseSend(), once.RecvMsg(new(blob))))
	s.Shutdown(t.Context()) // which waits for the connection to end
}

// A script is what a peer sends.
type script struct {
	bytes.Buffer
	*http2.Framer
}

func newScript(settings ...http2.Setting) *script {
	s := new(script)
	s.Framer = http2.NewFramer(&s.Buffer, nil)
	s.WriteSettings(settings...)
	return s
}

func (s *script) call(id uint32, method string, data []byte, last bool, more ...[2]string) *script {
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, h := range append([][2]string{{":method", "POST"}, {":path", method}, {"content-type", contentType}}, more...) {
		headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
	}
	s.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
	s.WriteData(id, last, data)
	return s
}

func (s *script) play(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write(append([]byte(http2.ClientPreface), s.Bytes()...))
	must(t, err)
	return conn
}

func TestSlowPeersLoseTheirCalls(t *testing.T) {
	t.Parallel()
	_, address := up(t)
	conn := newScript(http2.Setting{ID: http2.SettingInitialWindowSize}).
		call(1, "/t/Once", prefixed(nil), false).                 // never ends
		call(3, "/t/Echo", prefixed([]byte("begun"))[:7], false). // nor does its message
		call(5, "/t/Echo", prefixed(nil), false).                 // has no window for its answer
		call(7, "/t/Echo", nil, false).                           // is only quiet
		play(t, address)
	conn.SetDeadline(time.Now().Add(peerTimeout + 4*tendEvery))
	var reset [8]bool
	frames := http2.NewFramer(nil, conn)
	for f, err := frames.ReadFrame(); err == nil; f, err = frames.ReadFrame() {
		reset[f.Header().StreamID] = f.Header().Type == http2.FrameRSTStream
	}
	if reset != [8]bool{1: true, 3: true, 5: true} {
		t.Errorf("reset %v", reset)
	}
}

// A client of grpc-go would reset these calls itself, and so hide whether the server ends them.
func TestDeadlines(t *testing.T) {
	_, address := up(t)
	within := func(timeout string) [2]string { return [2]string{"grpc-timeout", timeout} }
	began := time.Now()
	conn := newScript().
		call(1, "/t/Echo", prefixed(nil), false, within("600m")).
		call(3, "/t/Once", nil, false, within("100000u")).
		call(5, "/t/Once", prefixed(nil), true, within("1n")).
		call(7, "/t/Once", prefixed(nil), true, within("99999999H")).
		play(t, address)
	conn.SetDeadline(began.Add(peerTimeout / 2))
	frames := http2.NewFramer(nil, conn)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	var ends []string
	for len(ends) < 4 {
		f, err := frames.ReadFrame()
		must(t, err)
		if f, ok := f.(*http2.MetaHeadersFrame); ok && f.StreamEnded() {
			i := slices.IndexFunc(f.Fields, func(h hpack.HeaderField) bool { return h.Name == "grpc-status" })
			ends = append(ends, fmt.Sprint(f.StreamID, ":", f.Fields[i].Value))
		}
	}
	slices.Sort(ends)
	if want := []string{"1:4", "3:4", "5:4", "7:0"}; !slices.Equal(ends, want) || time.Since(began) < 600*time.Millisecond {
		t.Errorf("after %v the calls had ended with %v, want %v", time.Since(began), ends, want)
	}
}

func TestHeadersAreBounded(t *testing.T) {
	_, address := up(t)
	conn := dial(t, address)
	long := metadata.AppendToOutgoingContext(t.Context(), "a", strings.Repeat("~", 15_000))
	must(t, conn.Invoke(long, "/t/Once", new(blob), new(blob)))

	endless := newScript()
	endless.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
	for range 2 * maxHeaders / 8 {
		endless.WriteContinuation(1, false, nil)
	}
	peer := endless.play(t, address)
	peer.SetDeadline(time.Now().Add(peerTimeout / 2))
	if _, err := io.Copy(io.Discard, peer); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("headers with no end kept their connection")
	}
}

// A call that is shed has no place, so nothing else would bound the answers that wait for a window.
func TestAPeerWithNoWindowCannotKeepManyShedAnswers(t *testing.T) {
	s, address := up(t)
	must(t, s.places.Acquire(t.Context(), maxCalls))
	defer s.places.Release(maxCalls)
	calls := newScript(http2.Setting{ID: http2.SettingInitialWindowSize})
	for n := range uint32(maxConnCalls) {
		calls.call(2*n+1, "/t/Once", prefixed(nil), true)
	}
	calls.WritePing(false, [8]byte{})
	frames, kept := http2.NewFramer(nil, calls.play(t, address)), maxConnCalls
	for last := (http2.FrameHeader{}); last.Type != http2.FramePing; {
		f, err := frames.ReadFrame()
		must(t, err)
		if last = f.Header(); last.Type == http2.FrameHeaders && last.Flags.Has(http2.FlagHeadersEndStream) {
			kept--
		}
	}
	if kept == 0 || kept > 100 {
		t.Errorf("it keeps %d answers", kept)
	}
}

func TestAPeerThatNeverReadsIsNotRead(t *testing.T) {
	t.Parallel()
	_, address := up(t)
	pings := newScript()
	for range 10_000 {
		pings.WritePing(false, [8]byte{})
	}
	conn, err := pings.play(t, address), error(nil)
	for sent := 0; err == nil; sent += pings.Len() {
		if _, err = conn.Write(pings.Bytes()); sent > 64<<20 {
			t.Fatal("it has taken more than the kernel can hold")
		}
	}
}

// replay is a connection that has sent all it will.
type replay struct {
	net.Conn
	in  io.Reader
	mu  sync.Mutex
	out bytes.Buffer
}

func (r *replay) Read(b []byte) (int, error) { return r.in.Read(b) }
func (r *replay) Write(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out.Write(b)
}

// Whatever a peer sends, what it gets back is HTTP/2, and it holds nothing once it has gone.
func FuzzFrames(f *testing.F) {
	s := newScript(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3}).
		call(1, "/t/Echo", append(prefixed([]byte("one")), 0, 0), false).call(3, "/t/Once", prefixed(nil), true).call(5, "/t/Hoard", prefixed([]byte("x")), false)
	f.Add(bytes.Clone(s.Bytes()))
	s.WriteDataPadded(1, true, []byte{0, 0, 1, 'x'}, make([]byte, 3))
	s.WriteWindowUpdate(1, 4)
	s.WriteWindowUpdate(0, 4)
	s.WritePing(false, [8]byte{})
	s.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 100})
	s.WriteRSTStream(5, http2.ErrCodeCancel)
	f.Add(s.call(7, "/t/Other", nil, false).Bytes())
	f.Fuzz(func(t *testing.T, sent []byte) {
		s := newServer()
		pipe, _ := net.Pipe()
		peer := &replay{Conn: pipe, in: bytes.NewReader(append([]byte(http2.ClientPreface), sent...))}
		s.serve(peer, peer)
		wantEmpty(t, s)
		peer.mu.Lock()
		defer peer.mu.Unlock()
		frames := http2.NewFramer(nil, &peer.out)
		frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		for peer.out.Len() > 0 {
			_, err := frames.ReadFrame()
			must(t, err)
		}
	})
}
