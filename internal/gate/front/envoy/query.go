package envoy

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// A query is a CheckRequest, read where it lies and in one pass. Decoded whole, two bytes of it could take a
// hundred, and a port that reckoned with that would have to refuse honest calls with long headers.
type query struct {
	msg                     []byte
	method, uri, host, peer []byte
	malformed               bool
}

// The fields that a query uses, by the message that they belong to.
const (
	checkAttributes                      = 1       // CheckRequest
	attributesSource, attributesRequest  = 1, 4    // AttributeContext
	peerAddress, addressSocket, socketIP = 1, 1, 2 // Peer, Address and SocketAddress
	requestHTTP                          = 2       // Request
	httpMethod, httpPath, httpHost       = 2, 4, 5 // HttpRequest
	httpHeaders, httpHeaderMap           = 3, 13   // Envoy sends either form. Only the second shows repeated headers.
	mapHeaders                           = 1       // HeaderMap
	headerRawValue                       = 3       // HeaderValue
)

var errMalformed = errors.New("the request is not a well-formed CheckRequest")

// A span is a part of a query's message. Two numbers stay in registers where a slice would not.
type span struct{ from, to int }

func (s span) isEmpty() bool { return s.from >= s.to }

func (q *query) bytes(s span) []byte { return q.msg[s.from:s.to:s.to] }

// read fills in the query, and visits the call's headers.
func (q *query) read(msg []byte, visit func(name, value []byte)) {
	q.msg = msg
	var http span
	for rest := q.last(span{0, len(msg)}, checkAttributes); !rest.isEmpty(); {
		number, value := q.first(rest)
		switch rest.from = value.to; number {
		case attributesSource:
			q.peer = q.bytes(q.last(q.last(q.last(value, peerAddress), addressSocket), socketIP))
		case attributesRequest:
			http = q.last(value, requestHTTP)
		}
	}
	for !http.isEmpty() {
		number, value := q.first(http)
		switch http.from = value.to; number {
		case httpMethod:
			q.method = q.bytes(value)
		case httpPath:
			q.uri = q.bytes(value)
		case httpHost:
			q.host = q.bytes(value)
		case httpHeaders:
			visit(q.header(value, headerValue))
		case httpHeaderMap:
			for !value.isEmpty() {
				number, entry := q.first(value)
				if value.from = entry.to; number == mapHeaders {
					visit(q.header(entry, headerRawValue))
				}
			}
		}
	}
}

func (q *query) header(entry span, valueField protowire.Number) (_, _ []byte) {
	var name, value span
	for !entry.isEmpty() {
		number, field := q.first(entry)
		switch entry.from = field.to; number {
		case headerKey:
			name = field
		case valueField:
			value = field
		}
	}
	return q.bytes(name), q.bytes(value)
}

func (q *query) last(msg span, field protowire.Number) (last span) {
	for !msg.isEmpty() {
		number, value := q.first(msg)
		if msg.from = value.to; number == field {
			last = value
		}
	}
	return last
}

// first reads the first field of a message, which ends where its value does. Its number is zero unless it is a string or a message.
func (q *query) first(msg span) (_ protowire.Number, value span) {
	// Nearly every field has a tag of one byte, and a length of one more or two.
	if value.from = msg.from + 2; value.from <= msg.to {
		tag, size := q.msg[msg.from], int(q.msg[msg.from+1])
		isShort := size < 0x80
		if !isShort && value.from < msg.to {
			high := int(q.msg[value.from])
			size, isShort, value.from = size&0x7f|high<<7, high < 0x80, value.from+1
		}
		if value.to = value.from + size; tag&0x87 == byte(protowire.BytesType) && tag>>3 != 0 && isShort && value.to <= msg.to {
			return protowire.Number(tag >> 3), value
		}
	}
	return q.firstOfAnyKind(msg)
}

func (q *query) firstOfAnyKind(msg span) (protowire.Number, span) {
	b := q.bytes(msg)
	number, kind, n := protowire.ConsumeTag(b)
	var value []byte
	size := -1
	switch {
	case n < 0 || kind == protowire.StartGroupType: // groups nest without bound, and Envoy has none
	case kind == protowire.BytesType:
		value, size = protowire.ConsumeBytes(b[n:])
	default:
		number, size = 0, protowire.ConsumeFieldValue(number, kind, b[n:])
	}
	if size < 0 {
		q.malformed = true
		return 0, span{msg.to, msg.to}
	}
	end := msg.from + n + size
	return number, span{end - len(value), end}
}
