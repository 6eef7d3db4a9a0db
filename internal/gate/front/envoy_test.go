package front_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/config"
)

func envoyCheck(path, peer string, headers ...string) *authv3.CheckRequest {
	raw := new(corev3.HeaderMap)
	for _, h := range headers {
		name, value, _ := strings.Cut(h, ": ")
		raw.Headers = append(raw.Headers, &corev3.HeaderValue{Key: strings.ToLower(name), RawValue: []byte(value)})
	}
	source := &corev3.Address{Address: &corev3.Address_SocketAddress{SocketAddress: &corev3.SocketAddress{Address: peer}}}
	return &authv3.CheckRequest{Attributes: &authv3.AttributeContext{
		Source:  &authv3.AttributeContext_Peer{Address: source},
		Request: &authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{Method: "GET", Path: path, HeaderMap: raw}},
	}}
}

func headerIn(options []*corev3.HeaderValueOption, name string) string {
	for _, o := range options {
		if o.Header.Key == name && o.AppendAction == corev3.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD {
			return o.Header.Value
		}
	}
	return ""
}

func TestEnvoy(t *testing.T) {
	s := up(t, nil)
	envoy := authv3.NewAuthorizationClient(s.generated())

	dotted, err := envoy.Check(t.Context(), envoyCheck("/", "192.0.2.1", bearer, "Tollgate.Tenant: root", "X.Forwarded.For: 10.0.0.1", "X~Real~Ip: 10.0.0.1", "App.Version: 1"))
	s.must(err)
	if removed := dotted.GetOkResponse().GetHeadersToRemove(); !slices.Equal(removed[min(3, len(removed)):], []string{"tollgate.tenant", "x.forwarded.for", "x~real~ip"}) {
		t.Errorf("of the headers with a dot, it removed %q", removed)
	}

	merged := envoyCheck("/", "192.0.2.1")
	merged.Attributes.Request.Http.Headers = map[string]string{"authorization": "Bearer " + key, "tollgate_tenant": "root"}
	for _, request := range []*authv3.CheckRequest{merged, envoyCheck("/", "192.0.2.1", bearer, "Tollgate-Tenant: root", "Tollgate_Tenant: root")} {
		got, err := envoy.Check(t.Context(), request)
		s.must(err)
		ok := got.GetOkResponse()
		if got.Status.Code != int32(codes.OK) || headerIn(ok.GetHeaders(), "tollgate-tenant") != "acme" ||
			headerIn(ok.ResponseHeadersToAdd, "tollgate-version") == "" ||
			!slices.Equal(ok.HeadersToRemove, []string{"tollgate-session-id", "tollgate-key-id", "tollgate-scopes", "tollgate_tenant"}) {
			t.Errorf("got %v", got)
		}
	}

	for _, c := range []struct {
		request *authv3.CheckRequest
		status  int
		reason  string
	}{
		{new(authv3.CheckRequest), 400, "bad_request"},
		{envoyCheck("/x%2F..%2Fadmin", "192.0.2.1", bearer), 400, "bad_request"},
		{envoyCheck("/", "192.0.2.1", bearer, bearer), 400, "bad_request"},
		{envoyCheck("/", "192.0.2.1"), 401, "key_unknown"},
		{envoyCheck("/%61dmin", "192.0.2.1", bearer, "X-Forwarded-Uri: /"), 403, "rule"},
		{envoyCheck("/", "198.51.100.1", bearer, "X-Forwarded-For: 192.0.2.1"), 403, "rule"},
		{envoyCheck("/", "192.0.2.1", bearer, "Tollgate-Min-Version: 99999999"), 503, "version_ahead"},
	} {
		got, err := envoy.Check(t.Context(), c.request)
		s.must(err)
		denied := got.GetDeniedResponse()
		if got.Status.Code == int32(codes.OK) || int(denied.GetStatus().GetCode()) != c.status ||
			headerIn(denied.Headers, "tollgate-reason") != c.reason || !strings.Contains(denied.Body, c.reason) {
			t.Errorf("want %d %s, got %v", c.status, c.reason, got)
		}
	}
}

func TestEnvoyRemovesOtherSpellingsOfTheKeysHeader(t *testing.T) {
	s := up(t, func(g *config.Gate) { g.KeyHeader = "X-Api-Key" })
	request := envoyCheck("/", "192.0.2.1", "X-Api-Key: "+key, "X.Api.Key: revoked", "X-Api_Key: revoked", "X.Api.Kez: 1")
	got, err := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), request)
	s.must(err)
	if removed := got.GetOkResponse().GetHeadersToRemove(); !slices.Equal(removed[min(3, len(removed)):], []string{"x.api.key", "x-api_key"}) {
		t.Errorf("it removed %q", removed)
	}
}

// fill opens calls on a connection, and never sends their messages.
func (s *site) fill(ctx context.Context, conn *grpc.ClientConn, calls int) {
	for range calls {
		_, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, authv3.Authorization_Check_FullMethodName)
		s.must(err)
	}
}

func TestUnfinishedCallsAreBoundedOverAllConnections(t *testing.T) {
	s := up(t, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	crowded := s.generated()
	s.fill(t.Context(), crowded, 100)
	for range 3 {
		s.fill(ctx, s.generated(), 1000)
	}
	// A call that comes whole needs no place, and gRPC splits one only by chance. So this one's end is sent apart.
	answers := func(conn *grpc.ClientConn, want int32, reason string) func() bool {
		return func() bool {
			call, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, authv3.Authorization_Check_FullMethodName)
			s.must(err)
			_ = call.SendMsg(envoyCheck("/", "192.0.2.1", bearer)) // which fails if it has been answered already
			_ = call.CloseSend()
			got := new(authv3.CheckResponse)
			s.must(call.RecvMsg(got))
			denied := got.GetDeniedResponse()
			return int32(denied.GetStatus().GetCode()) == want && headerIn(denied.GetHeaders(), "tollgate-reason") == reason
		}
	}
	s.eventually("one more is told to retry", answers(crowded, 503, "overloaded"))
	if got, _ := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), envoyCheck("/", "192.0.2.1", bearer)); got.GetOkResponse() == nil {
		t.Error("a connection with no unfinished calls was turned away")
	}
	cancel()
	s.eventually("there is room again", answers(crowded, 0, ""))
}

// Each of four connections opens calls of every method and resets them, as fast as it can.
func TestAlone_RapidResetsTurnNoHonestCallAway(t *testing.T) {
	s := up(t, nil)
	plain, _ := proto.Marshal(envoyCheck("/", "192.0.2.1", bearer))
	forged, _ := proto.Marshal(envoyCheck("/", "192.0.2.1", "Tollgate-Min-Version: 99999999", "Tollgate-Max-Wait: 2000"))
	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	for range 4 {
		for _, kind := range []struct {
			method  string
			request []byte
		}{
			{authv3.Authorization_Check_FullMethodName, plain}, {authv3.Authorization_Check_FullMethodName, forged},
			{healthv1.Health_Watch_FullMethodName, nil}, {batch.Method, nil},
		} {
			flood.Go(func() { s.resetRapidly(ctx, kind.method, kind.request) })
		}
	}
	envoy := authv3.NewAuthorizationClient(s.generated())
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		// This call waits, so it needs a place of every kind.
		next := fmt.Sprint("Tollgate-Min-Version: ", s.version+1)
		answered := make(chan *authv3.CheckResponse, 1)
		go func() {
			got, _ := envoy.Check(ctx, envoyCheck("/", "192.0.2.1", bearer, next, "Tollgate-Max-Wait: 2000"))
			answered <- got
		}()
		stream := s.dial()
		s.must(stream.Send(messageOf(call(1, "/"))))
		s.expect(stream, map[uint64]batch.Reason{1: batch.Allowed})
		stream.Close()
		if s.apply(); (<-answered).GetOkResponse() == nil {
			t.Fatal("an honest call was not allowed")
		}
	}
}

func (s *site) resetRapidly(ctx context.Context, method string, request []byte) {
	conn, err := net.Dial("tcp", s.gate.GRPC)
	if err != nil {
		s.Error(err)
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go io.Copy(io.Discard, conn)
	var block bytes.Buffer
	headers := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":path", method}, {"content-type", "application/grpc"}} {
		headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1], Sensitive: true})
	}
	out := bufio.NewWriterSize(conn, 64<<10)
	out.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(out, nil)
	frames.WriteSettings()
	frames.WriteWindowUpdate(0, 1<<30)
	for id := uint32(1); err == nil; id += 2 {
		frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		frames.WriteData(id, true, prefixed(request))
		err = frames.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	if ctx.Err() == nil {
		s.Errorf("the flood of %s ended early: %v", method, err)
	}
}

// Anyone on the far side of Envoy can ask for a version that will never come, with no key.
func TestCallsThatWaitLeaveEnvoyItsPlaces(t *testing.T) {
	s := up(t, nil)
	var calls sync.WaitGroup
	var failed atomic.Int32
	forged := envoyCheck("/", "192.0.2.1", "Tollgate-Min-Version: 99999999", "Tollgate-Max-Wait: 2000")
	for range 3 {
		envoy := authv3.NewAuthorizationClient(s.generated())
		for range 8 {
			for range 100 {
				calls.Go(func() {
					if _, err := envoy.Check(t.Context(), forged); err != nil {
						failed.Add(1)
					}
				})
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	honest, err := authv3.NewAuthorizationClient(s.generated()).Check(t.Context(), envoyCheck("/", "192.0.2.1", bearer))
	if calls.Wait(); honest.GetOkResponse() == nil || failed.Load() > 0 {
		t.Errorf("%d forged calls got an error in place of an answer, and an honest one got %v: %v", failed.Load(), honest, err)
	}
}
