package usage

import (
	"math"
	"slices"
	"testing"
)

func TestRowsWithoutCostsAreAsInFormat8AndCountAUnitACall(t *testing.T) {
	const old = "\x04acme\x03\x02\x01"
	plain, dear := Counts{Allowed: 3, Denied: 2, Limited: 1}, Counts{Allowed: 2, Extra: math.MaxUint64 - 1}
	if got := AppendRow(nil, "acme", plain); string(got) != old {
		t.Errorf("the row is %q", got)
	}
	var got []Counts
	rows := append(AppendRow([]byte(old), "dear", dear), old...)
	if err := ReadRows(rows, func(_ []byte, c Counts) { got = append(got, c) }); err != nil || !slices.Equal(got, []Counts{plain, dear, plain}) {
		t.Errorf("read %v: %v", got, err)
	}
	if dear.Add(dear); plain.Units() != 3 || dear.Units() != math.MaxUint64 {
		t.Errorf("the units are %d and %d", plain.Units(), dear.Units())
	}
	for size := len(old) + 1; size < len(rows)-len(old); size++ {
		if ReadRows(rows[:size], func([]byte, Counts) {}) == nil {
			t.Errorf("%q was taken for whole rows", rows[:size])
		}
	}
}
