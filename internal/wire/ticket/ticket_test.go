package ticket

import (
	"maps"
	"reflect"
	"testing"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
)

func sample() *Ticket {
	const at = 1_800_000_000_123
	return &Ticket{
		Settlement: bank.Settlement{ID: NewCounter().Next(), Payee: bank.Payee{Epoch: 1 << 31, Line: 3, Tenure: 9}, At: at, Holds: []bank.Hold{
			{Account: 7, Created: 70, Seconds: 60, Lot: 1_800_000_060_000, Units: 2000},
			{Account: 8, Created: 80, Seconds: 3600, PerSubject: true, Subject: 1<<63 + 5, Units: 500},
			{Account: 9, Created: 90, Seconds: 1, Lot: 1_800_000_000_000, Units: 1},
		}},
		Region: 0xfeedbeef, Tenant: []byte("acme"),
		Terms: []Terms{
			{Meter: []byte{}, FromAnswer: true},
			{Meter: []byte("cents"), FreeOn: policy.FreeOn{5, 429}},
			{Meter: []byte{}, Shadow: true, FreeOn: policy.FreeOn{4}},
		},
		Bills: []Bill{{[]byte{}, 2000}, {[]byte("cents"), 500}, {[]byte("items"), 3}},
	}
}

func TestATicketOpensAsItWasSealed(t *testing.T) {
	key, want, got := NewKey(1), sample(), new(Ticket)
	if !key.Open(key.Seal(nil, want), got) {
		t.Fatal("it does not open")
	}
	if want.plain, got.plain = nil, nil; !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestNoOtherTextOpens(t *testing.T) {
	key := NewKey(1)
	text := key.Seal(nil, sample())
	if NewKey(2).Open(text, new(Ticket)) {
		t.Error("another history's key opens it")
	}
	for i := range text {
		if key.Open(text[:i], new(Ticket)) {
			t.Errorf("its first %d bytes open", i)
		}
		for _, other := range []byte("AB_-=z ") {
			if was := text[i]; other != was {
				if text[i] = other; key.Open(text, new(Ticket)) {
					t.Errorf("it opens with %q at %d", other, i)
				}
				text[i] = was
			}
		}
	}
}

func TestSettlingChangesHoldsAndBills(t *testing.T) {
	for _, c := range []struct {
		status int
		cost   string
		costs  [3]int64
		bills  map[string]int64
	}{
		{0, "", [3]int64{2000, 500, 1}, nil},
		{200, "cents=9,items=9", [3]int64{2000, 500, 1}, map[string]int64{"items": 6}}, // the limit on cents lacks costFromAnswer, and items has none
		{200, "150", [3]int64{150, 500, 1}, map[string]int64{"": -1850}},
		{200, "2001,other=4", [3]int64{2001, 500, 1}, map[string]int64{"": 1, "other": 4}},
		{404, "", [3]int64{2000, 500, 0}, nil}, // only the shadow is free
		{429, "0", [3]int64{0, 0, 0}, map[string]int64{"": -2000, "cents": -500, "items": -3}},
		{503, "70", [3]int64{70, 0, 1}, map[string]int64{"": -1930, "cents": -500, "items": -3}},
	} {
		var given cost.Cost
		if err := given.Parse([]byte(c.cost)); err != nil && c.cost != "" {
			t.Fatal(err)
		}
		ticket, bills := sample(), map[string]int64{}
		ticket.Resolve(c.status, &given, func(meter []byte, units int64) { bills[string(meter)] += units })
		if costs := [3]int64{ticket.Holds[0].Cost, ticket.Holds[1].Cost, ticket.Holds[2].Cost}; costs != c.costs || !maps.Equal(bills, c.bills) {
			t.Errorf("%d %q: the holds cost %v and the bills change by %v; want %v and %v", c.status, c.cost, costs, bills, c.costs, c.bills)
		}
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	key, t, opened, text := NewKey(1), sample(), new(Ticket), []byte(nil)
	t.Holds, t.Terms, t.Bills = t.Holds[:1], t.Terms[:1], t.Bills[:1]
	b.ReportAllocs()
	for b.Loop() {
		text = key.Seal(text[:0], t)
		key.Open(text, opened)
	}
	b.ReportMetric(float64(len(text)), "bytes")
}
