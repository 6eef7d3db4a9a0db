package batch

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Method is the stream's full gRPC name.
const Method = "/tollgate.v1.CheckService/Check"

// OwnersMethod is the full gRPC name of the method that Stream.Owners calls.
const OwnersMethod = "/tollgate.v1.OwnersService/Owners"

// Stream is a connection to one gate. One goroutine may send while another receives.
type Stream struct {
	conn   *grpc.ClientConn
	stream grpc.ClientStream
	in     []byte
	out    []byte
}

// Dial connects to a gate's gRPC address, in the clear if config is nil.
// The stream lasts until ctx ends. Close it in any case.
func Dial(ctx context.Context, address string, config *tls.Config) (*Stream, error) {
	security := insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		// This also ends a connection whose bytes go unacknowledged, as when the gate's machine has vanished.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.WithStaticStreamWindowSize(4*MaxMessage), grpc.WithStaticConnWindowSize(4*MaxMessage))
	if err != nil {
		return nil, err
	}
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := conn.NewStream(ctx, both, Method, grpc.ForceCodecV2(Codec{}))
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("gate %s: %w", address, err)
	}
	return &Stream{conn: conn, stream: stream}, nil
}

// Send sends a message of calls. The caller may reuse msg at once.
func (s *Stream) Send(msg []byte) error {
	s.out = msg
	return s.stream.SendMsg(&s.out)
}

// Recv returns the next message of answers, which is good until the next Recv.
func (s *Stream) Recv() ([]byte, error) {
	err := s.stream.RecvMsg(&s.in)
	return s.in, err
}

// Owners asks the gate which gates own its region's shards, over the stream's connection. Any goroutine may call it.
func (s *Stream) Owners(ctx context.Context) (*tollgatev1.OwnersResponse, error) {
	response := new(tollgatev1.OwnersResponse)
	if err := s.conn.Invoke(ctx, OwnersMethod, new(tollgatev1.OwnersRequest), response); err != nil {
		return nil, err
	}
	return response, nil
}

// Close ends the stream, and with it any Send or Recv.
func (s *Stream) Close() error { return s.conn.Close() }

// Codec is gRPC's protobuf codec, except that it takes a *[]byte for a message already encoded.
type Codec struct{}

var generated = encoding.GetCodecV2(proto.Name)

// Name says what is on the wire.
func (Codec) Name() string { return proto.Name }

// Marshal copies the message, since gRPC writes it after SendMsg has returned.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	msg, encoded := v.(*[]byte)
	if !encoded {
		return generated.Marshal(v)
	}
	return mem.BufferSlice{mem.Copy(*msg, mem.DefaultBufferPool())}, nil
}

// Unmarshal copies the message into v, reusing its room.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	msg, encoded := v.(*[]byte)
	if !encoded {
		return generated.Unmarshal(data, v)
	}
	*msg = slices.Grow((*msg)[:0], data.Len())[:data.Len()]
	data.CopyTo(*msg)
	return nil
}
