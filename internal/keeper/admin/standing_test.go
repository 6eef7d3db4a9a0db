package admin

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

func TestOnlyWhatHasDiedOrIsSilentIsGrantedAgain(t *testing.T) {
	// Each region was dealt 50. Region a has spent 10, of which its bank knows 8, and has 5 in its gate's purse.
	gateOf := func(line uint32, edit func(*nodev1.BankSurvey, *nodev1.Balance)) []nodeAnswer {
		b := &nodev1.Balance{Pool: &nodev1.Pool{Left: 50, Held: 50}}
		if line == 1 {
			b = &nodev1.Balance{InPurse: 5, Unreported: 2, Pool: &nodev1.Pool{Left: 35, Spent: 8, Held: 50, Sold: 7}}
		}
		s := &nodev1.BankSurvey{Node: 1, Holders: []uint64{1}, BankLine: line, PurseLine: line, Balances: []*nodev1.Balance{b}}
		if edit != nil {
			edit(s, b)
		}
		return []nodeAnswer{{s, true}}
	}
	soldMore := func(lostAt int64, holders ...uint64) []nodeAnswer {
		return gateOf(1, func(s *nodev1.BankSurvey, b *nodev1.Balance) {
			s.LostAt, s.Holders, b.Pool.Left, b.Pool.Sold = lostAt, append(s.Holders, holders...), 32, 10
		})
	}
	given := func(units int64) []nodeAnswer {
		return gateOf(1, func(_ *nodev1.BankSurvey, b *nodev1.Balance) { b.Pool.Held, b.Pool.Left = 50+units, float64(35+units) })
	}
	type figures struct{ spent, forfeited, unreachable, granted int64 }
	for name, c := range map[string]struct {
		a, b     []nodeAnswer
		inTheLog book.Holding // of region b
		lost     int64        // that has been granted
		want     figures
	}{
		"all is well":                     {a: gateOf(1, nil), b: gateOf(2, nil), want: figures{spent: 10}},
		"a gift is on its way":            {a: given(-9), b: gateOf(2, nil), want: figures{spent: 10}},
		"a top-up is on its way":          {a: soldMore(0), b: gateOf(2, nil), want: figures{spent: 10}},
		"a gate has died":                 {a: soldMore(5000), b: gateOf(2, nil), want: figures{10, 3, 0, 3}},
		"a gate may yet return":           {a: soldMore(5000, 9), b: gateOf(2, nil), want: figures{spent: 10}},
		"a region is silent":              {a: gateOf(1, nil), inTheLog: book.Holding{Report: book.Report{Spent: 4}}, want: figures{14, 0, 46, 46}},
		"it has been granted again":       {a: gateOf(1, nil), inTheLog: book.Holding{Replaced: 50}, want: figures{10, 50, 0, 50}},
		"its gate had died earlier":       {a: gateOf(1, nil), inTheLog: book.Holding{Ended: true}, lost: 4, want: figures{10, 50, 0, 50}},
		"a line gave, and then was ended": {a: given(20), inTheLog: book.Holding{Ended: true}, want: figures{10, 30, 0, 30}},
	} {
		h := c.inTheLog
		h.Line, h.Region, h.Base = 2, "b", 50
		s := &book.Statement{
			Account: book.Account{Period: book.Month}, Window: book.Window{Start: 1000, End: 9000}, Limit: 100, Raise: h.Replaced + c.lost, Reserve: h.Replaced + c.lost,
			Reopening: book.Reopening{Lost: c.lost}, IsDealt: true, Holdings: []book.Holding{{Line: 1, Region: "a", Base: 50}, h},
		}
		st := newStanding(s, map[string][]nodeAnswer{"a": c.a, "b": c.b}, 0)
		g := st.grant(1)
		got := figures{st.Spent, st.Forfeited, st.Unreachable, max(g.Lost, c.lost)}
		for _, m := range g.Lines {
			got.granted += m.Replaced
		}
		if got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
