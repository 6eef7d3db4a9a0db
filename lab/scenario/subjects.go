package scenario

import (
	"math"

	"github.com/tollgate/tollgate/lab/record"
)

// Variety is how a named tenant's calls differ in their addresses, users and costs.
type Variety struct {
	Addresses Number `yaml:"addresses"`  // how many they come from; by default, the thousand that the crowd uses
	Users     Number `yaml:"users"`      // how many values their attribute "user" has; one call in twenty lacks it
	Regulars  Number `yaml:"regulars"`   // the share of calls that come from the first 16 of each
	CostUpTo  Number `yaml:"cost_up_to"` // the highest Tollgate-Cost; one call in five has none, and one in 500 an invalid one
}

func (f *flaws) variety(tenant string, v Variety) {
	f.require(0 <= min(v.Addresses, v.Users) && max(v.Addresses, v.Users) <= record.MostMadeUp, "tenant %s: it can have up to %d addresses and users", tenant, record.MostMadeUp)
	f.require(0 <= v.Regulars && v.Regulars <= 1, "tenant %s: regulars is a share of its calls, as in 10%%", tenant)
	f.require(0 <= v.CostUpTo && v.CostUpTo <= math.MaxInt32, "tenant %s: a cost is at most %d", tenant, math.MaxInt32)
}
