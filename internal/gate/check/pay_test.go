package check

import (
	"testing"

	"github.com/tollgate/tollgate/internal/bank"
)

func TestARefusalShowsWhatACheaperCallCouldHave(t *testing.T) {
	for left, want := range map[int64]uint64{0: 0, 8000: 8000, 9500: 0} {
		if got := remainingOf(&bank.Item{Cost: 9000, Refused: true, Remaining: left}); got != want {
			t.Errorf("a call of 9,000 that was refused with %d left in all regions is told of %d; want %d", left, got, want)
		}
	}
}
