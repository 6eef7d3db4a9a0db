package known

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Plainly reports whether data, from which m has been decoded, is sure to pass Check. It reads only the tags
// and the enums, with no reflection. It says no to anything unusual, such as a retired field, and Check must then decide.
func Plainly(data []byte, m proto.Message) bool {
	descriptor := m.ProtoReflect().Descriptor()
	s, ok := shapes.Load(descriptor)
	if !ok {
		s, _ = shapes.LoadOrStore(descriptor, shapeOf(descriptor, map[protoreflect.FullName]*shape{}))
	}
	return s.(*shape).fits(data)
}

var shapes sync.Map // of a message's descriptor to its *shape

// A shape is the fields of one type of message, by number.
type shape struct{ fields []*field }

type field struct {
	wire    protowire.Type // as Go encodes it
	message *shape
	enum    protoreflect.EnumValueDescriptors
}

func shapeOf(m protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[m.FullName()]; s != nil {
		return s
	}
	s := new(shape)
	begun[m.FullName()] = s
	for i := range m.Fields().Len() {
		d := m.Fields().Get(i)
		f := &field{wire: wireType(d)}
		if d.Message() != nil {
			f.message = shapeOf(d.Message(), begun)
		} else if d.Enum() != nil {
			f.enum = d.Enum().Values()
		}
		s.fields = append(s.fields, make([]*field, max(int(d.Number())+1-len(s.fields), 0))...)
		s.fields[d.Number()] = f
	}
	return s
}

func wireType(f protoreflect.FieldDescriptor) protowire.Type {
	if f.IsPacked() {
		return protowire.BytesType
	}
	switch f.Kind() {
	case protoreflect.MessageKind, protoreflect.StringKind, protoreflect.BytesKind:
		return protowire.BytesType
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.Fixed32Type
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.Fixed64Type
	default:
		return protowire.VarintType
	}
}

// fits recurses no deeper than decoding did.
func (s *shape) fits(data []byte) bool {
	for len(data) > 0 {
		number, wire, n := protowire.ConsumeTag(data)
		if n < 0 || int(number) >= len(s.fields) {
			return false
		}
		f := s.fields[number]
		if f == nil || f.wire != wire {
			return false
		}
		size := protowire.ConsumeFieldValue(number, wire, data[n:])
		if size < 0 || !f.fits(data[n:][:size]) {
			return false
		}
		data = data[n+size:]
	}
	return true
}

func (f *field) fits(value []byte) bool {
	if f.wire == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if f.message != nil {
		return f.message.fits(value)
	}
	for f.enum != nil && len(value) > 0 {
		number, n := protowire.ConsumeVarint(value)
		if n < 0 || f.enum.ByNumber(protoreflect.EnumNumber(number)) == nil {
			return false
		}
		value = value[n:]
	}
	return true
}
