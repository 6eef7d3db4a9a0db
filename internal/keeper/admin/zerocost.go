package admin

import (
	"bytes"
	"encoding/json"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A limit's cost of 0 means 1, since the binary form cannot tell it from none. Whoever writes it in JSON may mean that calls are free, and is warned.
// It is not refused, because some clients write every field.

// zeroCost is that field as the binary form would have it. A limit carries it, as an unknown field, from the codec to Apply.
var zeroCost = append(protowire.AppendTag(nil, 8, protowire.VarintType), 0)

// limitsPut returns the limits that a change puts, for a tenant or a plan.
func limitsPut(c *v1.Change) []*v1.Limit {
	if l := c.GetPutLimit(); l != nil {
		return []*v1.Limit{l}
	}
	return c.GetPutPlan().GetLimits()
}

// keepZeroCosts marks those limits of a request that have a cost of 0 in the JSON that it was read from.
func keepZeroCosts(body []byte, request *v1.ApplyRequest) {
	type limit struct{ Cost any }
	var written struct {
		Changes []map[string]struct { // by the kind of change, which has two spellings
			limit
			Limits []limit
		}
	}
	if !bytes.Contains(body, []byte(`"cost"`)) {
		return
	}
	_ = json.Unmarshal(body, &written) // it passes over the changes of other shapes
	for i, kinds := range written.Changes {
		for _, change := range kinds {
			if request.Changes[i].GetPutLimit() != nil {
				change.Limits = []limit{change.limit}
			}
			for j, l := range limitsPut(request.Changes[i]) {
				if j < len(change.Limits) && change.Limits[j].Cost != nil && l.Cost == 0 {
					l.ProtoReflect().SetUnknown(zeroCost)
				}
			}
		}
	}
}

// takeZeroCosts turns those marks into warnings.
func takeZeroCosts(changes []*v1.Change) (found policy.Findings) {
	for i, c := range changes {
		for _, l := range limitsPut(c) {
			if bytes.Equal(l.ProtoReflect().GetUnknown(), zeroCost) {
				l.ProtoReflect().SetUnknown(nil)
				found.Warn("changes[%d]: limit %q: a cost of 0 means 1, so its calls are not free: for that, narrow the limit so that it leaves them out", i, l.Name)
			}
		}
	}
	return found
}
