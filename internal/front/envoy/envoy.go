// Package envoy answers Envoy's ext_authz filter over gRPC.
//
// It never returns a gRPC error for a call that it refuses: Envoy would put its own status in
// place of ours, or, if told to fail open, let the call through.
package envoy

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	typev3 "github.com/envoyproxy/go-control-plane/envoy/type/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/client/batch"
	"github.com/tollgate/tollgate/internal/front/request"
	"github.com/tollgate/tollgate/internal/front/rpc"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/reply"
)

// Name is the method's full name.
const Name = authv3.Authorization_Check_FullMethodName

// Method returns the method that Envoy calls.
func Method(g *gate.Gate, trust request.Trust) rpc.Method {
	s := &service{gate: g, trust: trust}
	return rpc.Unary(s.check, s.shed)
}

// maxUnhurried leaves most of the port's places, and of one connection's, to calls that need not wait.
// Anyone behind Envoy can make a call wait for 2 s, and a call that finds no place is shed.
const maxUnhurried = 512

type service struct {
	gate     *gate.Gate
	trust    request.Trust
	deciding atomic.Int32
}

// An exchange is the working space for one request.
type exchange struct {
	query   query
	request request.Request
	answer  gate.Answer
	public  batch.Answer
	writer  reply.Writer
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (s *service) check(msg []byte) ([]byte, error) {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	x.query.open(msg)
	x.request.Reset(&s.trust)
	for name, value := range x.query.headers() {
		x.request.Add(name, value)
	}
	x.request.Direct(x.query.method(), x.query.uri(), x.query.peer)
	x.request.Fault = cmp.Or(x.query.fault, x.request.Fault)
	x.request.Hurried = s.deciding.Add(1) > maxUnhurried
	x.request.Decide(s.gate, &x.answer)
	s.deciding.Add(-1)
	return x.respond()
}

func (s *service) shed() ([]byte, error) {
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	s.gate.Refuse(policy.Overloaded, nil, &x.answer)
	return x.respond()
}

func (x *exchange) respond() ([]byte, error) {
	if x.answer.Public(&x.public); x.public.Reason != batch.Allowed {
		return proto.Marshal(x.refuse())
	}
	return proto.Marshal(x.allow())
}

func (x *exchange) allow() *authv3.CheckResponse {
	ok, replaced := new(authv3.OkHttpResponse), map[string]bool{}
	x.writer.Headers(&x.public, x.answer.At.Wall/1e9, func(name string, value []byte) {
		if reply.Identifies(name) {
			ok.Headers, replaced[strings.ToLower(name)] = append(ok.Headers, overwrite(name, value)), true
		} else {
			ok.ResponseHeadersToAdd = append(ok.ResponseHeadersToAdd, overwrite(name, value))
		}
	})
	// Envoy removes after it sets. And it may have shown us only some of the caller's headers.
	if id := strings.ToLower(reply.SessionID); !replaced[id] {
		ok.HeadersToRemove, replaced[id] = append(ok.HeadersToRemove, id), true
	}
	for name := range x.query.headers() {
		if name := string(name); reply.Reserved(name) && !replaced[strings.ToLower(name)] {
			ok.HeadersToRemove = append(ok.HeadersToRemove, name)
		}
	}
	return &authv3.CheckResponse{
		Status:       status.New(codes.OK, "").Proto(),
		HttpResponse: &authv3.CheckResponse_OkResponse{OkResponse: ok},
	}
}

func (x *exchange) refuse() *authv3.CheckResponse {
	denied := &authv3.DeniedHttpResponse{
		Status:  &typev3.HttpStatus{Code: typev3.StatusCode(x.public.Reason.Status())},
		Headers: []*corev3.HeaderValueOption{overwrite("Content-Type", []byte(reply.ProblemType))},
		Body:    string(x.writer.Problem(x.public.Reason, x.answer.Detail())),
	}
	x.writer.Headers(&x.public, x.answer.At.Wall/1e9, func(name string, value []byte) {
		denied.Headers = append(denied.Headers, overwrite(name, value))
	})
	return &authv3.CheckResponse{
		Status:       status.New(codes.PermissionDenied, x.public.Reason.String()).Proto(),
		HttpResponse: &authv3.CheckResponse_DeniedResponse{DeniedResponse: denied},
	}
}

func overwrite(name string, value []byte) *corev3.HeaderValueOption {
	return &corev3.HeaderValueOption{
		Header:       &corev3.HeaderValue{Key: strings.ToLower(name), Value: string(value)},
		AppendAction: corev3.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD,
	}
}
