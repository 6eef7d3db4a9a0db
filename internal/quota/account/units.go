package account

// MaxUnits is above any limit. Numbers from gates are cut down to it, so that no sum of them overflows.
const MaxUnits = 1 << 50

// Bounded cuts a number from another node down to one that is safe to add up.
func Bounded(units int64) int64 { return min(max(units, 0), MaxUnits) }

// Apportion divides units among some regions. It uses Jefferson's method of apportionment. Unlike rounding,
// that never takes a unit from a region when the total grows.
func (a *Account) Apportion(units, grain int64, live []int, weights Weights) (shares [MaxRegions]int64) {
	if len(live) == 0 {
		return shares
	}
	sum := int64(0)
	for _, region := range live {
		sum += int64(weights[region])
	}
	if sum == 0 {
		for _, region := range live {
			weights[region] = 1
		}
		sum = int64(len(live))
	}
	grains, left := units/grain, units
	var whole [MaxRegions]int64
	for _, region := range live {
		whole[region] = grains * int64(weights[region]) / sum
		shares[region] = whole[region] * grain
		left -= shares[region]
	}
	// Ties go to a region that depends on the account, so that tiny limits do not all favour one.
	first := int(a.ID % uint32(len(live)))
	for ; left > 0; left -= grain {
		best := live[first]
		for i := range live {
			region := live[(first+i)%len(live)]
			if int64(weights[region])*(whole[best]+1) > int64(weights[best])*(whole[region]+1) {
				best = region
			}
		}
		whole[best]++
		shares[best] += min(left, grain)
	}
	return shares
}
