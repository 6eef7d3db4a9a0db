package cost

import (
	"strings"
	"testing"
)

func TestACostIsReadAsItIsWritten(t *testing.T) {
	for text, want := range map[string]string{
		"7": "7", "0": "0", "007": "7", "2147483647": "2147483647",
		"tokens=1200,cents=50000":   "tokens=1200, cents=50000",
		" tokens=0 ,\t3, a.B-c_1=2": "3, tokens=0, a.B-c_1=2",
	} {
		var c Cost
		if err := c.Parse([]byte(text)); err != nil || string(c.Append(nil)) != want {
			t.Errorf("%q is read as %q, with the error %v; want %q", text, c.Append(nil), err, want)
		}
	}
}

func TestAMalformedCostLeavesNothing(t *testing.T) {
	for _, text := range []string{
		"", ",", "1,", "-1", "+1", "1.5", "1e3", "1_0", "2147483648", "1, 2", "a=1, a=2", "=1", "a=", "a", "a = 1", "a=1;b=2", "a b=1", "é=1", "a=b=1",
		"a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1", strings.Repeat("n", MaxName+1) + "=1",
	} {
		var c Cost
		if err := c.Parse([]byte(text)); err != ErrMalformed || !c.IsEmpty() {
			t.Errorf("%q is read as %+v, with the error %v", text, c, err)
		}
	}
}

func TestReadingACostAllocatesNothing(t *testing.T) {
	var c Cost
	text := []byte("3, tokens=1200, cents=50000")
	if n := testing.AllocsPerRun(10, func() { _ = c.Parse(text) }); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
}
