package policy

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A tenant never changes once it is published: an edit makes a new one.
//
// All that most calls need of it is one record, which has no pointers in it. So a call reads a
// few adjacent cache lines, and the collector marks one object without looking inside, and frees
// it after the last reader is done.
//
//	size(4) flags(1) id's length(3) id, then the newest block of its rules
type tenant struct {
	record *tenantHeader
	more   *tenantMore // nil if it has nothing more
}

type tenantHeader struct {
	size             uint32
	flagsAndIDLength uint32
}

// The flags of a tenant.
const (
	allowByDefault = 1 << iota
	suspended
)

// tenantMore is what does not fit in a tenant's record.
type tenantMore struct {
	olderRules []rules.Segment
	limits     []*Limit // by name
}

// tenantFields are a tenant in a form that can be edited.
type tenantFields struct {
	id     string
	flags  uint8
	rules  rules.Set
	limits []*Limit
}

const tenantHeaderSize = int(unsafe.Sizeof(tenantHeader{}))

func (f *tenantFields) pack() tenant {
	size := tenantHeaderSize + len(f.id) + len(f.rules.Newest)
	b := make([]byte, 0, (size+7)&^7) // which aligns it for the header
	b = binary.NativeEndian.AppendUint32(b, uint32(size))
	b = binary.NativeEndian.AppendUint32(b, uint32(len(f.id))<<8|uint32(f.flags))
	b = append(append(b, f.id...), f.rules.Newest...)
	t := tenant{record: (*tenantHeader)(unsafe.Pointer(&b[0]))}
	if len(f.rules.Older) > 0 || len(f.limits) > 0 {
		t.more = &tenantMore{f.rules.Older, f.limits}
	}
	return t
}

func (t tenant) unpack() tenantFields {
	return tenantFields{t.id(), uint8(t.record.flagsAndIDLength), t.rules(), slices.Clone(t.limits())}
}

func (t tenant) body() string {
	return unsafe.String((*byte)(unsafe.Pointer(t.record)), t.record.size)[tenantHeaderSize:]
}

func (t tenant) is(flag uint8) bool { return uint8(t.record.flagsAndIDLength)&flag != 0 }
func (t tenant) id() string         { return t.body()[:t.record.flagsAndIDLength>>8] }

func (t tenant) rules() rules.Set {
	set := rules.Set{Newest: rules.Block(t.body()[t.record.flagsAndIDLength>>8:])}
	if t.more != nil {
		set.Older = t.more.olderRules
	}
	return set
}

func (t tenant) limits() []*Limit {
	if t.more == nil {
		return nil
	}
	return t.more.limits
}

// A tenantSlot holds a tenant for readers. A reader that loads one while it is being stored may
// get half of each, but then finds that its view is no longer the published one.
type tenantSlot struct {
	record atomic.Pointer[tenantHeader]
	more   atomic.Pointer[tenantMore]
}

func (s *tenantSlot) load() tenant { return tenant{s.record.Load(), s.more.Load()} }

func (s *tenantSlot) store(t tenant) {
	s.record.Store(t.record)
	s.more.Store(t.more)
}
