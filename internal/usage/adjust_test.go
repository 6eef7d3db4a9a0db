package usage

import (
	"maps"
	"testing"
	"time"
)

func TestASettlementCountsInItsOwnHourAndSurvivesARow(t *testing.T) {
	m, got := new(Meter), map[Hour]Counts{}
	m.Adjust([]byte("acme"), nil, 40, int64(5*time.Hour))
	m.Adjust([]byte("acme"), nil, -15, int64(5*time.Hour))
	m.Adjust([]byte("acme"), nil, -7, int64(6*time.Hour))
	for range 3 {
		m.Drain(int64(6*time.Hour), func(hour Hour, tenant string, tally *Tally) {
			if err := ReadRows(AppendRow(nil, tenant, tally.Counts()), func(_ []byte, c Counts) {
				c.Add(got[hour])
				got[hour] = c
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
	if want := (map[Hour]Counts{5: {Extra: 40, Refunded: 15}, 6: {Refunded: 7}}); !maps.Equal(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
	if early, late := got[5], got[6]; early.Units() != 25 || early.Credit() != 0 || late.Units() != 0 || late.Credit() != 7 {
		t.Errorf("the hours have %d and %d units, and credits of %d and %d", early.Units(), late.Units(), early.Credit(), late.Credit())
	}
}
