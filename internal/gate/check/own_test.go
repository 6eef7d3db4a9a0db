package check

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/tollgate/tollgate/internal/policy"
)

// views returns every slice of bytes in a value, so that a field which is added to a call is not forgotten.
func views(v reflect.Value) (all []*[]byte) {
	switch {
	case v.Type() == reflect.TypeFor[[]byte]():
		return []*[]byte{v.Addr().Interface().(*[]byte)}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			all = append(all, views(v.Field(i))...)
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			all = append(all, views(v.Index(i))...)
		}
	}
	return all
}

func TestAWaitingCallOwnsEveryByte(t *testing.T) {
	c := &Call{Call: policy.Call{Attrs: make([]policy.Attr, 2), Claims: policy.Claims{Attrs: make([]policy.Attr, 2)}}}
	var read [][]byte
	for i, view := range views(reflect.ValueOf(c).Elem()) {
		*view = fmt.Append(nil, "field ", i)
		read = append(read, *view)
	}
	new(Answer).own(c)
	for i, view := range views(reflect.ValueOf(c).Elem()) {
		if clear(read[i]); !bytes.Equal(*view, fmt.Append(nil, "field ", i)) {
			t.Errorf("field %d is now %q", i, *view)
		}
	}
}
