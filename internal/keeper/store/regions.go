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
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// A region goes through these states in order. Only an operator who reuses its name takes it from the last to the first.
const (
	RegionActive   = tollgatev1.RegionState_REGION_STATE_ACTIVE
	RegionRetiring = tollgatev1.RegionState_REGION_STATE_RETIRING
	RegionRetired  = tollgatev1.RegionState_REGION_STATE_RETIRED
)

// maxRegionNames bounds the names that can be given a weight, with all that have ever been retired.
const maxRegionNames = 1000

func (t *txn) putRegion(author *nodev1.Author, put *tollgatev1.PutRegionRequest) Result {
	settings := t.ledger.RegionSettings()
	old := settings.Of(put.Name)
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
	case len(settings) >= maxRegionNames && !slices.Contains(settings, old):
		return refuse(Precondition, "%d regions have been named, which is the most: use one of those names", maxRegionNames)
	case t.ledger.Long().RecentWeighings() >= long.MaxWeighings && !proto.Equal(old, next):
		return refuse(Precondition, "weights have changed %d times in a month, which is the most: try again in some days", long.MaxWeighings)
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
	next := proto.CloneOf(t.ledger.RegionSettings().Of(step.Name))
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
	if retires := r.State != RegionActive; retires != t.ledger.RegionSettings().Retires(r.Name) && t.head.HasHomes {
		t.noteHomesDue(dueEverybody, "")
	}
	t.head.RetiredRegions = slices.DeleteFunc(t.head.RetiredRegions, func(name string) bool { return name == r.Name })
	if r.State == RegionRetired {
		t.head.RetiredRegions = append(t.head.RetiredRegions, r.Name)
	}
	if t.ledger.SetRegion(r); release.Banks {
		t.putBookRegion(r)
	}
}
