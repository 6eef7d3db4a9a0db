package load

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	corev3 "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
)

// envoyLine asks as one of Envoy's workers does: a gRPC call for each check, all on one connection.
type envoyLine struct {
	*client
	*h2Conn
	nextID uint32
	open   map[uint32]envoyCall // by stream

	message, http, headers, value []byte // working space
	answer                        answer
}

type envoyCall struct {
	id       uint64
	response []byte // what has come of it, if it spans frames
	answered bool
}

const maxEnvoyCalls = 1024 // on one connection, which is what a gate allows

func dialEnvoy(c *client, address string) line {
	return &envoyLine{client: c, h2Conn: dialH2(address), nextID: 1, open: map[uint32]envoyCall{}}
}

// envoyShape is the part of a CheckRequest that a shape settles, as the fields of three of its messages.
type envoyShape struct{ attributes, request, http, headers []byte }

// encodeForEnvoy includes the fields that Envoy sends and a gate has no use for.
func encodeForEnvoy(s data.Shape, facts [][2]string) envoyShape {
	encode := func(m proto.Message) []byte { b, _ := proto.Marshal(m); return b }
	peer := func(address string, port uint32) *authv3.AttributeContext_Peer {
		return &authv3.AttributeContext_Peer{Address: &corev3.Address{Address: &corev3.Address_SocketAddress{
			SocketAddress: &corev3.SocketAddress{Address: address, PortSpecifier: &corev3.SocketAddress_PortValue{PortValue: port}},
		}}}
	}
	const host = "api.example.com"
	var headers []byte
	for _, h := range slices.Concat([][2]string{{":authority", host}, {":path", s.URI}, {":method", s.Method}}, facts) {
		headers = appendEnvoyHeader(headers, strings.ToLower(h[0]), []byte(h[1]))
	}
	return envoyShape{
		attributes: encode(&authv3.AttributeContext{Source: peer(s.Address, 51234), Destination: peer("10.0.0.1", 443), MetadataContext: new(corev3.Metadata)}),
		request:    encode(&authv3.AttributeContext_Request{Time: timestamppb.Now()}),
		http: encode(&authv3.AttributeContext_HttpRequest{
			Id: "13462874512094837261", Method: s.Method, Path: s.URI, Host: host, Scheme: "https", Size: -1, Protocol: "HTTP/1.1",
		}),
		headers: headers,
	}
}

func appendEnvoyHeader(b []byte, name string, value []byte) []byte {
	b = protowire.AppendVarint(append(b, 1<<3|2), uint64(2+protowire.SizeBytes(len(name))+protowire.SizeBytes(len(value))))
	return nest(protowire.AppendString(append(b, 1<<3|2), name), 3, value)
}

// nest appends a field that holds some parts, one after another.
func nest(b []byte, field byte, parts ...[]byte) []byte {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	b = protowire.AppendVarint(append(b, field<<3|2), uint64(size))
	for _, p := range parts {
		b = append(b, p...)
	}
	return b
}

func (e *envoyLine) send(p *pending) bool {
	if e.failed = e.failed || e.nextID >= math.MaxInt32; e.failed || e.dialled != nil || len(e.open) >= maxEnvoyCalls || e.window < maxFrame {
		return false
	}
	e.encode(p)
	e.begin(e.nextID, authv3.Authorization_Check_FullMethodName,
		"grpc-timeout", "7000m", "x-envoy-internal", "true", "x-forwarded-for", "10.0.0.1", "x-envoy-expected-rq-timeout-ms", "7000")
	e.frames.WriteData(e.nextID, true, e.message)
	e.open[e.nextID] = envoyCall{id: p.id}
	e.nextID += 2
	e.window -= len(e.message)
	p.Sent = record.Now()
	return true
}

// encode builds the call's message from the inside out.
func (e *envoyLine) encode(p *pending) {
	s := &e.shapes[p.Route].envoy
	if p.varied() {
		s = new(encodeForEnvoy(e.spellOut(p)))
	}
	var presents bool
	e.value, presents = e.Data.AppendCredential(append(e.value[:0], "Bearer "...), p.Key)
	if e.headers = e.headers[:0]; presents {
		e.headers = appendEnvoyHeader(e.headers, "authorization", e.value)
	}
	if p.Session != 0 {
		e.headers = appendEnvoyHeader(e.headers, "tollgate-session", p.session)
	}
	if p.Token != 0 {
		e.headers = appendEnvoyHeader(e.headers, "tollgate-min-version", strconv.AppendUint(e.value[:0], p.Token, 10))
	}
	if p.MaxWait != 0 {
		e.headers = appendEnvoyHeader(e.headers, "tollgate-max-wait", strconv.AppendUint(e.value[:0], uint64(p.MaxWait), 10))
	}
	e.value = nest(e.value[:0], 13, s.headers, e.headers) // header_map
	e.http = nest(e.http[:0], 2, s.http, e.value)
	e.value = nest(e.value[:0], 4, s.request, e.http)
	e.message = nest(append(e.message[:0], 0, 0, 0, 0, 0), 1, s.attributes, e.value)
	binary.BigEndian.PutUint32(e.message[1:], uint32(len(e.message)-prefixSize))
}

func (e *envoyLine) flush() { e.h2Conn.flush() }

func (e *envoyLine) poll() {
	e.receive(e.take)
	e.flush()
}

var errLeave = errors.New("the gate has asked the connection to leave")

func (e *envoyLine) take(frame http2.Frame, now int64) error {
	stream := frame.Header().StreamID
	call, open := e.open[stream]
	switch f := frame.(type) {
	case *http2.GoAwayFrame:
		return errLeave
	case *http2.DataFrame:
		response := f.Data()
		if len(call.response) > 0 {
			response = append(call.response, response...)
		}
		if !open {
			return nil
		} else if call.answered = whole(bytes.NewBuffer(response), prefixSize, 2) > 0; call.answered {
			e.answer = answer{id: call.id, at: now}
			e.answer.fillFromEnvoy(response[prefixSize:])
			e.answered(&e.answer)
		} else {
			call.response = bytes.Clone(response)
		}
		e.open[stream] = call
	case *http2.HeadersFrame, *http2.RSTStreamFrame:
		if h := f.Header(); open && (h.Type == http2.FrameRSTStream || h.Flags.Has(http2.FlagHeadersEndStream)) {
			if delete(e.open, stream); !call.answered {
				e.answered(&answer{id: call.id, at: now})
			}
		}
	}
	return nil
}

// fillFromEnvoy reads a CheckResponse. As in Envoy, only its status says whether the call is allowed.
func (a *answer) fillFromEnvoy(response []byte) {
	const status, denied, ok = 1, 2, 3
	const deniedStatus, headers, headersToClient = 1, 2, 6
	code, _ := protowire.ConsumeVarint(lastField(lastField(response, status), 1))
	part := lastField(response, ok)
	if a.status = 200; code != 0 {
		part = lastField(response, denied)
		httpStatus, _ := protowire.ConsumeVarint(lastField(lastField(part, deniedStatus), 1))
		a.status = uint16(httpStatus)
	}
	for number, option := range fieldsOf(part) {
		if number == headers || number == headersToClient {
			header := lastField(option, 1)
			a.header(lastField(header, 1), lastField(header, 2))
		}
	}
}

func lastField(msg []byte, want protowire.Number) (last []byte) {
	for number, value := range fieldsOf(msg) {
		if number == want {
			last = value
		}
	}
	return last
}

// fieldsOf yields the fields of a message as far as it is well formed, without the lengths of those that have one.
func fieldsOf(msg []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(msg) > 0 {
			number, kind, size := protowire.ConsumeField(msg)
			if size < 0 {
				return
			}
			value := msg[protowire.SizeTag(number):size]
			if kind == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			if msg = msg[size:]; !yield(number, value) {
				return
			}
		}
	}
}
