package envoy

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// A query is a CheckRequest, read where it lies and in one pass. Decoded whole, two bytes of it could take a
// hundred, and a port that reckoned with that would have to refuse honest calls with long headers.
type query struct {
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

// read fills in the query, and visits the call's headers.
func (q *query) read(msg []byte, visit func(name, value []byte)) {
	var http []byte
	for rest := q.last(msg, checkAttributes); len(rest) > 0; {
		switch number, value := q.next(&rest); number {
		case attributesSource:
			q.peer = q.last(q.last(q.last(value, peerAddress), addressSocket), socketIP)
		case attributesRequest:
			http = q.last(value, requestHTTP)
		}
	}
	for len(http) > 0 {
		switch number, value := q.next(&http); number {
		case httpMethod:
			q.method = value
		case httpPath:
			q.uri = value
		case httpHost:
			q.host = value
		case httpHeaders:
			visit(q.header(value, headerValue))
		case httpHeaderMap:
			for len(value) > 0 {
				if number, entry := q.next(&value); number == mapHeaders {
					visit(q.header(entry, headerRawValue))
				}
			}
		}
	}
}

func (q *query) header(entry []byte, valueField protowire.Number) (name, value []byte) {
	for len(entry) > 0 {
		switch number, b := q.next(&entry); number {
		case headerKey:
			name = b
		case valueField:
			value = b
		}
	}
	return name, value
}

func (q *query) last(msg []byte, field protowire.Number) (last []byte) {
	for len(msg) > 0 {
		if number, value := q.next(&msg); number == field {
			last = value
		}
	}
	return last
}

// next takes the first field off a message. Its number is zero unless it is a string or a message.
func (q *query) next(rest *[]byte) (protowire.Number, []byte) {
	msg := *rest
	// Nearly every field has a tag of one byte and a length of one more.
	if len(msg) > 1 && msg[0]&0x87 == byte(protowire.BytesType) && msg[0]>>3 != 0 {
		if end := int(msg[1]) + 2; msg[1] < 0x80 && end <= len(msg) {
			*rest = msg[end:]
			return protowire.Number(msg[0] >> 3), msg[2:end]
		}
	}
	number, kind, n := protowire.ConsumeTag(msg)
	var value []byte
	size := -1
	switch {
	case n < 0 || kind == protowire.StartGroupType: // groups nest without bound, and Envoy has none
	case kind == protowire.BytesType:
		value, size = protowire.ConsumeBytes(msg[n:])
	default:
		number, size = 0, protowire.ConsumeFieldValue(number, kind, msg[n:])
	}
	if size < 0 {
		*rest, q.malformed = nil, true
		return 0, nil
	}
	*rest = msg[n+size:]
	return number, value
}
