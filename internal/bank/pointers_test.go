package bank

import (
	"reflect"
	"testing"
)

// The collector would read every page of a table whose items hold any.
func TestTheTablesOfEveryAccountHoldNoPointers(t *testing.T) {
	var check func(path string, of reflect.Type)
	check = func(path string, of reflect.Type) {
		switch kind := of.Kind(); {
		case kind == reflect.Struct:
			for i := range of.NumField() {
				check(path+"."+of.Field(i).Name, of.Field(i).Type)
			}
		case kind == reflect.Array:
			check(path, of.Elem())
		case kind > reflect.Array:
			t.Errorf("%s is a %v", path, kind)
		}
	}
	for _, item := range []any{row{}, cell{}, aside{}, refusals{}, news{}} {
		check(reflect.TypeOf(item).Name(), reflect.TypeOf(item))
	}
}
