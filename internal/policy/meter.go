package policy

import (
	"fmt"

	"github.com/tollgate/tollgate/api/cost"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// TakesCallsCost reports whether a limit charges what a call says that it costs. A meter implies that, unless the answer is to say it.
func TakesCallsCost(l *tollgatev1.Limit) bool {
	return l.GetCostFromCall() || l.GetMeter() != "" && !l.GetCostFromAnswer()
}

// Meter returns the name of the limit's meter, which is empty if it has none. It lies after Name, and is good for as long.
func (l *Limit) Meter() []byte { return l.Name[len(l.Name):cap(l.Name)] }

// costOn returns what the call has said that it spends of a meter, or zero. An empty name stands for the bare number.
func (v *Verdict) costOn(meter string) int64 {
	if meter == "" {
		return int64(v.Cost)
	}
	for _, item := range v.Meters {
		if string(item.Name) == meter {
			return item.Units
		}
	}
	return 0
}

func validMeter(l *tollgatev1.Limit) error {
	if l.GetMeter() != "" && !cost.IsName(l.Meter) {
		return fmt.Errorf("meter: %.40q is not 1 to %d letters, digits, dots, dashes and underscores", l.Meter, cost.MaxName)
	}
	return nil
}
