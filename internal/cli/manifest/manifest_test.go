package manifest

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
)

// Limits are compared by their descriptions, so a field that those left out would never be applied.
func TestEveryFieldOfALimitMakesADifference(t *testing.T) {
	fields := new(tollgatev1.Limit).ProtoReflect().Descriptor().Fields()
	values := map[protoreflect.Kind]any{protoreflect.StringKind: "x", protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(7), protoreflect.Uint64Kind: uint64(7)}
	for i := range fields.Len() {
		field, changed := fields.Get(i), new(tollgatev1.Limit)
		if value := protoreflect.ValueOf(values[field.Kind()]); field.IsList() {
			changed.ProtoReflect().Mutable(field).List().Append(value)
		} else {
			changed.ProtoReflect().Set(field, value)
		}
		if len(Diff(State{Limits: []*tollgatev1.Limit{{}}}, State{Limits: []*tollgatev1.Limit{changed}})) == 0 {
			t.Errorf("a change of %s goes unnoticed", field.Name())
		}
	}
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
