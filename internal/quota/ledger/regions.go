package ledger

import (
	"cmp"
	"slices"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// An operator can weigh a region, or retire it. Neither takes a unit from anybody, so neither can overspend. New weights
// are a new roster, and long windows have their own rule (long/regions.go). A retired region's gates stop as any gate does.
// What they do not hand over is lost, as in a crash.

// RegionSettings has the regions that an operator has weighed or retired, in order of name. It is replaced and never edited.
type RegionSettings []*v1.Region

func (s RegionSettings) find(name string) (int, bool) {
	return slices.BinarySearchFunc(s, name, func(r *v1.Region, name string) int { return cmp.Compare(r.Name, name) })
}

// Of returns a region's settings, or the defaults. The caller must not change them.
func (s RegionSettings) Of(name string) *v1.Region {
	if i, found := s.find(name); found {
		return s[i]
	}
	return &v1.Region{Name: name, Weight: 1, State: v1.RegionState_REGION_STATE_ACTIVE}
}

// Retires reports whether a region is being retired, or has been.
func (s RegionSettings) Retires(name string) bool {
	i, found := s.find(name)
	return found && s[i].State != v1.RegionState_REGION_STATE_ACTIVE
}

// RegionSettings returns what SetRegion has been given.
func (l *Ledger) RegionSettings() RegionSettings { return l.settings }

// SetRegion replaces a region's settings. The cluster must be past format 8.
func (l *Ledger) SetRegion(r *v1.Region) {
	i, found := l.settings.find(r.Name)
	if l.settings = slices.Clone(l.settings); found {
		l.settings[i] = r
	} else {
		l.settings = slices.Insert(l.settings, i, r)
	}
	l.dirty[rowKey{kind: settingsRow}] = true
	l.keepersChanged = true // a gate that was left out of the roster may now belong there
	if region := slices.Index(l.regionNames, r.Name); region >= 0 && r.State == v1.RegionState_REGION_STATE_RETIRED {
		l.abandon(region)
	}
}

// abandon stops waiting for a region's gates, so that a window can be called spent without their word.
func (l *Ledger) abandon(region int) {
	var silent []uint64
	for _, m := range l.deal.Latest().departures {
		if m.fate == Silent && long.RegionName(m.name) == l.regionNames[region] {
			silent = append(silent, m.incarnation)
		}
	}
	l.recordDeaths(silent)
	l.long.Abandon(region)
}

// abandonAgain gives up a retired region whose gates came back, and have gone with some spenders still open.
func (l *Ledger) abandonAgain(region int) {
	isRetired := l.settings.Of(l.regionNames[region]).State == v1.RegionState_REGION_STATE_RETIRED
	if isRetired && l.long.IsAwaited(region) && l.long.Silent(region) && !l.deal.BeforeFormat10() {
		l.abandon(region)
	}
}

func (l *Ledger) retires(region int) bool { return l.settings.Retires(l.regionNames[region]) }

// regionWeights returns the weights for a roster. A region that is being retired keeps its own, since its gates take calls until they leave.
func (l *Ledger) regionWeights() account.Weights {
	weights := account.EvenWeights()
	for region, name := range l.regionNames {
		if i, found := l.settings.find(name); found {
			weights[region] = uint8(l.settings[i].Weight)
		}
	}
	return weights
}

// weighLongWindows ends every entry, since any may give a region its index.
func (l *Ledger) weighLongWindows() {
	weights := l.regionWeights()
	for region := range l.regionNames {
		if l.retires(region) {
			weights[region] = 0
			l.abandonAgain(region)
		}
	}
	l.long.Weigh(weights)
}

func weightsRow(w account.Weights) []byte {
	if w == account.EvenWeights() {
		return nil
	}
	return w[:]
}

// WeightsBy returns the weights by which the roster deals a standing: its own or, if it gives none to any region that has gates, the regions'.
func (r *Roster) WeightsBy(s account.Standing) account.Weights {
	for region, weight := range s.Weights {
		if weight > 0 && len(r.Regions[region]) > 0 {
			return s.Weights
		}
	}
	return r.RegionWeights
}
