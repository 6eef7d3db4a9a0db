package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALotteryDrawsByWeight(t *testing.T) {
	const draws = 1_000_000
	weights := []float64{0, 5, 0.01, 1, 0, 1, 0.3, 2.69}
	from, r, got := tickets{lottery: newLottery(weights)}, rand.New(rand.NewPCG(1, 2)), make([]float64, len(weights))
	for range draws {
		got[from.draw(r)]++
	}
	for rank, n := range got {
		if want := draws * weights[rank] / 10; math.Abs(n-want) > 5*math.Sqrt(want) {
			t.Errorf("rank %d was drawn %v times, want about %.0f", rank, n, want)
		}
	}
}

func TestAnAgendaGivesEachArrivalWhenItIsDue(t *testing.T) {
	r, g, now := rand.New(rand.NewPCG(1, 2)), new(agenda), int64(1_800_000_000e9)
	var waiting []int64
	for step := range 5000 {
		for range r.IntN(3) {
			at := now - 1e6 + r.Int64N([]int64{3e6, 1e9}[r.IntN(2)]) // some are overdue, and some many turns ahead
			waiting = append(waiting, at)
			g.add(arrival{at: at})
		}
		if now += r.Int64N(2e6); step%1000 == 999 {
			now += 3e8
		}
		var got []int64
		for _, a := range g.take(nil, now) {
			got = append(got, a.at)
		}
		slices.Sort(got)
		slices.Sort(waiting)
		due, _ := slices.BinarySearch(waiting, now+1)
		if !slices.Equal(got, waiting[:due]) {
			t.Fatalf("at step %d it gave %v, want %v", step, got, waiting[:due])
		}
		waiting = waiting[due:]
		if got, want := g.next(now+5e6), slices.Min(append(slices.Clone(waiting), now+5e6)); got != want {
			t.Fatalf("at step %d the next is due in %d ns, want %d", step, got-now, want-now)
		}
	}
}
