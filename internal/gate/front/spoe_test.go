package front_test

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate/front/spoe/spop"
)

// An engine stands in for HAProxy, on one connection. The tests of e2e run the real one.
type engine struct {
	*site
	net.Conn
}

func upWithSPOE(t *testing.T) *site {
	return up(t, func(g *config.Gate) { g.SPOE = freeAddress(t) })
}

func (s *site) engine(hello []byte) (e engine, answer spop.Type) {
	conn, err := net.Dial("tcp", s.gate.SPOE)
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	e = engine{s, conn}
	e.Write(spop.AppendFrame(nil, spop.Hello, spop.ID{}, hello))
	return e, e.next().Type
}

func framesOf(size uint64) []byte { return spop.AppendNumber(nil, "max-frame-size", spop.Uint32, size) }

func spoeCheck(uri string, headers ...string) []byte {
	b := append(spop.AppendBytes(nil, "check"), 4)
	b = spop.AppendString(spop.AppendString(b, "method", "GET"), "uri", uri)
	b = append(spop.AppendBytes(b, "source"), byte(spop.IPv4), 192, 0, 2, 1)
	var list []byte
	for _, s := range slices.Concat([]string{"authorization", "Bearer " + key}, headers, []string{"", ""}) {
		list = spop.AppendBytes(list, s)
	}
	return spop.AppendString(b, "headers", list)
}

func notify(b []byte, stream int, message []byte) []byte {
	return spop.AppendFrame(b, spop.Notify, spop.ID{Stream: uint64(stream), Frame: 1}, message)
}

func (e engine) next() spop.Frame {
	b := make([]byte, spop.LengthSize)
	_, err := io.ReadFull(e, b)
	e.must(err)
	b = append(b, make([]byte, binary.BigEndian.Uint32(b))...)
	_, err = io.ReadFull(e, b[spop.LengthSize:])
	e.must(err)
	f, err := spop.Next(b, len(b))
	e.must(err)
	return f
}

// ack reads the next answer. Its outcome is allow, a status, or empty if the gate declined or parted.
func (e engine) ack() (stream int, outcome string) {
	f, variables := e.next(), map[string]string{}
	if f.Type != spop.Ack {
		return 0, ""
	}
	for r := (spop.Reader{Rest: f.Payload}); len(r.Rest) > 0; {
		r.Rest = r.Rest[3:]
		name := r.Bytes()
		variables[string(name)] = string(r.Value().Bytes)
	}
	return int(f.ID.Stream), variables["decision"] + variables["status"]
}

// askSPOE sends some messages at once, and again while any gets 503, as after a stall.
func (s *site) askSPOE(frameSize uint64, messages ...[]byte) []string {
	var frames []byte
	for i, m := range messages {
		frames = notify(frames, i, m)
	}
	outcomes := make([]string, len(messages))
	s.eventually("no call gets 503", func() bool {
		e, _ := s.engine(framesOf(frameSize))
		defer e.Close()
		go e.Write(frames)
		for range messages {
			stream, outcome := e.ack()
			if outcomes[stream] = outcome; outcome == "503" || outcome == "" {
				return false
			}
		}
		return true
	})
	return outcomes
}

func TestSPOEGivesEachCallItsOwnAnswer(t *testing.T) {
	var messages [][]byte
	var want []string
	add := func(outcome string, m []byte) { messages, want = append(messages, m), append(want, outcome) }
	whole := spoeCheck("/")
	for size := range whole {
		add("400", whole[:size])
		add("allow", spoeCheck("/", "cookie", strings.Repeat("c", 100*size)))
		add("403", spoeCheck("/admin", "x-forwarded-uri", "/"))
		add("allow", spoeCheck("/", "x-forwarded-for", "198.51.100.1"))
		add("403", spoeCheck("/", "tollgate-amount", "101"))
		add("400", spoeCheck("/", "authorization", "Bearer another"))
		add("400", spoeCheck("/", "tollgate-cost", "0"))
	}
	for i, got := range upWithSPOE(t).askSPOE(1<<20, messages...) {
		if got != want[i] {
			t.Fatalf("%.200q got %s, want %s", messages[i], got, want[i])
		}
	}
}

func TestSPOECallThatWaitsHoldsUpNoOtherAndOutlastsAStop(t *testing.T) {
	s := upWithSPOE(t)
	waits := spoeCheck("/", "tollgate-min-version", fmt.Sprint(uint64(1)<<50), "tollgate-max-wait", "2000")
	var e engine
	s.eventually("the second call is allowed first", func() bool { // a stall could end the wait, or the lease
		e, _ = s.engine(framesOf(1 << 14))
		e.Write(notify(notify(nil, 1, waits), 2, spoeCheck("/")))
		stream, outcome := e.ack()
		return stream == 2 && outcome == "allow"
	})
	go s.stopGate()
	if stream, outcome := e.ack(); stream != 1 || outcome != "503" {
		t.Errorf("then call %d got %s", stream, outcome)
	}
	if f := e.next(); f.Type != spop.AgentDisconnect {
		t.Errorf("the connection ended with %+v", f)
	}
}

func TestSPOEGateThatIsNotReadyDeclinesAndParts(t *testing.T) {
	s := upWithSPOE(t)
	healthy := func() bool {
		_, answer := s.engine(append(spop.AppendBytes(nil, "healthcheck"), 0x11))
		return answer == spop.AgentHello
	}
	s.eventually("it passes the health check", healthy)
	s.stopKeeper()
	s.eventually("it fails the health check", func() bool { return !healthy() })
	e, _ := s.engine(framesOf(1 << 14))
	e.Write(notify(nil, 1, spoeCheck("/")))
	for f := e.next(); f.Type != spop.AgentDisconnect; f = e.next() {
		if len(f.Payload) > 0 {
			t.Errorf("it answered %q", f.Payload)
		}
	}
}

func TestSPOEKeepsToTheSizeOfFrameThatWasAgreed(t *testing.T) {
	s := upWithSPOE(t)
	if got := s.askSPOE(spop.LeastFrame, spoeCheck("/admin")); got[0] != "502" {
		t.Errorf("an answer that cannot fit became %s", got)
	}
	e, _ := s.engine(framesOf(spop.LeastFrame))
	e.Write(notify(nil, 1, make([]byte, spop.LeastFrame))[:spop.LengthSize])
	if f := e.next(); f.Type != spop.AgentDisconnect {
		t.Errorf("a frame that is too large got %+v", f)
	}
}
