package account

import (
	"testing"
	"time"
)

func TestMonthsFollowTheCalendar(t *testing.T) {
	for number := range uint32(136 * 12) {
		first := time.Date(1970, time.Month(number+1), 1, 0, 0, 0, 0, time.UTC)
		want := Window{Time(first.UnixMilli()), Time(first.AddDate(0, 1, 0).UnixMilli())}
		for _, at := range []Time{want.Start, (want.Start + want.End) / 2, want.End - 1} {
			if Month.Number(at) != number || Month.At(at) != want {
				t.Fatalf("%v is in month %d, %v; want %d, %v", time.UnixMilli(int64(at)).UTC(), Month.Number(at), Month.At(at), number, want)
			}
		}
		if w, ok := Month.Ending(want.End); !ok || w != want || want.End.Sub(want.Start) > Month.Duration() {
			t.Fatalf("the month that ends at %d is %v, %v", want.End, w, ok)
		}
		if _, ok := Month.Ending(want.End - 1000); ok {
			t.Fatalf("a month ends at %d", want.End-1000)
		}
	}
}
