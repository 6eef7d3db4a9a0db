package store

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A region goes through these states in order. Only an operator who reuses its name takes it from the last to the first.
const (
	RegionActive   = tollgatev1.RegionState_REGION_STATE_ACTIVE
	RegionRetiring = tollgatev1.RegionState_REGION_STATE_RETIRING
	RegionRetired  = tollgatev1.RegionState_REGION_STATE_RETIRED
)

// maxRegionNames bounds the names that can be given a weight, with all that have ever been retired.
const maxRegionNames = 1000

// Regions has those that an operator has weighed or retired, in order of name. It is replaced and never edited.
type Regions []*tollgatev1.Region

// Regions returns them as of the last Apply.
func (s *Store) Regions() Regions { return *s.regions.Load() }

func (all Regions) find(name string) (int, bool) {
	return slices.BinarySearchFunc(all, name, func(r *tollgatev1.Region, name string) int { return strings.Compare(r.Name, name) })
}

// Of returns a region's settings, or the defaults. The caller must not change them.
func (all Regions) Of(name string) *tollgatev1.Region {
	if i, found := all.find(name); found {
		return all[i]
	}
	return &tollgatev1.Region{Name: name, Weight: 1, State: RegionActive}
}

// Retires reports whether a region is being retired, or has been.
func (all Regions) Retires(name string) bool {
	i, found := all.find(name)
	return found && all[i].State != RegionActive
}

func (all Regions) with(r *tollgatev1.Region) Regions {
	i, found := all.find(r.Name)
	if found {
		return slices.Concat(all[:i], Regions{r}, all[i+1:])
	}
	return slices.Concat(all[:i], Regions{r}, all[i:])
}

func (v *View) loadRegions() (all Regions) {
	for _, value := range v.under(regionRows.row()) {
		r := new(tollgatev1.Region)
		v.decode(value, r)
		all = append(all, r)
	}
	return all
}

func (t *txn) putRegion(author *nodev1.Author, put *tollgatev1.PutRegionRequest) Result {
	old := t.regions.Of(put.Name)
	next := &tollgatev1.Region{Name: put.Name, Weight: old.Weight, State: RegionActive}
	if put.Weight != nil {
		next.Weight = *put.Weight
	}
	switch {
	case put.IfUnchangedSince != nil && t.receipt(regionReceipt, put.Name).GetVersion() > *put.IfUnchangedSince:
		return refuse(Precondition, "%s has been put since version %d: look at it, and try again", put.Name, *put.IfUnchangedSince)
	case old.State == RegionRetiring:
		return refuse(Precondition, "%s is being retired: run `tollgate region retire %[1]s` to finish that", put.Name)
	case old.State == RegionRetired && !put.ReuseName:
		return refuse(Precondition, "%s is retired: to start a new region under its name, add --reuse-name", put.Name)
	case len(t.regions) >= maxRegionNames && !slices.Contains(t.regions, old):
		return refuse(Precondition, "%d regions have been named, which is the most: use one of those names", maxRegionNames)
	}
	t.setRegion(next)
	t.saveReceipt(regionReceipt, put.Name, &nodev1.Receipt{Version: t.entry.Index})
	what := fmt.Sprintf("put region %s with weight %d", next.Name, next.Weight)
	if old.State == RegionRetired {
		what += ", under the name of a retired one"
	}
	return t.addToAudit(author, "", what)
}

// retireRegion takes a region one state further. Any other step changes nothing, so a command may come twice, or late.
func (t *txn) retireRegion(author *nodev1.Author, step *tollgatev1.Region) Result {
	next := proto.CloneOf(t.regions.Of(step.Name))
	var what string
	switch {
	case next.State == RegionActive && step.State == RegionRetiring:
		next.RetiredAt, what = timestamppb.New(time.UnixMilli(t.entry.Time)), "begin to retire region "+step.Name
	case next.State == RegionRetiring && step.State == RegionRetired:
		if next.MissingUsage, what = step.MissingUsage, "retire region "+step.Name; len(step.MissingUsage) > 0 {
			what += ", without " + strings.Join(step.MissingUsage, ", ")
		}
		t.giveUpRegion(step)
	default:
		return Result{Version: t.head.Version}
	}
	next.State = step.State
	t.setRegion(next)
	return t.addToAudit(author, "", what)
}

func (t *txn) setRegion(r *tollgatev1.Region) {
	if retires := r.State != RegionActive; retires != t.regions.Retires(r.Name) && t.head.HasHomes {
		t.noteHomesDue(dueEverybody, "")
	}
	t.head.RetiredRegions = slices.DeleteFunc(t.head.RetiredRegions, func(name string) bool { return name == r.Name })
	if r.State == RegionRetired {
		t.head.RetiredRegions = append(t.head.RetiredRegions, r.Name)
	}
	t.regions = t.regions.with(r)
	t.put(regionRows.row([]byte(r.Name)), r)
	t.book.SetWeight(r.Name, uint8(r.Weight))
	if t.book.SetRetiring(r.Name, r.State != RegionActive); r.State == RegionRetired {
		t.book.EndLine(r.Name)
	}
}
