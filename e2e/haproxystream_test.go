package e2e

import (
	"context"
	"io"
	"regexp"
	"testing"
	"time"

	"google.golang.org/grpc"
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
