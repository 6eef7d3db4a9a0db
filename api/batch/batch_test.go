package batch_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

var (
	call = batch.Call{
		ID: 1 << 40, Key: []byte("tg_0123456789abcdef0123456789abcdef"), Method: []byte("GET"),
		URI: bytes.Repeat([]byte("/long"), 30), IP: netip.MustParseAddr("192.0.2.1"), Session: []byte("s"),
		MinVersion: 300, MaxWait: time.Second, HasAmount: true, Amount: -1, HasCost: true, Cost: 70_000,
		Attrs: []batch.Attr{{Name: []byte("currency"), Value: []byte("eur")}},
	}
	answer = batch.Answer{
		ID: 9, Reason: batch.Allowed, Version: 300, Tenant: []byte("acme"), SessionID: []byte("ab"), RetryAfter: 1,
		Windows: []batch.Window{{Name: []byte("api"), Start: 1_800_000_000, Seconds: 60, Limit: 500, Remaining: 7}},
	}
)

// agree checks that a message means to generated code what its rewritten form does.
func agree(t *testing.T, msg, rewritten []byte, want, got proto.Message, tidy func()) {
	known := proto.UnmarshalOptions{DiscardUnknown: true}
	if known.Unmarshal(msg, want) != nil {
		return
	}
	tidy()
	if err := known.Unmarshal(rewritten, got); err != nil || !proto.Equal(want, got) {
		t.Fatalf("got %v (%v), want %v", got, err, want)
	}
}

func FuzzCallsAgreeWithGeneratedCode(f *testing.F) {
	seed, _ := proto.Marshal(&tollgatev1.CheckRequest{Calls: []*tollgatev1.CheckCall{{}, {
		Id: 1, Key: []byte("k"), Method: []byte("m"), Uri: call.URI, Ip: make([]byte, 16), Session: []byte("s"), MinVersion: 2,
		MaxWaitMs: new(uint32), Amount: new(int64), Cost: new(int64), Attrs: []*tollgatev1.CheckAttr{{Name: []byte("n"), Value: []byte("v")}},
		Action: tollgatev1.CheckAction_CHECK_ACTION_START_SESSION, TtlSeconds: 900, Host: []byte("h"),
	}}})
	f.Add(seed)
	f.Add(batch.AppendCall(nil, &call))
	f.Fuzz(func(t *testing.T, msg []byte) {
		var c batch.Call
		var rewritten []byte
		for rest, err := msg, error(nil); len(rest) > 0; rewritten = batch.AppendCall(rewritten, &c) {
			if rest, err = batch.NextCall(rest, &c); err != nil {
				return
			}
		}
		var want, got tollgatev1.CheckRequest
		agree(t, msg, rewritten, &want, &got, func() {
			for _, c := range want.Calls {
				if len(c.Ip) != 4 && len(c.Ip) != 16 {
					c.Ip = nil
				}
			}
		})
	})
}

func FuzzAnswersAgreeWithGeneratedCode(f *testing.F) {
	seed, _ := proto.Marshal(&tollgatev1.CheckResponse{Answers: []*tollgatev1.CheckAnswer{{
		Id: 1, Reason: 2, Version: 3, Tenant: "t", SessionId: "s", RetryAfterSeconds: 4,
		SessionToken: "k", SessionExpiresMs: 9, Detail: "d", DecisionId: "i", KeyId: "k", Scopes: "a b",
		Windows: []*tollgatev1.CheckWindow{{Name: "n", Start: 5, Seconds: 6, Limit: 7, Remaining: 8}},
	}}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, msg []byte) {
		var a batch.Answer
		var rewritten []byte
		for rest, err := msg, error(nil); len(rest) > 0; rewritten = batch.AppendAnswer(rewritten, &a) {
			if rest, err = batch.NextAnswer(rest, &a); err != nil {
				return
			}
		}
		agree(t, msg, rewritten, new(tollgatev1.CheckResponse), new(tollgatev1.CheckResponse), func() {})
	})
}

// roundTrip returns a function that encodes and decodes one call and its answer.
func roundTrip(t testing.TB) func() {
	var msg []byte
	var c batch.Call
	var a batch.Answer
	return func() {
		msg = batch.AppendCall(msg[:0], &call)
		if _, err := batch.NextCall(msg, &c); err != nil || c.IP != call.IP || c.MaxWait != call.MaxWait {
			t.Fatalf("got %+v, %v", c, err)
		}
		msg = batch.AppendAnswer(msg[:0], &answer)
		if _, err := batch.NextAnswer(msg, &a); err != nil || a.Windows[0].Start != answer.Windows[0].Start {
			t.Fatalf("got %+v, %v", a, err)
		}
	}
}

func TestNothingIsAllocated(t *testing.T) {
	if n := testing.AllocsPerRun(100, roundTrip(t)); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for run := roundTrip(b); b.Loop(); {
		run()
	}
}

func TestAHugeCallIsNotRead(t *testing.T) {
	for _, c := range []batch.Call{{Session: make([]byte, batch.MaxCall)}, {Attrs: make([]batch.Attr, batch.MaxAttrs+1)}} {
		if _, err := batch.NextCall(batch.AppendCall(nil, &c), new(batch.Call)); err != batch.ErrTooLarge {
			t.Errorf("got %v", err)
		}
	}
}

// BenchmarkGate is a gate's part of the work on an ordinary call: reading it, and writing its answer.
func BenchmarkGate(b *testing.B) {
	ordinary := batch.Call{ID: 1 << 30, Key: call.Key, Method: call.Method, URI: []byte("/v1/charges/ch_1234567890?expand=customer"), IP: call.IP}
	allow := batch.Answer{ID: 1 << 30, Reason: batch.Allowed, Version: 1 << 20, Tenant: []byte("tenant-123456"), Windows: answer.Windows}
	in, out := batch.AppendCall(nil, &ordinary), []byte(nil)
	b.Run("read", func(b *testing.B) {
		for c := new(batch.Call); b.Loop(); {
			batch.NextCall(in, c)
		}
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			out = batch.AppendAnswer(out[:0], &allow)
		}
	})
}
