package envoy

import (
	"testing"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/front/request"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
)

// FuzzCheck asks a gate that has no lease. Whatever comes, Envoy must get a denial that can be
// sent, for on an error it may let the call through.
func FuzzCheck(f *testing.F) {
	s := &service{gate: gatetest.Stale(f), trust: request.Trust{Facts: true}}

	f.Add("GET", "/a?b", "192.0.2.1", "authorization", []byte("Bearer k"))
	f.Add("GET", "/%ff", "::1", "tollgate-attr-x", []byte{0xff})
	f.Add("", "", "", "tollgate-min-version", []byte{0xff})
	f.Fuzz(func(t *testing.T, method, path, peer, name string, value []byte) {
		answer := s.check(&authv3.CheckRequest{Attributes: &authv3.AttributeContext{
			Source: &authv3.AttributeContext_Peer{Address: &corev3.Address{Address: &corev3.Address_SocketAddress{SocketAddress: &corev3.SocketAddress{Address: peer}}}},
			Request: &authv3.AttributeContext_Request{Http: &authv3.AttributeContext_HttpRequest{
				Method: method, Path: path, HeaderMap: &corev3.HeaderMap{Headers: []*corev3.HeaderValue{{Key: name, RawValue: value}}},
			}},
		}})
		if _, err := proto.Marshal(answer); err != nil || answer.GetDeniedResponse() == nil || answer.Status.GetCode() == 0 {
			t.Fatalf("got %v, %v", answer, err)
		}
	})
}
