package envoy

import (
	"slices"
	"testing"
	"time"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/gather"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
	"github.com/tollgate/tollgate/internal/policy"
)

// encode fills in the fields beside ours too, so that a wrong number would show.
func encode(method, uri, peer string, joined map[string]string, raw ...*corev3.HeaderValue) ([]byte, error) {
	at := func(address string) *authv3.AttributeContext_Peer {
		return &authv3.AttributeContext_Peer{Service: "service", Address: &corev3.Address{Address: &corev3.Address_SocketAddress{
			SocketAddress: &corev3.SocketAddress{Address: address, PortSpecifier: &corev3.SocketAddress_PortValue{PortValue: 80}},
		}}}
	}
	return proto.Marshal(&authv3.CheckRequest{Attributes: &authv3.AttributeContext{
		Source: at(peer), Destination: at("destination"),
		Request: &authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{
			Id: "id", Method: method, Path: uri, Host: "host", Size: -1, Headers: joined,
			HeaderMap: &corev3.HeaderMap{Headers: raw},
		}},
	}})
}

// FuzzQuery reads what the generated code has written.
func FuzzQuery(f *testing.F) {
	f.Add("GET", "/a?b", "192.0.2.1", "authorization", []byte("Bearer k"))
	f.Add("", "", "", "", []byte{0xff})
	f.Fuzz(func(t *testing.T, method, uri, peer, name string, value []byte) {
		msg, err := encode(method, uri, peer, map[string]string{name: "joined"}, &corev3.HeaderValue{Key: name, RawValue: value}, &corev3.HeaderValue{Key: name})
		if err != nil {
			return
		}
		var q query
		var got []string
		q.read(msg, func(name, value []byte) { got = append(got, string(name), string(value)) })
		got = append(got, string(q.method), string(q.uri), string(q.host), string(q.peer))
		if want := []string{name, "joined", name, string(value), name, "", method, uri, "host", peer}; !slices.Equal(got, want) || q.malformed {
			t.Fatalf("got %q, want %q; malformed: %v", got, want, q.malformed)
		}
		if q.read(msg[:len(msg)-1], func(_, _ []byte) {}); !q.malformed {
			t.Fatal("a message that is cut short has no fault")
		}
	})
}

// FuzzCheck asks a gate that has no lease. Whatever comes, Envoy must get a denial that can be
// sent, for on an error it may let the call through.
func FuzzCheck(f *testing.F) {
	port := gather.NewPort(gatetest.Stale(f), places, func() gather.Codec { return newCodec(&request.Trust{Facts: true}) })
	seed := func(method, uri, peer, name, value string) {
		msg, _ := encode(method, uri, peer, nil, &corev3.HeaderValue{Key: name, RawValue: []byte(value)})
		f.Add(msg)
		f.Add(msg[1:])
	}
	seed("GET", "/a?b", "192.0.2.1", "authorization", "Bearer k") // well formed, and so refused only for the lease
	seed("GET", "/%ff", "::1", "tollgate-attr-x", "\xff")
	seed("", "", "", "tollgate-min-version", "\xff")
	f.Fuzz(func(t *testing.T, msg []byte) {
		var answer authv3.CheckResponse
		var line lastAnswer
		r := gather.NewReader(port, &line)
		r.Begin(time.Second) // so that the credential is looked for too
		r.Add(0, msg)
		r.End()
		if err := proto.Unmarshal(line, &answer); err != nil || answer.GetDeniedResponse() == nil || answer.Status.GetCode() == 0 {
			t.Fatalf("got %v, %v", &answer, err)
		}
	})
}

type lastAnswer []byte

func (l *lastAnswer) Answer(_ int, answer []byte) { *l = slices.Clone(answer) }
func (l *lastAnswer) Hold(int, int) (int, bool)   { panic("a gate with no lease holds no call") }
func (l *lastAnswer) AnswerHeld(int, []byte)      {}
func (l *lastAnswer) Flush()                      {}

// BenchmarkRead has the headers of a call from an API's usual client, as Envoy passes them on.
func BenchmarkRead(b *testing.B) {
	var headers []*corev3.HeaderValue
	for h := range slices.Chunk([]string{
		":authority", "api.example.com", ":path", "/v1/charges", ":method", "POST", ":scheme", "https",
		"authorization", "Bearer sk_live_0123456789abcdef01234567", "tollgate-min-version", "1234567", "user-agent", "Payments/v1 GoBindings/81.2.0",
		"accept-encoding", "gzip", "content-type", "application/json", "content-length", "312", "idempotency-key", "5f0c9a1e-77f2-4b0e-9d53-0d1c7e6b8a44",
		"x-forwarded-for", "203.0.113.7", "x-forwarded-proto", "https", "x-request-id", "0b7d2c9e-3f41-4a86-b5d0-6e8f1a2c4d97", "x-envoy-external-address", "203.0.113.7",
	}, 2) {
		headers = append(headers, &corev3.HeaderValue{Key: h[0], RawValue: []byte(h[1])})
	}
	msg, _ := encode("POST", "/v1/charges", "203.0.113.7", nil, headers...)
	c, r, notes := newCodec(new(request.Trust)), new(request.Request), []byte(nil)
	for b.Loop() {
		notes = c.Read(msg, r, notes[:0])
	}
}

func BenchmarkEncode(b *testing.B) {
	c, a := newCodec(new(request.Trust)), new(gate.Answer)
	a.Reason, a.Version, a.Tenant, a.At.Wall = policy.Allowed, 1234567, "acme-4711", 1_800_000_000e9
	a.Windows = []batch.Window{{Name: []byte("api"), Start: 1_800_000_000, Seconds: 1, Limit: 1000, Remaining: 873}}
	for b.Loop() {
		c.Encode(a, nil)
	}
}
