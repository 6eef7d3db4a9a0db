package ratelimit

import (
	"math"
	"slices"
	"strconv"
	"strings"

	rlsv3 "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// The numbers of the fields that are written.
const (
	overallCode, statuses, responseHeaders, requestHeaders = 1, 2, 3, 4 // RateLimitResponse
	statusCode, statusLimit, statusRemaining, statusReset  = 1, 2, 3, 4 // DescriptorStatus
	limitUnits, limitUnit, limitName                       = 1, 2, 3    // RateLimit
	durationSeconds                                        = 1          // Duration
	headerKey, headerValue                                 = 1, 2       // HeaderValue
)

// A response is the room in which a RateLimitResponse is written: the whole, a part of it, and a part of that.
type response struct{ whole, part, inner []byte }

// encode returns bytes that are good until it is called again.
func (r *response) encode(c *gate.RateCall, cfg *config.RateLimit) []byte {
	r.whole = appendCode(r.whole[:0], overallCode, c.Answer.Reason != policy.Allowed)
	for _, d := range c.Descriptors {
		r.addStatus(d)
	}
	if cfg.UnitHeaders {
		r.addUnitHeaders(c.Descriptors)
	}
	if len(cfg.ResponseHeaders)+len(cfg.RequestHeaders) > 0 {
		d := headline(c.Descriptors)
		r.addHeaders(responseHeaders, cfg.ResponseHeaders, d)
		r.addHeaders(requestHeaders, cfg.RequestHeaders, d)
	}
	return r.whole
}

func (r *response) addStatus(d *gate.Descriptor) {
	r.part = appendCode(r.part[:0], statusCode, d.Over)
	if d.Counts() {
		r.inner = appendNumber(appendNumber(r.inner[:0], limitUnits, d.Units), limitUnit, uint32(d.Limit.Unit))
		if name := d.Limit.Envoy.Name; name != "" {
			r.inner = appendSized(r.inner, limitName, name)
		}
		r.part = appendNumber(appendSized(r.part, statusLimit, r.inner), statusRemaining, d.Remaining)
		r.inner = appendNumber(r.inner[:0], durationSeconds, d.ResetIn)
		r.part = appendSized(r.part, statusReset, r.inner)
	} else if d.Limit != nil && d.Limit.Envoy.Kind == descriptor.Unlimited && !d.Over {
		r.part = appendNumber(r.part, statusRemaining, math.MaxUint32)
	}
	r.whole = appendSized(r.whole, statuses, r.part)
}

// headline returns the descriptor that headers describe: the last that refuses the call, or else the nearest to its limit. It may be nil.
func headline(all []*gate.Descriptor) *gate.Descriptor {
	for _, d := range slices.Backward(all) {
		if d.Counts() && d.RefusesAlone() {
			return d
		}
	}
	return nearest(all, func(*gate.Descriptor) bool { return true })
}

// nearest returns the first of some descriptors that is over its limit, or else the first that has the least left.
func nearest(all []*gate.Descriptor, among func(*gate.Descriptor) bool) (best *gate.Descriptor) {
	for _, d := range all {
		if d.Counts() && among(d) && (best == nil || d.Over && !best.Over || d.Remaining < best.Remaining) {
			best = d
		}
	}
	return best
}

func (r *response) addHeaders(field protowire.Number, names []string, d *gate.Descriptor) {
	if d != nil && len(names) > 0 {
		for i, value := range [...]uint32{d.Units, d.Remaining, d.ResetIn} {
			r.addHeader(field, names[i], value)
		}
	}
}

// unitHeaders has the names of the two headers of each unit.
var unitHeaders = func() (names [descriptor.Units][2]string) {
	for u := descriptor.Second; u < descriptor.Units; u++ {
		plural := strings.ToUpper(u.String()[:1]) + u.String()[1:] + "s"
		names[u] = [2]string{"RateLimit-Limit-" + plural, "RateLimit-Remaining-" + plural}
	}
	return names
}()

func (r *response) addUnitHeaders(all []*gate.Descriptor) {
	var added [descriptor.Units]bool
	for _, first := range all {
		if !first.Counts() || added[first.Limit.Unit] {
			continue
		}
		unit := first.Limit.Unit
		d := nearest(all, func(d *gate.Descriptor) bool { return d.Limit.Unit == unit })
		r.addHeader(responseHeaders, unitHeaders[unit][0], d.Units)
		r.addHeader(responseHeaders, unitHeaders[unit][1], d.Remaining)
		added[unit] = true
	}
}

func (r *response) addHeader(field protowire.Number, name string, value uint32) {
	r.inner = strconv.AppendUint(r.inner[:0], uint64(value), 10)
	r.part = appendSized(appendSized(r.part[:0], headerKey, name), headerValue, r.inner)
	r.whole = appendSized(r.whole, field, r.part)
}

func appendCode(b []byte, field protowire.Number, isOver bool) []byte {
	if isOver {
		return appendNumber(b, field, uint32(rlsv3.RateLimitResponse_OVER_LIMIT))
	}
	return appendNumber(b, field, uint32(rlsv3.RateLimitResponse_OK))
}

func appendNumber(b []byte, field protowire.Number, n uint32) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
}

func appendSized[T string | []byte](b []byte, field protowire.Number, value T) []byte {
	return append(protowire.AppendVarint(protowire.AppendTag(b, field, protowire.BytesType), uint64(len(value))), value...)
}
