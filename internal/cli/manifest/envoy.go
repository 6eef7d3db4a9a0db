package manifest

import (
	"fmt"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// envoy is an EnvoyDescriptor as a file has it.
type envoy struct {
	Entries []struct {
		Key    string `yaml:"key" null:"refuse"`
		Value  string `yaml:"value" null:"refuse"`
		Shared bool   `yaml:"shared"`
		Order  uint32 `yaml:"order"`
	} `yaml:"entries"`
	Kind      string   `yaml:"kind"`
	Name      string   `yaml:"name" null:"refuse"`
	Replaces  []string `yaml:"replaces"`
	QuotaMode bool     `yaml:"quota_mode"`
}

func (e *envoy) proto() *tollgatev1.EnvoyDescriptor {
	if e == nil {
		return nil
	}
	d := &tollgatev1.EnvoyDescriptor{Kind: e.Kind, Name: e.Name, Replaces: e.Replaces, QuotaMode: e.QuotaMode}
	for _, entry := range e.Entries {
		d.Entries = append(d.Entries, &tollgatev1.EnvoyEntry{Key: entry.Key, Value: entry.Value, Shared: entry.Shared, Order: entry.Order})
	}
	return d
}

// describeEnvoy begins DescribeLimit's text for a limit with a descriptor, given its rate.
func describeEnvoy(d *tollgatev1.EnvoyDescriptor, rate string) string {
	text := rate
	switch d.Kind {
	case descriptor.Counted:
	case descriptor.Override:
		return "what Envoy's descriptor asks for" + strings.TrimPrefix(rate, "0")
	default:
		text = d.Kind
	}
	entries := make([]string, len(d.Entries))
	for i, e := range d.Entries {
		if entries[i] = scalar(e.GetKey()); e.GetValue() != "" {
			entries[i] += "=" + scalar(e.Value)
		}
		if e.GetShared() {
			entries[i] += " shared"
		}
		if e.GetOrder() > 0 {
			entries[i] += fmt.Sprintf(" in order %d", e.Order)
		}
	}
	text += ", for Envoy's (" + strings.Join(entries, ", ") + ")"
	if d.Name != "" {
		text += ", named " + scalar(d.Name)
	}
	for _, name := range d.Replaces {
		text += ", replacing " + scalar(name)
	}
	if d.QuotaMode {
		text += ", in quota mode"
	}
	return text
}
