package descriptor

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// Bounds on a domain, and on each of its limits.
const (
	MaxLimits   = 10_000
	MaxEntries  = 32
	MaxText     = 1024 // a key, a value or a name
	MaxReplaces = 64
)

// Validate judges a limit's descriptor, units, window and per.
func Validate(l *tollgatev1.Limit) error {
	d := l.Envoy
	isBadName := func(name string) bool { return name == "" || name == d.Name || len(name) > MaxText }
	switch {
	case !slices.Contains([]string{Counted, Unlimited, Exempt, Override}, d.Kind):
		return fmt.Errorf("envoy.kind: %.40q is not unlimited, exempt, override or empty", d.Kind)
	case d.Kind == Override && !proto.Equal(d, &tollgatev1.EnvoyDescriptor{Kind: Override}):
		return errors.New("envoy: an override is for any descriptor, so leave out all but the kind")
	case d.Kind != Override && (len(d.Entries) == 0 || len(d.Entries) > MaxEntries):
		return fmt.Errorf("envoy.entries: there are %d, and must be from 1 to %d", len(d.Entries), MaxEntries)
	case len(d.Name) > MaxText:
		return fmt.Errorf("envoy.name: write at most %d bytes", MaxText)
	case len(d.Replaces) > MaxReplaces || slices.ContainsFunc(d.Replaces, isBadName):
		return fmt.Errorf("envoy.replaces: write at most %d names of other limits, each of 1 to %d bytes", MaxReplaces, MaxText)
	case l.Limit > math.MaxUint32:
		return fmt.Errorf("limit: must be at most %d, which is what Envoy's protocol can carry", uint32(math.MaxUint32))
	case d.Kind != Counted && l.Limit != 0:
		return fmt.Errorf("limit: one of the kind %s has no number of its own, so write 0", d.Kind)
	case UnitOf(l) == NoUnit:
		return errors.New("windowSeconds: Envoy's protocol has windows of a second, a minute, an hour, a day, 7 days and 30 days, or else set calendarMonth")
	case CountsApart(d) && (l.Per != Per || l.Scope != "region"):
		return errors.New(`per: each descriptor that it fits has a count of its own, in each region, so write the per "descriptor" and the scope "region"`)
	case !CountsApart(d) && l.Per+l.Scope != "":
		return errors.New("per: it has at most one count, over all regions together, so leave per and scope out")
	}
	for i, e := range d.Entries {
		if err := ValidateEntry(e); err != nil {
			return fmt.Errorf("envoy.entries[%d]: %w", i, err)
		}
	}
	return nil
}

// ValidateEntry judges one entry of a limit.
func ValidateEntry(e *tollgatev1.EnvoyEntry) error {
	switch {
	case e.GetKey() == "":
		return errors.New("the key is missing")
	case len(e.Key) > MaxText || len(e.Value) > MaxText:
		return fmt.Errorf("a key or a value has at most %d bytes", MaxText)
	case IsPattern(e.Key):
		return errors.New("a key cannot have a *, which only a value can")
	case e.Shared && !IsPattern(e.Value):
		return errors.New("only a value with * can share a count")
	case e.Order != 0 && !IsPattern(e.Value):
		return errors.New("only a value with * has an order")
	}
	return nil
}
