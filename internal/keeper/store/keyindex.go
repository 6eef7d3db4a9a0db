package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// The key index finds a tenant's keys among everybody's. It is as small as it can be, because it has a row
// for each key, and keepers copy it to each other. journal/decisions/key-index.md has the measurements.
//
// A row says only where to look: a key whose id begins with these four bytes has had this profile. The table
// of keys has the last word. So a put need not read the key to remove its old row, and a stale row is harmless.

// An indexEntry is a profile's number, and then the first four bytes of a key's id.
type indexEntry uint64

const idPrefixSize = 4

func indexEntryOf(profile uint32, id []byte) indexEntry {
	return indexEntry(profile)<<32 | indexEntry(binary.BigEndian.Uint32(id))
}

func (e indexEntry) appendRow(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(keyIndex)), uint64(e))
}

// writeInOrder calls write with the row of each entry, in the order that Pebble takes fastest.
func writeInOrder(entries []indexEntry, write func(row []byte)) {
	slices.Sort(entries)
	var row []byte
	for _, e := range entries {
		row = e.appendRow(row[:0])
		write(row)
	}
}

// Keys lists a tenant's keys by id, or all if tenant is empty.
//
// A page's token is one of the tenant's ids, or the start of one. Where a page ends depends on no stranger's keys.
func (v *View) Keys(tenant string, p Page) (found []*tollgatev1.KeyInfo, next []byte) {
	rows, next := v.keyRows(tenant, p)
	numbers := make([]uint32, len(rows))
	for i, row := range rows {
		numbers[i] = row.record.Profile
	}
	profiles, size := v.readProfiles(numbers), 0
	for _, row := range rows {
		if size >= pageBytes {
			return found, row.id[:]
		}
		profile := profiles[row.record.Profile]
		if profile == nil { // they are large
			profile = v.Profile(row.record.Profile)
		}
		info := v.infoOf(row.id[:], row.record, profile)
		found, size = append(found, info), size+proto.Size(info)
	}
	return found, next
}

// readProfiles reads some profiles in one walk, until it has a page's bytes of them.
func (v *View) readProfiles(numbers []uint32) map[uint32]*nodev1.Profile {
	const stepsPerSeek = 30 // by their cost
	slices.Sort(numbers)
	found, size := make(map[uint32]*nodev1.Profile, len(numbers)), 0
	v.iterate(profiles.row(), prefixEnd(profiles.row()), func(it *pebble.Iterator) {
		at := func() uint32 { return uint32(numberIn(it.Key()[1:])) }
		for _, n := range slices.Compact(numbers) {
			if !it.Valid() || at()+stepsPerSeek < n {
				it.SeekGE(profiles.row(number(n)))
			}
			for it.Valid() && at() < n {
				it.Next()
			}
			if !it.Valid() || size >= pageBytes {
				return
			} else if at() == n {
				found[n], size = new(nodev1.Profile), size+len(it.Value())
				v.decode(it.Value(), found[n])
			}
		}
	})
	return found
}

type listedKey struct {
	id     [idSize]byte
	record keyRecord
}

// keyRows finds the keys of a page.
func (v *View) keyRows(tenant string, p Page) (found []listedKey, next []byte) {
	wanted := v.profilesOf(tenant)
	// take adds the wanted keys whose ids begin with a prefix, and sets next if the page is full.
	take := func(prefix []byte) {
		from := slices.MaxFunc([][]byte{prefix, p.From}, bytes.Compare)
		for key, value := range v.between(keys.row(from), prefixEnd(keys.row(prefix))) {
			if profile, _ := keyValueIn(value); tenant != "" && !wanted[profile] {
				continue
			}
			if len(found) >= p.Size {
				next = slices.Clone(key[1:])
				return
			}
			row := listedKey{record: v.recordOf(key[1:], value)}
			copy(row.id[:], key[1:])
			found = append(found, row)
		}
	}
	if tenant == "" {
		take(nil)
		return found, next
	}
	for i, first := range v.idPrefixes(wanted, p.From, p.Size+1) {
		prefix := binary.BigEndian.AppendUint32(nil, first)
		if i == p.Size {
			return found, prefix
		}
		take(prefix)
		if next != nil {
			break
		}
	}
	return found, next
}

// idPrefixes returns the lowest n prefixes that the index has for some profiles, from that of an id on.
func (v *View) idPrefixes(profiles map[uint32]bool, from []byte, n int) (lowest []uint32) {
	var start [idPrefixSize]byte
	copy(start[:], from)
	highest := uint32(math.MaxUint32) // that can still be among them
	v.iterate(keyIndex.row(), prefixEnd(keyIndex.row()), func(it *pebble.Iterator) {
		for profile := range profiles {
			first := indexEntryOf(profile, start[:])
			had := len(lowest)
			for ok := it.SeekGE(first.appendRow(nil)); ok && len(lowest) < had+n && !v.abandoned.Load(); ok = it.Next() {
				e := numberIn(it.Key()[1:])
				if uint32(e>>32) != profile || uint32(e) > highest {
					break
				}
				lowest = append(lowest, uint32(e))
			}
			v.check(it.Error()) // the next seek would forget it
			if len(lowest) == had {
				continue
			}
			slices.Sort(lowest)
			lowest = slices.Compact(lowest)
			if len(lowest) >= n {
				lowest, highest = lowest[:n], lowest[n-1]
			}
		}
	})
	return lowest
}
