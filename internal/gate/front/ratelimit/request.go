package ratelimit

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
)

// Bounds on a call. Each descriptor takes a kilobyte or two while it is decided.
const (
	maxDescriptors = 128
	maxEntries     = 1024 // of all descriptors together
)

var (
	errMalformed  = status.Error(codes.InvalidArgument, "the request is not a well-formed RateLimitRequest")
	errNoDomain   = status.Error(codes.InvalidArgument, "the request has no domain")
	errEmpty      = status.Error(codes.InvalidArgument, "the request has no descriptors")
	errTooMany    = status.Errorf(codes.InvalidArgument, "a request has at most %d descriptors, with %d entries in all", maxDescriptors, maxEntries)
	errUnit       = status.Error(codes.InvalidArgument, "a descriptor's own limit has no unit, or an unknown one")
	errMultiplier = status.Error(codes.Unimplemented, "a descriptor's own limit cannot have a unit_multiplier")
	errNegative   = status.Error(codes.Unimplemented, "is_negative_hits is not supported: a gate gives no units back")
)

// The tags of the fields that are read. A tag is a field's number and then its type.
const (
	number, sized = uint64(protowire.VarintType), uint64(protowire.BytesType)

	requestDomain, requestDescriptor, requestHits = 1<<3 | sized, 2<<3 | sized, 3<<3 | number // RateLimitRequest

	descriptorEntry, descriptorLimit   = 1<<3 | sized, 2<<3 | sized // RateLimitDescriptor
	descriptorHits, descriptorNegative = 3<<3 | sized, 4<<3 | number

	entryKey, entryValue                 = 1<<3 | sized, 2<<3 | sized                 // Entry
	ownUnits, ownUnit, ownUnitMultiplier = 1<<3 | number, 2<<3 | number, 3<<3 | sized // RateLimitOverride
	wrapped                              = 1<<3 | number                              // UInt32Value and UInt64Value
)

// A request is a RateLimitRequest, read where it lies. The generated code would allocate for every key and value.
type request struct {
	gate.RateCall
	entries []descriptor.Entry // behind those of the descriptors
	err     error              // the latest fault
}

// read returns an error of package status.
func (r *request) read(msg []byte) error {
	r.Domain, r.Hits, r.Descriptors, r.entries, r.err = nil, 1, r.Descriptors[:0], r.entries[:0], nil
	for rest := msg; len(rest) > 0; {
		switch tag, n, b := r.next(&rest); tag {
		case requestDomain:
			r.Domain = b
		case requestHits:
			r.Hits = max(uint32(n), 1)
		}
	}
	for rest := msg; len(rest) > 0 && r.err == nil; {
		if tag, _, b := r.next(&rest); tag == requestDescriptor {
			r.readDescriptor(b)
		}
	}
	switch {
	case r.err != nil:
		return r.err
	case len(r.Domain) == 0:
		return errNoDomain
	case len(r.Descriptors) == 0:
		return errEmpty
	}
	return nil
}

func (r *request) readDescriptor(msg []byte) {
	i := len(r.Descriptors)
	if i == maxDescriptors {
		r.err = errTooMany
		return
	} else if i == cap(r.Descriptors) || r.Descriptors[:i+1][i] == nil {
		r.Descriptors = append(r.Descriptors, new(gate.Descriptor))
	}
	r.Descriptors = r.Descriptors[:i+1]
	d, first := r.Descriptors[i], len(r.entries)
	d.Hits, d.OwnUnit = uint64(r.Hits), descriptor.NoUnit
	for len(msg) > 0 && r.err == nil {
		switch tag, n, b := r.next(&msg); {
		case tag == descriptorEntry:
			r.readEntry(b)
		case tag == descriptorLimit:
			r.readOwnLimit(b, d)
		case tag == descriptorHits:
			d.Hits = r.unwrap(b)
		case tag == descriptorNegative && n != 0:
			r.err = errNegative
		}
	}
	d.Entries = r.entries[first:]
}

func (r *request) readEntry(msg []byte) {
	var e descriptor.Entry
	for len(msg) > 0 {
		switch tag, _, b := r.next(&msg); tag {
		case entryKey:
			e.Key = b
		case entryValue:
			e.Value = b
		}
	}
	if r.entries = append(r.entries, e); len(r.entries) > maxEntries {
		r.err = errTooMany
	}
}

func (r *request) readOwnLimit(msg []byte, d *gate.Descriptor) {
	for d.Units = 0; len(msg) > 0; {
		switch tag, n, b := r.next(&msg); {
		case tag == ownUnits:
			d.Units = uint32(n)
		case tag == ownUnit && n < uint64(descriptor.Units):
			d.OwnUnit = descriptor.Unit(n)
		case tag == ownUnitMultiplier && r.unwrap(b) > 1:
			r.err = errMultiplier
		}
	}
	if d.OwnUnit == descriptor.NoUnit {
		r.err = errUnit
	}
}

func (r *request) unwrap(msg []byte) (value uint64) {
	for len(msg) > 0 {
		if tag, n, _ := r.next(&msg); tag == wrapped {
			value = n
		}
	}
	return value
}

// next takes the first field off a message, and returns its tag with its number or its bytes.
func (r *request) next(rest *[]byte) (tag, n uint64, b []byte) {
	field, kind, head := protowire.ConsumeTag(*rest)
	size := -1
	switch {
	case head < 0 || kind == protowire.StartGroupType: // groups nest without bound, and Envoy has none
	case kind == protowire.BytesType:
		b, size = protowire.ConsumeBytes((*rest)[head:])
	case kind == protowire.VarintType:
		n, size = protowire.ConsumeVarint((*rest)[head:])
	default:
		size = protowire.ConsumeFieldValue(field, kind, (*rest)[head:])
	}
	if size < 0 {
		*rest, r.err = nil, errMalformed
		return 0, 0, nil
	}
	*rest = (*rest)[head+size:]
	return protowire.EncodeTag(field, kind), n, b
}
