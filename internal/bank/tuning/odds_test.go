package tuning

import (
	"math"
	"testing"
)

func TestTheQuickFunctionsAreNearTheirOriginals(t *testing.T) {
	for x := -12.0; x <= 12; x += 0.0007 {
		if got, want := exp(x), math.Exp(x); math.Abs(got/want-1) > 1e-5 {
			t.Fatalf("exp(%v) is %v, and not %v", x, got, want)
		}
		if got, want := tail(x), math.Erfc(x)/2; math.Abs(got-want) > 1e-4 {
			t.Fatalf("tail(%v) is %v, and not %v", x, got, want)
		}
	}
}
