package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// allowAcme stands in for a gate that allows every key but "revoked", and calls with none.
func allowAcme(rw http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Authorization") == "Bearer revoked" {
		rw.Header().Set("Tollgate-Decision", "deny")
		rw.WriteHeader(http.StatusUnauthorized)
		return
	}
	allowAll(rw, r)
	rw.Header().Set("Tollgate-Tenant", "acme")
	rw.Header().Set("RateLimit", `"api";r=7`)
	rw.Header().Set("RateLimit-Policy", `"api";q=9`)
}

func TestProxiesShowTheGateWhatItReadsAndNoFacts(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		shown := make(chan http.Header, 10)
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/nginx/empty-credential" {
				rw.WriteHeader(http.StatusNotFound)
			} else if strings.HasPrefix(r.Header.Get("X-Forwarded-Uri"), "/shown") {
				shown <- r.Header
			}
			allowAcme(rw, r)
		}, func(rw http.ResponseWriter, r *http.Request) { json.NewEncoder(rw).Encode(r.Header) })
		const jwtSize = 8 << 10
		long, uri := strings.Repeat("j", jwtSize), "/shown?"+strings.Repeat("q", 1000)
		empty := call{}.with("Authorization", "").with("X-Api-Key", "") // which is not the same as none
		if strings.HasPrefix(s.name, "nginx") {
			empty = call{} // it needs a real gate to tell them apart, as in TestProxies
		}
		for _, read := range []call{
			{}, empty, call{}.with("Authorization", "Digest d"), as(long), call{}.with("X-Api-Key", long[:256]).with("Tollgate-Session", long[:200]),
			call{}.with("Traceparent", "00-"+strings.Repeat("1", 32)+"-"+strings.Repeat("2", 16)+"-01"),
		} {
			a := p.raw("GET", uri, read.forging(), "")
			if a.status != http.StatusOK || strings.Contains(a.body, "forged") || !strings.Contains(a.body, `"X-Forwarded-Proto":["http"]`) {
				w.Fatalf("the API got %v", a)
			}
			got := <-shown
			for _, name := range []string{"Authorization", "X-Api-Key", "Tollgate-Session", "Traceparent", "Tollgate-Cost", "Tollgate-Amount"} {
				if !slices.Equal(got[name], read[name]) || got.Get("X-Forwarded-Uri") != uri {
					w.Errorf("the client sent the %s %.20q, and the gate got %.20q for %.20q", name, read[name], got[name], got["X-Forwarded-Uri"])
				}
			}
		}
	})
}

func TestProxiesKeepTheAPIsOwnRateLimit(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.between(w, allowAcme, func(rw http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			rw.Header().Set("RateLimit", `"exports";r=0`)
			rw.Header().Set("RateLimit-Policy", `"exports";q=1`)
		})
		wantBoth := func(method string, c call, size int) {
			a := send(method, "http://"+p.address, c, strings.Repeat("x", size))
			both := fmt.Sprint(a.Values("RateLimit"), a.Values("RateLimit-Policy"))
			if strings.Count(both, `"api"`) != 2 || strings.Count(both, `"exports"`) != 2 {
				w.Errorf("for a %s with %v and %d bytes, the client got %v with %v", method, c, size, a, a.Header)
			}
		}
		wantBoth("GET", as("key"), 0)
		for _, c := range []call{as("key"), as("key").with("Expect", "100-continue")} {
			for _, size := range []int{0, 2, 200_000, 1_000_000} {
				wantBoth("POST", c, size)
			}
		}
	})
}

// http2 starts the proxy so that it serves HTTP/2, and returns a client of that.
func (s shipped) http2(w world, api http.HandlerFunc) (p proxy, url string, h2 *http.Transport) {
	p = s.between(w, allowAcme, api, w.withTLS())
	h2 = &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	h2.Protocols.SetHTTP2(true)
	h2.Protocols.SetUnencryptedHTTP2(true)
	w.Cleanup(h2.CloseIdleConnections)
	if strings.HasPrefix(s.name, "nginx") || strings.HasPrefix(s.name, "caddy") {
		return p, "https://" + p.address, h2
	}
	return p, "http://" + p.address, h2
}

// Anybody can send a preflight, so it must not bring the API a body to read or a tunnel to serve.
func TestProxiesLetAPreflightCarryNothing(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		api := func(rw http.ResponseWriter, r *http.Request) {
			if n, _ := io.Copy(io.Discard, r.Body); n > 0 || r.ContentLength > 0 || r.Header["Upgrade"] != nil {
				w.Errorf("the API got %d bytes, with %v", n, r.Header)
			}
			io.WriteString(rw, r.Method+" "+r.RequestURI)
		}
		preflight := call{}.with("Origin", "https://shop.example").with("Access-Control-Request-Method", "POST")
		plain := s.before(w, api)
		if a := plain.raw("OPTIONS", "/a%20b?c", preflight, ""); a.body != "OPTIONS /a%20b?c" {
			w.Errorf("an honest one got %v", a)
		}
		plain.raw("OPTIONS", "/", preflight, "x") // nginx passes it on with no body, and the others refuse it
		upgrade := preflight.with("Connection", "upgrade").with("Upgrade", "websocket").with("Sec-WebSocket-Key", "a2V5")
		if a := plain.raw("OPTIONS", "/", upgrade, ""); a.status != http.StatusOK && a.status != http.StatusBadRequest {
			w.Errorf("with an upgrade, it got %v", a)
		}
		conn, err := net.Dial("tcp", plain.address)
		w.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "OPTIONS / HTTP/1.1\r\nHost: %s\r\nAccess-Control-Request-Method: POST\r\n%s\r\nffffff\r\n", plain.address, chunked)
		go conn.Write(make([]byte, 300_000))
		if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.HasPrefix(line, "HTTP/1.1 413") {
			w.Errorf("with a body that does not end, it got %q, %v", line, err)
		}
		_, url, h2 := s.http2(w, api)
		for url, client := range map[string]http.RoundTripper{"http://" + plain.address: inOneWrite{w}, url: h2} {
			for _, c := range []struct{ size, length, want int }{{0, 0, 200}, {1000, 1000, 413}, {1000, -1, 413}} {
				r, _ := http.NewRequest("OPTIONS", url, strings.NewReader(strings.Repeat("x", c.size)))
				r.Header, r.ContentLength = http.Header(preflight), int64(c.length)
				response, err := client.RoundTrip(r)
				if a := read(response, err, time.Now()); a.status != c.want {
					w.Errorf("%s, %+v: got %v", url, c, a)
				}
			}
		}
	})
}

// inOneWrite sends a whole request at once. Go's own client sends a chunked body in pieces, and
// drops the answer of a proxy that has refused the first piece and closed the connection.
type inOneWrite struct{ world }

func (w inOneWrite) RoundTrip(r *http.Request) (*http.Response, error) {
	var request strings.Builder
	w.must(r.Write(&request))
	conn, err := net.Dial("tcp", r.URL.Host)
	w.must(err)
	w.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	_, err = io.WriteString(conn, request.String())
	w.must(err)
	return http.ReadResponse(bufio.NewReader(conn), r)
}

func TestProxiesCarryAWebSocket(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.between(w, allowAcme, func(rw http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Upgrade") != "websocket" || !strings.EqualFold(r.Header.Get("Connection"), "upgrade") {
				return
			}
			conn, buffered, _ := http.NewResponseController(rw).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n")
			line, _ := buffered.ReadString('\n')
			io.WriteString(conn, r.Header.Get("Tollgate-Tenant")+" said "+line)
		})
		for key, want := range map[string]int{"key": http.StatusSwitchingProtocols, "revoked": http.StatusUnauthorized} {
			conn, err := net.Dial("tcp", p.address)
			w.must(err)
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(patience))
			fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n"+
				"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n", p.address, key)
			from := bufio.NewReader(conn)
			response, err := http.ReadResponse(from, nil)
			w.must(err)
			if response.StatusCode != want {
				w.Errorf("%s got %s", key, response.Status)
			} else if want == http.StatusSwitchingProtocols {
				io.WriteString(conn, "hello\n")
				if got, err := from.ReadString('\n'); got != "acme said hello\n" {
					w.Errorf("got %q, %v", got, err)
				}
			}
		}
	})
}

// echoStream answers each message with the tenant and that message, and then ends with a status of its own.
func echoStream(_ any, stream grpc.ServerStream) error {
	got, _ := metadata.FromIncomingContext(stream.Context())
	if strings.Contains(fmt.Sprint(got), "forged") || got["authorization"] != nil {
		return status.Errorf(codes.Internal, "the API got %v", got)
	}
	for m := new(wrapperspb.StringValue); stream.RecvMsg(m) == nil; {
		stream.SendMsg(wrapperspb.String(fmt.Sprint(got["tollgate-tenant"], m.Value)))
	}
	return status.Error(codes.Aborted, "the API's own status")
}

func TestProxiesCarryGRPC(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p, url, _ := s.http2(w, grpc.NewServer(grpc.UnknownServiceHandler(echoStream)).ServeHTTP)
		security := insecure.NewCredentials()
		if strings.HasPrefix(url, "https:") {
			security = credentials.NewTLS(&tls.Config{InsecureSkipVerify: true})
		}
		conn, err := grpc.NewClient(p.address, grpc.WithTransportCredentials(security), grpc.WithNoProxy())
		w.must(err)
		defer conn.Close()
		ctx, cancel := context.WithTimeout(w.Context(), patience)
		defer cancel()
		open := func(key string) grpc.ClientStream {
			sent := metadata.MD{}
			for name, values := range as(key).forging() {
				if !strings.ContainsAny(name, "!#$%&'*+^`|~") { // which gRPC does not send
					sent.Set(name, values...)
				}
			}
			stream, err := conn.NewStream(metadata.NewOutgoingContext(ctx, sent), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/shop.Echo/Each")
			w.must(err)
			return stream
		}
		stream, got := open("key"), new(wrapperspb.StringValue)
		for _, text := range []string{"first", strings.Repeat("long", 50_000), "last"} {
			stream.SendMsg(wrapperspb.String(text)) // RecvMsg has any error
			if err := stream.RecvMsg(got); err != nil || got.Value != "[acme]"+text {
				w.Fatalf("%.10s got %.20q, %v\n%s", text, got.Value, err, p.log.Tail(5))
			}
		}
		stream.CloseSend()
		if err := stream.RecvMsg(got); status.Code(err) != codes.Aborted {
			w.Errorf("the stream ended with %v", err)
		}
		refused := open("revoked")
		refused.CloseSend()
		if err := refused.RecvMsg(got); status.Code(err) != codes.Unauthenticated {
			w.Errorf("a revoked key got %v", err)
		}
	})
}

// A call that looks like gRPC's reaches the API over HTTP/2, which can carry trailers even after a body of a given length.
func TestNoTrailerPassesAProxyAsGRPC(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		_, url, h2 := s.http2(w, func(rw http.ResponseWriter, r *http.Request) {
			if io.Copy(io.Discard, r.Body); r.Trailer.Get("Tollgate-Tenant") != "" {
				w.Error("a trailer reached the API")
			}
			io.WriteString(rw, r.Proto)
		})
		for _, length := range []int64{4, -1} {
			for _, trailer := range []http.Header{nil, {"Tollgate-Tenant": {"victim"}}} {
				r, _ := http.NewRequest("POST", url, strings.NewReader("body"))
				r.Header.Set("Content-Type", "application/grpc")
				r.Trailer, r.ContentLength = trailer, length
				response, err := h2.RoundTrip(r)
				if a := read(response, err, time.Now()); trailer == nil && a.body != "HTTP/2.0" {
					w.Errorf("an honest call got %v", a)
				}
			}
		}
	})
}

// New JWTs take turns by the caller's address, for a session as for a check.
func TestProxiesTellTheGateWhoAsksForASession(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			if allowAll(rw, r); r.URL.Path == "/v1/sessions" {
				rw.WriteHeader(http.StatusCreated)
				io.WriteString(rw, r.Header.Get("X-Forwarded-For"))
			}
		}, readsTheBody)
		if a := p.raw("POST", "/tollgate/sessions", as("key").from("10.0.0.1"), "{}"); a.body != clientAddress {
			w.Errorf("the gate was told %v", a)
		}
	})
}

func TestProxiesRemoveACallersUnknownHeadersOfOurs(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if isAmong(s.name, "nginx") && knownbug.Shows(w.T, "unknown-headers", "the API got") {
			return
		}
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) { io.WriteString(rw, "ran"+r.Header.Get("Tollgate-Role")) })
		if a := p.raw("GET", "/", as("key").with("Tollgate-Role", " forged"), ""); a.body != "ran" {
			w.Errorf("the API got %v", a)
		}
	})
}
