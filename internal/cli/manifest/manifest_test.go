package manifest

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
)

// Limits are compared by their descriptions, so a field that those left out would never be applied.
func TestEveryFieldOfALimitMakesADifference(t *testing.T) {
	values := map[protoreflect.Kind]any{protoreflect.StringKind: "x", protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(7), protoreflect.Uint64Kind: uint64(7)}
	limit := new(tollgatev1.Limit)
	var changeEach func(m protoreflect.Message)
	changeEach = func(m protoreflect.Message) {
		fields := m.Descriptor().Fields()
		for i := range fields.Len() {
			field, before := fields.Get(i), proto.CloneOf(limit)
			value := protoreflect.ValueOf(values[field.Kind()])
			switch {
			case field.Message() != nil && field.IsList():
				value = m.Mutable(field).List().AppendMutable()
			case field.Message() != nil:
				value = m.Mutable(field)
			case field.IsList():
				m.Mutable(field).List().Append(value)
			default:
				m.Set(field, value)
			}
			if len(Diff(State{Limits: []*tollgatev1.Limit{before}}, State{Limits: []*tollgatev1.Limit{limit}})) == 0 {
				t.Errorf("a change of %s goes unnoticed", field.FullName())
			}
			if field.Message() != nil {
				changeEach(value.Message())
			}
			m.Clear(field)
		}
	}
	changeEach(limit.ProtoReflect())
}

func FuzzFile(f *testing.F) {
	f.Add("tenant: acme\nrules: {a: 'permit (principal, action, resource);'}\nlimits: {api: {limit: 1, window: 1h30m, cost: 2}}")
	f.Fuzz(func(t *testing.T, source string) {
		var f file
		if config.Decode([]byte(source), &f) != nil {
			return
		}
		if s, err := f.state(); err == nil && len(Diff(s, s)) > 0 {
			t.Errorf("%+v differs from itself", s)
		}
	})
}
