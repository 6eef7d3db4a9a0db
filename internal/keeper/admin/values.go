package admin

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// countingCodec is a codec that refuses a request of more than maxValues before it decodes it. Counting
// takes one pass and no memory.
type countingCodec struct{ connect.Codec }

func (c countingCodec) Unmarshal(body []byte, m any) error {
	var values int
	if c.Name() == "proto" {
		values = protoValues(body, m.(proto.Message).ProtoReflect().Descriptor())
	} else {
		values = jsonValues(body)
	}
	if values > maxValues {
		return fmt.Errorf("too large: the request holds %d values, and may hold %d; send the changes in parts", values, maxValues)
	}
	return c.Codec.Unmarshal(body, m)
}

// jsonValues counts the marks that a value follows, outside strings.
func jsonValues(body []byte) (n int) {
	inString := false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case inString && c == '\\':
			i++
		case c == '"':
			inString = !inString
		case !inString && (c == ',' || c == '{' || c == '['):
			n++
		}
	}
	return n
}

// protoValues counts fields, at every depth. No request's message holds one of its own type, so the
// depth is small. It stops at anything malformed, as decoding will.
func protoValues(body []byte, message protoreflect.MessageDescriptor) (n int) {
	for len(body) > 0 {
		number, kind, size := protowire.ConsumeField(body)
		if size < 0 {
			break
		}
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(body)
			inner, _ := protowire.ConsumeBytes(body[tagSize:])
			n += protoValues(inner, field.Message())
		}
		n++
		body = body[size:]
	}
	return n
}
