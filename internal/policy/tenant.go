package policy

import (
	"math"
	"slices"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A tenant is the head of one record in an arena, which goes on with
//
//	its segments of older rules, its limits, the newest block of its rules, and the number of its parent if it has one.
//
// So most calls read two or three adjacent cache lines, and the collector has nothing to mark. A
// record never changes once it is published: an edit writes a new one.
//
// Limits may take megabytes. Large ones lie apart, as the segments' rules do, so that other edits do not copy them.
//
// A record is good only while a view that has it is held. So nothing that leaves this package may
// point into one, and a record may point only at what its view holds: the arenas, and the ids.
type tenant struct {
	id         string
	blockBytes uint32
	plan       uint32 // its place in view.plans
	limitBytes uint16 // or limitsLieApart
	blockAt    uint16
	segments   uint8 // a set has a few dozen at most
	hasParent  bool
	tenantFlags
}

type tenantFlags struct{ allowByDefault, suspended bool }

// tenantFields are a tenant in a form that can be edited.
type tenantFields struct {
	id     string
	plan   uint32
	parent uint32 // its number, or zero
	tenantFlags
	limits limits
	rules  rules.Set
}

const (
	tenantSize  = int(unsafe.Sizeof(tenant{}))
	segmentSize = int(unsafe.Sizeof(rules.Segment{}))
	// A record has room for this much of limits. In place of more, it has their address and length.
	mostLimitsWithin = 1 << 10
	limitsLieApart   = math.MaxUint16
	limitsApartSize  = int(unsafe.Sizeof(limits("")))
)

// apart lists the parts that lie in an arena by themselves, to which a record only points.
func (f *tenantFields) apart() (parts []*string) {
	for i := range f.rules.Older {
		for _, part := range f.rules.Older[i].Parts() {
			parts = append(parts, part)
		}
	}
	if len(f.limits) > mostLimitsWithin {
		parts = append(parts, (*string)(&f.limits))
	}
	return parts
}

// pack writes a record. The parts that lie apart must be in an arena already.
func (f *tenantFields) pack(to *offheap.Arena) *tenant {
	head := tenant{id: f.id, blockBytes: uint32(len(f.rules.Newest)), plan: f.plan, segments: uint8(len(f.rules.Older)), hasParent: f.parent != 0, tenantFlags: f.tenantFlags}
	if len(f.limits) > mostLimitsWithin {
		head.limitBytes, head.blockAt = limitsLieApart, uint16(head.limitsAt()+limitsApartSize)
	} else {
		head.limitBytes, head.blockAt = uint16(len(f.limits)), uint16(head.limitsAt()+len(f.limits))
	}
	b := to.Alloc(head.size())
	t := (*tenant)(unsafe.Pointer(&b[0]))
	*t = head
	copy(t.olderRules(), f.rules.Older)
	if t.hasLimitsApart() {
		*t.limitsApart() = f.limits
	} else {
		copy(b[t.limitsAt():], f.limits)
	}
	if copy(b[t.blockAt:], f.rules.Newest); t.hasParent {
		*t.parent() = f.parent
	}
	return t
}

func (t *tenant) unpack() tenantFields {
	f := tenantFields{t.id, t.plan, 0, t.tenantFlags, t.limits(), rules.Set{Newest: t.newestRules(), Older: slices.Clone(t.olderRules())}}
	if t.hasParent {
		f.parent = *t.parent()
	}
	return f
}

func (t *tenant) limitsAt() int { return tenantSize + int(t.segments)*segmentSize }
func (t *tenant) blockEnd() int { return int(t.blockAt) + int(t.blockBytes) }

func (t *tenant) text(at, size int) string {
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(t), at)), size)
}

func (t *tenant) size() int {
	if t.hasParent {
		return t.parentAt() + 4
	}
	return t.blockEnd() + 1 // so that an empty part points into the record, and not at what the collector might take for an object
}

func (t *tenant) parentAt() int   { return (t.blockEnd() + 3) &^ 3 }
func (t *tenant) parent() *uint32 { return (*uint32)(unsafe.Add(unsafe.Pointer(t), t.parentAt())) }

func (t *tenant) hasLimitsApart() bool { return t.limitBytes == limitsLieApart }
func (t *tenant) limitsApart() *limits { return (*limits)(unsafe.Add(unsafe.Pointer(t), t.limitsAt())) }

func (t *tenant) limits() limits {
	if t.hasLimitsApart() {
		return *t.limitsApart()
	}
	return limits(t.text(t.limitsAt(), int(t.limitBytes)))
}

func (t *tenant) newestRules() rules.Block {
	return rules.Block(t.text(int(t.blockAt), int(t.blockBytes)))
}

func (t *tenant) olderRules() []rules.Segment {
	return unsafe.Slice((*rules.Segment)(unsafe.Add(unsafe.Pointer(t), tenantSize)), t.segments)
}

// footprint returns how much of the arenas a tenant takes. It may be nil.
func (t *tenant) footprint() int {
	if t == nil {
		return 0
	}
	if t.segments == 0 && !t.hasLimitsApart() {
		return offheap.Rounded(t.size())
	}
	n, fields := offheap.Rounded(t.size()), t.unpack()
	for _, part := range fields.apart() {
		n += offheap.Rounded(len(*part))
	}
	return n
}

// readRules fills in a set. To return one would copy what has just been written, which stalls the core.
func (t *tenant) readRules(to *rules.Set) {
	to.Newest, to.Older = t.newestRules(), t.olderRules()
}
