package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// grpcAPI starts a gRPC API behind the proxy, and returns a client of each.
func (s shipped) grpcAPI(w world, handler grpc.StreamHandler, edits ...func(string) string) (direct, proxied *grpc.ClientConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	api := grpc.NewServer(grpc.UnknownServiceHandler(handler))
	go api.Serve(listener)
	w.Cleanup(api.Stop)
	p := s.start(w, []string{w.standIn(allowAll)}, append(edits, withoutFailover, strings.NewReplacer("127.0.0.1:9000", listener.Addr().String()).Replace)...)
	dial := func(address string) *grpc.ClientConn {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		w.must(err)
		w.Cleanup(func() { conn.Close() })
		return conn
	}
	return dial(listener.Addr().String()), dial(p.address)
}

func TestACancelledGRPCStreamDoesNotLookWhole(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		ends := make(chan error, 1)
		direct, proxied := s.grpcAPI(w, func(_ any, stream grpc.ServerStream) error {
			row := new(wrapperspb.StringValue)
			stream.RecvMsg(row)
			stream.SendMsg(row)
			ends <- stream.RecvMsg(row)
			return nil
		})
		looksWhole := func(conn *grpc.ClientConn) bool {
			ctx, cancel := context.WithTimeout(w.Context(), patience)
			defer cancel()
			stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/shop.Ledger/Import")
			w.must(err)
			stream.SendMsg(wrapperspb.String("first row")) // RecvMsg has any error
			w.must(stream.RecvMsg(new(wrapperspb.StringValue)))
			cancel()
			return <-ends == io.EOF
		}
		if looksWhole(direct) {
			w.Fatal("control: the API cannot tell, even with no proxy")
		}
		for range 20 {
			if looksWhole(proxied) {
				w.Fatal("a cancelled stream ended properly at the API")
			}
		}
	})
}

func TestLargeGRPCCallsAtOnceEachRunOnce(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		var begun sync.Map
		var repeated atomic.Bool
		direct, proxied := s.grpcAPI(w, func(_ any, stream grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(stream) // each call has its own
			if _, again := begun.LoadOrStore(method, true); again {
				repeated.Store(true)
			}
			message := new(wrapperspb.BytesValue)
			if err := stream.RecvMsg(message); err != nil {
				return err
			}
			return stream.SendMsg(wrapperspb.Bytes(make([]byte, 5*len(message.Value))))
		})
		var calls atomic.Int64
		load := func(conn *grpc.ClientConn, each int) error {
			callers, ctx := errgroup.WithContext(w.Context())
			for range 16 {
				callers.Go(func() error {
					for range each {
						n := calls.Add(1)
						message := wrapperspb.Bytes(make([]byte, n*7919%60_000))
						ctx, cancel := context.WithTimeout(ctx, 15*time.Second) // the connection can hang
						err := conn.Invoke(ctx, fmt.Sprint("/shop.Echo/Call", n), message, new(wrapperspb.BytesValue))
						if cancel(); err != nil {
							return err
						} else if repeated.Load() {
							return errors.New("a call ran twice")
						}
					}
					return nil
				})
			}
			return callers.Wait()
		}
		if err := load(direct, 10); err != nil {
			w.Fatalf("control: with no proxy: %v", err)
		}
		if err := load(proxied, 50); err != nil {
			w.Errorf("through the proxy: %v", err)
		}
	})
}

func TestHAProxyKeepsAGRPCStreamThatIsAnsweredAtItsEnd(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		// Only the server's timeout is made brief, so that a stall of this test cannot pass for a silent client.
		brief := func(config string) string {
			return regexp.MustCompile(`(timeout server +)60s`).ReplaceAllString(config, "${1}2s")
		}
		_, proxied := s.grpcAPI(w, func(_ any, stream grpc.ServerStream) error {
			for row := new(wrapperspb.StringValue); ; {
				if err := stream.RecvMsg(row); err == io.EOF {
					return stream.SendMsg(row)
				} else if err != nil {
					return err
				}
			}
		}, brief)
		ctx, cancel := context.WithTimeout(w.Context(), patience)
		defer cancel()
		stream, err := proxied.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, "/shop.Ledger/Import")
		w.must(err)
		for range 20 {
			stream.SendMsg(wrapperspb.String("row")) // RecvMsg has any error
			time.Sleep(200 * time.Millisecond)
		}
		stream.CloseSend()
		w.must(stream.RecvMsg(new(wrapperspb.StringValue)))
	})
}

func TestHAProxyLetsGoOfAGRPCCallThatItsClientHasLeft(t *testing.T) {
	eachOf(t, "haproxy", func(w world, s shipped) {
		came, wasLeft := make(chan bool, 1), make(chan bool, 1)
		_, proxied := s.grpcAPI(w, func(_ any, stream grpc.ServerStream) error {
			for stream.RecvMsg(new(wrapperspb.StringValue)) == nil {
			}
			came <- true
			<-stream.Context().Done()
			wasLeft <- true
			return nil
		})
		// This client's connection can end with no word, as when its process dies.
		conn, err := net.Dial("tcp", proxied.Target())
		w.must(err)
		dying, err := grpc.NewClient(proxied.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return conn, nil }))
		w.must(err)
		defer dying.Close()
		stream, err := dying.NewStream(w.Context(), &grpc.StreamDesc{ServerStreams: true}, "/shop.Ledger/Watch")
		w.must(err)
		w.must(stream.SendMsg(wrapperspb.String("all")))
		select {
		case <-came:
		case <-time.After(patience):
			w.Fatal("the API did not get the call")
		}
		conn.Close()
		select {
		case <-wasLeft:
		case <-time.After(patience / 2):
			w.Error("the API still has the call")
		}
	})
}
