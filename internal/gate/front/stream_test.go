package front_test

import (
	"bytes"
	"io"
	"maps"
	"math"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func messageOf(calls ...*batch.Call) (msg []byte) {
	for _, c := range calls {
		msg = batch.AppendCall(msg, c)
	}
	return msg
}

func waiting(c *batch.Call, version uint64) *batch.Call {
	c.MinVersion, c.MaxWait = version, time.Hour
	return c
}

// expect wants exactly these answers next, in any order.
func (s *site) expect(stream *batch.Stream, want map[uint64]batch.Reason) {
	s.Helper()
	got := s.reasons(stream, len(want))
	if maps.Equal(got, want) {
		return
	}
	onlyStale := true
	for id, reason := range got {
		wanted, due := want[id]
		onlyStale = onlyStale && (due && reason == wanted || reason == batch.Stale)
	}
	s.skipIfForced(onlyStale)
	s.Fatalf("got %v, want %v", got, want)
}

// reasons reads a stream until so many calls have been answered.
func (s *site) reasons(stream *batch.Stream, calls int) map[uint64]batch.Reason {
	s.Helper()
	got := map[uint64]batch.Reason{}
	for len(got) < calls {
		msg, err := stream.Recv()
		s.must(err)
		for a := new(batch.Answer); len(msg) > 0; got[a.ID] = a.Reason {
			msg, err = batch.NextAnswer(msg, a)
			s.must(err)
		}
	}
	return got
}

func TestAWaitingCallHoldsUpNoOther(t *testing.T) {
	s := up(t, nil)
	stream, large := s.dial(), call(5, "/")
	large.Amount, large.HasAmount = 101, true
	s.must(stream.Send(messageOf(
		waiting(call(1, "/later"), s.version+1), waiting(call(2, "/"), math.MaxUint64),
		call(3, "/"), call(4, "/a/../admin"), large)))
	s.expect(stream, map[uint64]batch.Reason{3: batch.Allowed, 4: batch.BadRequest, 5: batch.Rule})
	s.must(stream.Send(messageOf(call(6, "/"+strings.Repeat("x", 300))))) // over the memory that call 1 came in
	s.expect(stream, map[uint64]batch.Reason{6: batch.Allowed})
	s.apply(forbid("later", `resource.path == "/later"`))
	s.expect(stream, map[uint64]batch.Reason{1: batch.Rule, 2: batch.VersionAhead})

	s.must(stream.Send([]byte("junk")))
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("junk got %v", err)
	}
}

func TestAStreamThatFallsBehindAnswersEachCallOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4)) // so that there are turns to spare
	s := up(t, nil)
	const messages, each = 100, 200
	stream, err := s.generated().NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, batch.Method, grpc.ForceCodecV2(batch.Codec{}))
	s.must(err)
	for m := range uint64(messages) {
		var msg []byte
		for id := m * each; id < (m+1)*each; id++ {
			msg = batch.AppendCall(msg, call(id, []string{"/", "/a/../b"}[id%2]))
		}
		s.must(stream.SendMsg(&msg))
	}
	s.must(stream.CloseSend()) // with helpers still at work
	answered := map[uint64]bool{}
	for msg, a := []byte(nil), new(batch.Answer); stream.RecvMsg(&msg) == nil; {
		for rest := msg; len(rest) > 0; answered[a.ID] = true {
			rest, err = batch.NextAnswer(rest, a)
			s.must(err)
			if want := []batch.Reason{batch.Allowed, batch.BadRequest}[a.ID%2]; answered[a.ID] || a.Reason != want && a.Reason != batch.Overloaded && !s.excused(a.Reason == batch.Stale) {
				t.Fatalf("call %d got %q; answered before: %v", a.ID, a.Reason, answered[a.ID])
			}
		}
	}
	if len(answered) != messages*each {
		t.Errorf("%d of %d calls were answered", len(answered), messages*each)
	}
}

func (s *site) generated() *grpc.ClientConn {
	conn, err := grpc.NewClient(s.gate.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(s.repeatEnvoysCalls))
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	return conn
}

func TestGeneratedCodeSpeaksTheStream(t *testing.T) {
	s := up(t, nil)
	stream, err := s.generated().NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, batch.Method)
	s.must(err)
	s.must(stream.SendMsg(&tollgatev1.CheckRequest{Calls: []*tollgatev1.CheckCall{{
		Id: 7, Key: []byte(key), Method: []byte("GET"), Uri: []byte("/"), Ip: []byte{192, 0, 2, 1},
		MinVersion: s.version + 1, MaxWaitMs: new(uint32(2000)),
	}}}))
	s.must(stream.CloseSend()) // with the call still waiting
	s.apply()
	var got tollgatev1.CheckResponse
	s.must(stream.RecvMsg(&got))
	if a := got.Answers[0]; a.Id != 7 || a.Reason != tollgatev1.CheckReason_CHECK_REASON_ALLOWED || a.Tenant != "acme" || a.Version != s.version {
		t.Errorf("got %v", a)
	}
	if err := stream.RecvMsg(&got); err != io.EOF {
		t.Errorf("ended with %v", err)
	}
}

func TestAlone_PastCapacityAGateShedsAndKeepsItsLease(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	s := up(t, nil)
	var msg []byte
	for id := range uint64(1000) {
		msg = batch.AppendCall(msg, call(id, "/"))
	}
	var counts [batch.Overloaded + 1]atomic.Int64
	var flood sync.WaitGroup
	var streams []*batch.Stream
	for range 64 {
		streams = append(streams, s.dial())
	}
	for _, stream := range streams {
		room := make(chan struct{}, 32) // messages unanswered: two million calls, which no two cores decide in 100 ms
		done := make(chan struct{})
		flood.Go(func() {
			for stream.Send(msg) == nil {
				select {
				case room <- struct{}{}:
				case <-done:
					return
				}
			}
		})
		flood.Go(func() {
			defer close(done)
			var a batch.Answer
			for answers, err := stream.Recv(); err == nil; answers, err = stream.Recv() {
				for len(answers) > 0 {
					answers, _ = batch.NextAnswer(answers, &a)
					if counts[a.Reason].Add(1); a.ID == 999 {
						<-room
					}
				}
			}
		})
	}
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if s.apply(); s.get("/readyz").StatusCode != http.StatusOK {
			t.Error("lost the lease")
		}
	}
	for _, stream := range streams {
		stream.Close()
	}
	flood.Wait()
	allowed, shed, stale := counts[batch.Allowed].Load(), counts[batch.Overloaded].Load(), counts[batch.Stale].Load()
	if t.Logf("%d allowed, %d shed, %d stale", allowed, shed, stale); allowed == 0 || allowed < shed/50 || shed == 0 || stale > 0 {
		t.Fail()
	}
}

// answers reads so many answers, by their ids.
func (s *site) answers(stream *batch.Stream, n int) map[uint64]batch.Answer {
	s.Helper()
	got := map[uint64]batch.Answer{}
	for len(got) < n {
		msg, err := stream.Recv()
		s.must(err)
		for msg = bytes.Clone(msg); len(msg) > 0; {
			var a batch.Answer
			msg, err = batch.NextAnswer(msg, &a)
			s.must(err)
			got[a.ID] = a
		}
	}
	return got
}

// It runs alone because a gate that is starved sheds some of so many calls, as it should.
func TestAlone_TheStreamStartsAndEndsSessions(t *testing.T) {
	const many = 800 // more than fit in one message of answers
	s := up(t, nil)
	stream, key := s.dial(), call(0, "/").Key
	var starts, uses, ends []*batch.Call
	for id := range uint64(many) {
		starts = append(starts, &batch.Call{ID: id, Action: batch.StartSession, Key: key, TTLSeconds: 60})
	}
	s.must(stream.Send(messageOf(starts...)))
	made, allowed, over := s.answers(stream, many), map[uint64]batch.Reason{}, map[uint64]batch.Reason{}
	for id, a := range made {
		if left := time.Until(time.UnixMilli(a.SessionExpires)); a.Reason != batch.Allowed || a.Version <= s.version || left > time.Minute || left < 0 {
			t.Fatalf("starting a session gave %+v", a)
		}
		use := call(id, "/")
		use.Session = a.SessionToken
		uses = append(uses, use)
		ends = append(ends, &batch.Call{ID: id, Action: batch.EndSession, Key: key, Session: a.SessionToken})
		allowed[id], over[id] = batch.Allowed, batch.SessionInvalid
	}
	s.must(stream.Send(messageOf(uses...)))
	for id, a := range s.answers(stream, many) {
		if a.Reason != batch.Allowed || !bytes.Equal(a.SessionID, made[id].SessionID) || len(a.SessionToken) > 0 {
			t.Fatalf("a call in the session %s got %+v", made[id].SessionID, a)
		}
	}
	s.must(stream.Send(messageOf(ends...)))
	s.expect(stream, allowed)
	s.must(stream.Send(messageOf(uses...)))
	s.expect(stream, over)
}

func TestTheStreamRefusesSessionsAmongOtherCalls(t *testing.T) {
	s := up(t, nil)
	stream, key := s.dial(), call(0, "/").Key
	s.must(stream.Send(messageOf(
		call(1, "/"),
		&batch.Call{ID: 2, Action: batch.StartSession, Key: key},
		&batch.Call{ID: 3, Action: batch.StartSession, Key: []byte("unknown"), TTLSeconds: 60},
		&batch.Call{ID: 4, Action: batch.EndSession, Key: key},
		&batch.Call{ID: 5, Action: batch.EndSession, Key: key, Session: []byte("tgs_mangled")},
		&batch.Call{ID: 6, Action: 99, Key: key, TTLSeconds: 60},
		waiting(&batch.Call{ID: 7, Action: batch.StartSession, Key: key, TTLSeconds: 60}, s.version+1),
		call(8, "/"))))
	s.expect(stream, map[uint64]batch.Reason{
		1: batch.Allowed, 2: batch.BadRequest, 3: batch.KeyUnknown, 4: batch.BadRequest, 5: batch.SessionInvalid, 6: batch.BadRequest, 8: batch.Allowed,
	})
	s.must(stream.Send(messageOf(call(9, "/"+strings.Repeat("overwrite", 100)))))
	s.expect(stream, map[uint64]batch.Reason{9: batch.Allowed})
	s.apply(forbid("later", "false"))
	s.expect(stream, map[uint64]batch.Reason{7: batch.Allowed})
}
