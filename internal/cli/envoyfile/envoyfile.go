// Package envoyfile turns the YAML of envoyproxy/ratelimit into limits.
package envoyfile

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// NamePrefix begins the name of every limit that is imported.
const NamePrefix = "envoy/"

// Options stand for what that service has among its settings, or lacks.
type Options struct {
	CalendarMonths bool   // and not windows of 30 days
	Shadow         bool   // for every limit
	WaitMs         uint32 // for those that are global
}

// A Domain is all that the files say of one.
type Domain struct {
	Name   string
	Limits []*tollgatev1.Limit

	places   map[string]place  // of each descriptor, by its path
	patterns map[string]uint32 // how many values with * there have been, by the path of their key
}

// Read reads some files, and merges those of one domain. The notes name what it has left out, which changes no answer.
// The error names, by file and line, all that it cannot keep.
func Read(paths []string, o Options) (domains []*Domain, notes []string, err error) {
	r := &reader{Options: o, domains: map[string]*Domain{}}
	for _, r.path = range paths {
		if root := r.parse(); root != nil {
			r.readRoot(root)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.domains)) {
		domains = append(domains, r.domains[name])
	}
	return domains, r.notes, r.err()
}

type reader struct {
	Options
	remarks
	domains map[string]*Domain
	domain  *Domain // of the file that is being read
}

func (r *reader) readRoot(root *yaml.Node) {
	if all := r.mapping(root); all["kind"] != nil && all["apiVersion"] != nil {
		r.fault(root, "this is a manifest for Kubernetes: import the files that are in its data")
		return
	} else if all == nil {
		return
	}
	fields := r.fields(root, "domain", "descriptors")
	name := r.text(fields["domain"])
	if name == "" {
		r.fault(cmp.Or(fields["domain"], root), "the domain is missing")
	} else if err := policy.Validate([]*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: name}}}}); err != nil {
		r.fault(fields["domain"], "a domain becomes a tenant, whose id is 1 to %d printable bytes, with no space at either end, and is not *", policy.MaxName)
	}
	if r.domain = r.domains[name]; r.domain == nil {
		r.domain = &Domain{Name: name, places: map[string]place{}, patterns: map[string]uint32{}}
		r.domains[name] = r.domain
		r.addOverrides()
	}
	r.readDescriptors(fields["descriptors"], nil)
}

// addOverrides gives a domain the limits that count for descriptors which bring their own.
func (r *reader) addOverrides() {
	for u := range descriptor.Units {
		if u.WindowSeconds() > 0 {
			l := &tollgatev1.Limit{Name: NamePrefix + "+override/" + u.String(), Envoy: &tollgatev1.EnvoyDescriptor{Kind: descriptor.Override}}
			r.add(l, u)
		}
	}
}

func (r *reader) add(l *tollgatev1.Limit, u descriptor.Unit) {
	if l.Tenant, l.WindowSeconds = r.domain.Name, u.WindowSeconds(); u == descriptor.Month && r.CalendarMonths {
		l.WindowSeconds, l.CalendarMonth = 0, true
	}
	if descriptor.CountsApart(l.Envoy) {
		l.Per, l.Scope = descriptor.Per, "region"
	} else if l.Envoy.Kind == descriptor.Counted {
		l.WaitMs = r.WaitMs
	}
	l.Shadow = (l.Shadow || r.Shadow) && l.Envoy.Kind != descriptor.Unlimited && l.Envoy.Kind != descriptor.Exempt
	r.domain.Limits = append(r.domain.Limits, l)
}

// readDescriptors reports whether the list has any. An alias can make a short file stand for any number, so it keeps to the bounds as it goes.
func (r *reader) readDescriptors(list *yaml.Node, above []*tollgatev1.EnvoyEntry) (hasAny bool) {
	items := r.list(list)
	for _, item := range items {
		switch {
		case r.isHopeless():
			return true
		case len(above) == descriptor.MaxEntries:
			r.fault(item, "descriptors can be nested only %d deep", descriptor.MaxEntries)
			return true
		case len(r.domain.Limits) == descriptor.MaxLimits:
			r.fault(item, "a domain can have only %d limits: split it", descriptor.MaxLimits)
			return true
		}
		r.readDescriptor(item, above)
	}
	return len(items) > 0
}

func (r *reader) readDescriptor(item *yaml.Node, above []*tollgatev1.EnvoyEntry) {
	fields := r.fields(item, "key", "value", "rate_limit", "descriptors", "shadow_mode", "quota_mode", "share_threshold", "detailed_metric", "value_to_metric", "metadata")
	if fields == nil {
		return
	}
	entry := &tollgatev1.EnvoyEntry{Key: r.text(fields["key"]), Value: r.text(fields["value"]), Shared: r.flag(fields["share_threshold"])}
	if descriptor.IsPattern(entry.Value) {
		siblings := pathOf(above) + pathOf([]*tollgatev1.EnvoyEntry{{Key: entry.Key}})
		entry.Order = r.domain.patterns[siblings]
		r.domain.patterns[siblings]++
	}
	entries := append(slices.Clip(above), entry)
	if err := descriptor.ValidateEntry(entry); err != nil {
		r.fault(item, "%v", err)
	} else if first, ok := r.domain.places[pathOf(entries)]; ok {
		r.fault(item, "the domain already has a descriptor with this key and value, at %s", first)
	} else {
		r.domain.places[pathOf(entries)] = r.placeOf(item)
	}
	for _, name := range []string{"detailed_metric", "value_to_metric"} {
		if r.flag(fields[name]) {
			r.note(fields[name], "%s is left out: it changes no answer, and gates have no metric for each value", name)
		}
	}
	if metadata := fields["metadata"]; metadata != nil {
		r.note(metadata, "metadata is left out: it matters only with RESPONSE_DYNAMIC_METADATA, and gates send no dynamic metadata")
	}
	l := &tollgatev1.Limit{Name: nameOf(entries), Shadow: r.flag(fields["shadow_mode"]), Envoy: &tollgatev1.EnvoyDescriptor{Entries: entries}}
	quotaMode := r.flag(fields["quota_mode"])
	if rate := fields["rate_limit"]; rate != nil {
		l.Envoy.QuotaMode = quotaMode
		r.add(l, r.readRate(rate, l))
	}
	if !r.readDescriptors(fields["descriptors"], entries) && fields["rate_limit"] == nil {
		l.Envoy.Kind = descriptor.Exempt
		r.add(l, descriptor.Second)
	}
}

// readRate fills in a limit from a rate_limit, and returns its unit.
func (r *reader) readRate(rate *yaml.Node, l *tollgatev1.Limit) descriptor.Unit {
	fields := r.fields(rate, "unit", "requests_per_unit", "unlimited", "name", "replaces")
	if fields == nil {
		return descriptor.NoUnit
	}
	if l.Envoy.Name = r.text(fields["name"]); len(l.Envoy.Name) > descriptor.MaxText {
		r.fault(fields["name"], "a name has at most %d bytes", descriptor.MaxText)
	}
	for i, item := range r.list(fields["replaces"]) {
		replaced := r.fields(item, "name")
		name := r.text(replaced["name"])
		if replaced != nil && (name == "" || name == l.Envoy.Name || len(name) > descriptor.MaxText) {
			r.fault(item, "replaces must name another limit")
		} else if i == descriptor.MaxReplaces {
			r.fault(item, "a limit can replace only %d others", descriptor.MaxReplaces)
		}
		l.Envoy.Replaces = append(l.Envoy.Replaces, name)
	}
	name, unit := r.text(fields["unit"]), descriptor.NoUnit
	for u := range descriptor.Units {
		if strings.EqualFold(name, u.String()) {
			unit = u
		}
	}
	switch units := r.number(fields["requests_per_unit"]); {
	case !r.flag(fields["unlimited"]):
		l.Limit = uint64(units)
	case unit != descriptor.NoUnit:
		r.fault(fields["unit"], "a limit that is unlimited has no unit")
		fallthrough
	default:
		l.Envoy.Kind = descriptor.Unlimited
		return descriptor.Second
	}
	switch {
	case unit == descriptor.Year:
		r.fault(fields["unit"], "the unit year cannot be kept, since the longest window is a month")
	case unit == descriptor.NoUnit:
		r.fault(cmp.Or(fields["unit"], rate), "the unit is %.40q: write second, minute, hour, day, week or month", name)
	case fields["requests_per_unit"] == nil:
		r.note(rate, "requests_per_unit is missing, so it is 0, and every call is over this limit")
	}
	return unit
}

// pathOf returns a text that only these keys and values have.
func pathOf(entries []*tollgatev1.EnvoyEntry) string {
	var path strings.Builder
	for _, e := range entries {
		fmt.Fprintf(&path, "%q%q", e.Key, e.Value)
	}
	return path.String()
}

var unfitForAName = regexp.MustCompile(`[^A-Za-z0-9._@-]+`)

// nameOf names a limit by its keys and values alone, so that it keeps its count when a file is edited or reordered.
// If the name cannot hold them as they are, it ends with their hash.
func nameOf(entries []*tollgatev1.EnvoyEntry) string {
	const longest = 200
	parts, isExact := make([]string, len(entries)), true
	for i, e := range entries {
		key, value := unfitForAName.ReplaceAllString(e.Key, "_"), unfitForAName.ReplaceAllString(e.Value, "_")
		parts[i], isExact = strings.TrimSuffix(key+":"+value, ":"), isExact && key == e.Key && value == e.Value
	}
	name := NamePrefix + strings.Join(parts, "/")
	if isExact && len(name) <= longest {
		return name
	}
	return fmt.Sprintf("%.*s+%.12s", longest, name, policy.HashKey([]byte(pathOf(entries))))
}
