package policy

import (
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
)

// storage is where tenants' records lie. Each view has a copy, which keeps that memory mapped for its readers.
//
// An edit appends a record to the current arena, and leaves the old record as waste. When a third of
// the arena is waste, the writer begins another, and each update moves a few tenants over until
// none is left behind. The collector then unmaps the previous arena, after its last reader.
type storage struct {
	current  *offheap.Arena
	previous *offheap.Arena // nil unless tenants are being moved
	unmoved  uint32         // the number of the first tenant that may still be in the previous arena
	live     int            // bytes that the tenants take

	// Tenants are never deleted, and callers keep their ids for as long as they like. So ids lie
	// on the heap, many to an object. The last chunk has room for more.
	ids [][]byte
}

const (
	leastWaste = 1 << 20 // that is worth a move
	// Each update moves twice what it wrote, so that a move ends however fast the edits come, and this much more.
	leastMove = 32 << 10
	idChunk   = 16 << 10
	cacheLine = 64
)

func (s *storage) keepID(id string) string {
	if n := len(s.ids); n == 0 || len(s.ids[n-1])+len(id)+cacheLine > idChunk {
		s.ids = append(s.ids, make([]byte, 0, max(idChunk, len(id))))
	}
	chunk := &s.ids[len(s.ids)-1]
	if left := cacheLine - len(*chunk)%cacheLine; left < len(id) && len(id) <= cacheLine { // so that an answer needs only one line of it
		*chunk = (*chunk)[:len(*chunk)+left]
	}
	*chunk = append(*chunk, id...)
	return unsafe.String(unsafe.SliceData((*chunk)[len(*chunk)-len(id):]), len(id))
}

// write makes the draft's next record of a tenant. It brings in the parts apart from it that are on
// the heap, and those that are in the previous arena for as long as the current one is under a size.
func (d *draft) write(number uint32, f tenantFields, moveUntil int) (leftBehind bool) {
	for _, part := range f.apart() {
		switch {
		case *part == "", d.current.Holds(*part):
		case d.previous.Holds(*part) && d.current.Used() >= moveUntil:
			leftBehind = true
		default:
			*part = d.current.Clone(*part)
		}
	}
	t := f.pack(d.current)
	d.live += t.footprint() - d.tenant(number).footprint()
	if d.patch.tenants == nil {
		d.patch.tenants = make(map[uint32]*tenant, len(d.edits))
	}
	d.patch.tenants[number] = t
	return leftBehind
}

// compact takes the next step in getting rid of waste, given how many bytes the update wrote.
func (d *draft) compact(written int) {
	if d.previous == nil {
		if d.current.Used()-d.live < max(d.live/2, leastWaste) {
			return
		}
		d.previous = d.current
		d.current = new(offheap.Arena)
		d.unmoved = 1
	}
	until := d.current.Used() + 2*written + leastMove
	for ; int(d.unmoved) < len(d.tenants); d.unmoved++ {
		if d.current.Used() >= until || d.write(d.unmoved, d.tenant(d.unmoved).unpack(), until) {
			return
		}
	}
	d.previous.Drop()
	d.previous = nil
}
