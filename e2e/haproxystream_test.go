package e2e

import (
	"context"
	"io"
	"net"
	"regexp"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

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
