package policy

import (
	"slices"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A tenant is the head of one record in an arena, which goes on with
//
//	its segments of older rules, its limits, and the newest block of its rules.
//
// So most calls read two or three adjacent cache lines, and the collector has nothing to mark. A
// record never changes once it is published: an edit writes a new one.
//
// A record is good only while a view that has it is held. So nothing that leaves this package may
// point into one, and a record may point only at what its view holds: the arenas, and the ids.
type tenant struct {
	id         string
	limitBytes uint32
	blockBytes uint32
	plan       uint32 // its place in view.plans
	segments   uint16 // a set has a few dozen at most
	tenantFlags
}

type tenantFlags struct{ allowByDefault, suspended bool }

// tenantFields are a tenant in a form that can be edited.
type tenantFields struct {
	id   string
	plan uint32
	tenantFlags
	limits limits
	rules  rules.Set
}

const (
	tenantSize  = int(unsafe.Sizeof(tenant{}))
	segmentSize = int(unsafe.Sizeof(rules.Segment{}))
)

// pack writes a record. The segments' own bytes must be in an arena already.
func (f *tenantFields) pack(to *offheap.Arena) *tenant {
	head := tenant{f.id, uint32(len(f.limits)), uint32(len(f.rules.Newest)), f.plan, uint16(len(f.rules.Older)), f.tenantFlags}
	b := to.Alloc(head.size())
	t := (*tenant)(unsafe.Pointer(&b[0]))
	*t = head
	copy(t.olderRules(), f.rules.Older)
	copy(b[t.limitsAt():], f.limits)
	copy(b[t.blockAt():], f.rules.Newest)
	return t
}

func (t *tenant) unpack() tenantFields {
	return tenantFields{t.id, t.plan, t.tenantFlags, t.limits(), rules.Set{Newest: t.newestRules(), Older: slices.Clone(t.olderRules())}}
}

func (t *tenant) limitsAt() int { return tenantSize + int(t.segments)*segmentSize }
func (t *tenant) blockAt() int  { return t.limitsAt() + int(t.limitBytes) }
func (t *tenant) size() int     { return t.blockAt() + int(t.blockBytes) }
func (t *tenant) bytes() string { return unsafe.String((*byte)(unsafe.Pointer(t)), t.size()) }

func (t *tenant) limits() limits           { return limits(t.bytes()[t.limitsAt():t.blockAt()]) }
func (t *tenant) newestRules() rules.Block { return rules.Block(t.bytes()[t.blockAt():]) }

func (t *tenant) olderRules() []rules.Segment {
	if t.segments == 0 {
		return nil
	}
	return unsafe.Slice((*rules.Segment)(unsafe.Add(unsafe.Pointer(t), tenantSize)), t.segments)
}

// footprint returns how much of the arenas a tenant takes. It may be nil.
func (t *tenant) footprint() int {
	if t == nil {
		return 0
	}
	n := offheap.Rounded(t.size())
	for i := range t.olderRules() {
		for _, part := range t.olderRules()[i].Parts() {
			n += offheap.Rounded(len(*part))
		}
	}
	return n
}
