package load

import (
	"math"
	"math/rand/v2"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
	"github.com/tollgate/tollgate/lab/data"
)

// A lottery draws the crowd's tenants by weight in constant time, by Walker's alias method.
type lottery struct {
	columns []column // by rank
	total   float64  // of the weights
}

// A column is equally likely as any other. It gives its own rank for keep in 2³² draws, and otherwise its alias.
type column struct{ keep, alias uint32 }

func newLottery(weights []float64) *lottery {
	l := &lottery{columns: make([]column, len(weights))}
	heaviest := 0
	for rank, w := range weights {
		if l.total += w; w > weights[heaviest] {
			heaviest = rank
		}
	}
	var short, tall []int
	heights := make([]float64, len(weights))
	for rank, w := range weights {
		l.columns[rank] = column{alias: uint32(heaviest)} // for one of no weight that rounding leaves over
		if heights[rank] = w * float64(len(weights)) / l.total; heights[rank] < 1 {
			short = append(short, rank)
		} else {
			tall = append(tall, rank)
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		low, high := short[0], tall[0]
		l.columns[low], short = column{uint32(heights[low] * math.MaxUint32), uint32(high)}, short[1:]
		if heights[high] -= 1 - heights[low]; heights[high] < 1 {
			short, tall = append(short, high), tall[1:]
		}
	}
	for _, full := range append(short, tall...) {
		if weights[full] > 0 {
			l.columns[full].alias = uint32(full)
		}
	}
	return l
}

// regionLottery weighs each tenant by its part of what a region is offered. Tenants must not move.
func regionLottery(d *data.Set, region int) *lottery {
	weights := make([]float64, d.Ranks())
	for rank := range weights {
		weights[rank] = d.Share(rank) * d.Crowd.Chance(rank, 0, region)
	}
	return newLottery(weights)
}

// tickets are one source's draws from a lottery. They are drawn some at a time, so that their cache misses overlap.
type tickets struct {
	*lottery
	ranks [32]uint32
	left  int
}

func (t *tickets) draw(r *rand.Rand) (rank int) {
	if t.left == 0 {
		var coins [len(t.ranks)]uint32
		for i := range t.ranks {
			bits := r.Uint64()
			t.ranks[i], coins[i] = uint32(bits>>32*uint64(len(t.columns))>>32), uint32(bits)
			prefetch.Line(&t.columns[t.ranks[i]])
		}
		for i, rank := range t.ranks {
			if c := t.columns[rank]; coins[i] >= c.keep {
				t.ranks[i] = c.alias
			}
		}
		t.left = len(t.ranks)
	}
	t.left--
	return int(t.ranks[t.left])
}
