package known

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

var roots = []proto.Message{new(nodev1.Proposal), new(nodev1.Command), new(nodev1.Feed)}

// variants yields a message like m for each field that can be reached from it, with only that field set. Each enum is set to number.
func variants(m protoreflect.Message, number protoreflect.EnumNumber, yield func(protoreflect.Message)) {
	for i := range m.Descriptor().Fields().Len() {
		f := m.Descriptor().Fields().Get(i)
		set := func(v protoreflect.Value) {
			one := m.New()
			switch {
			case f.IsMap():
				one.Mutable(f).Map().Set(f.MapKey().Default().MapKey(), v)
			case f.IsList():
				one.Mutable(f).List().Append(v)
			default:
				one.Set(f, v)
			}
			yield(one)
		}
		v := m.NewField(f)
		if f.IsMap() {
			v = v.Map().NewValue()
		} else if f.IsList() {
			v = v.List().NewElement()
		}
		if nested, ok := v.Interface().(protoreflect.Message); ok {
			variants(nested, number, func(m protoreflect.Message) { set(protoreflect.ValueOf(m)) })
		} else {
			set(protoreflect.ValueOf(sample(v.Interface(), number)))
		}
	}
}

func sample(zero any, number protoreflect.EnumNumber) any {
	switch zero.(type) {
	case protoreflect.EnumNumber:
		return number
	case bool:
		return true
	case string:
		return "x"
	case []byte:
		return []byte{0xff}
	case uint32:
		return uint32(300)
	case uint64:
		return uint64(300)
	case int64:
		return int64(-1)
	}
	return zero
}

func agree(t *testing.T, m proto.Message) {
	t.Helper()
	data, err := proto.Marshal(m)
	decoded := m.ProtoReflect().New().Interface()
	if err != nil || proto.Unmarshal(data, decoded) != nil {
		t.Fatalf("%v does not survive encoding: %v", m, err)
	}
	if plainly, err := Plainly(data, decoded), Check(decoded); plainly != (err == nil) {
		t.Errorf("%v: Plainly says %v, and Check says %v", m, plainly, err)
	}
}

func TestPlainlyAgreesWithCheckOnEveryField(t *testing.T) {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)
	mistyped := protowire.AppendGroup(protowire.AppendTag(nil, 1, protowire.StartGroupType), 1, nil)
	for _, root := range roots {
		variants(root.ProtoReflect(), 99, func(m protoreflect.Message) { agree(t, m.Interface()) })
		variants(root.ProtoReflect(), 1, func(m protoreflect.Message) {
			agree(t, m.Interface())
			_ = protorange.Range(m, func(path protopath.Values) error { // this visitor never fails
				if nested, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
					nested.SetUnknown(unknown)
					agree(t, m.Interface())
					if nested.Descriptor().Fields().ByNumber(1) != nil {
						nested.SetUnknown(mistyped)
						agree(t, m.Interface())
					}
					nested.SetUnknown(nil)
				}
				return nil
			})
		})
	}
}

func FuzzPlainlyPassesNothingThatCheckRefuses(f *testing.F) {
	for i, root := range roots {
		variants(root.ProtoReflect(), 1, func(m protoreflect.Message) {
			data, _ := proto.Marshal(m.Interface()) // the test above shows that it cannot fail
			f.Add(uint8(i), data)
		})
	}
	f.Fuzz(func(t *testing.T, root uint8, data []byte) {
		m := roots[int(root)%len(roots)].ProtoReflect().New().Interface()
		if proto.Unmarshal(data, m) == nil && Plainly(data, m) && Check(m) != nil {
			t.Errorf("%x passed: %v", data, Check(m))
		}
	})
}
