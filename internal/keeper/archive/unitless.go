package archive

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"github.com/tollgate/tollgate/internal/usage"
)

// The release of format 8 takes a row with units for damage, and an operator who goes back to it keeps this folder.
// So a cluster that came straight from that format writes such a shard twice: whole, in a frame that a decompressor
// skips, and then without units. No other cluster does, since the release of format 9 would miss the units.

// packShardsForFormat8 is packShards for such a cluster.
func packShardsForFormat8(plain *[shards][]byte, areItems bool) []byte {
	withoutUnits := rowsWithoutUnits
	if areItems {
		withoutUnits = itemsWithoutUnits
	}
	return packShardsWith(plain, func(shard, data []byte) []byte {
		unitless := withoutUnits(shard)
		if !bytes.Equal(unitless, shard) {
			whole := compressor.EncodeAll(shard, nil)
			data, _ = (&zstd.Header{Skippable: true, SkippableSize: uint32(len(whole))}).AppendTo(data) // which cannot fail
			data = append(data, whole...)
		}
		return compressor.EncodeAll(unitless, data)
	})
}

func rowsWithoutUnits(rows []byte) (without []byte) {
	_ = usage.ReadRows(rows, func(tenant []byte, c usage.Counts) { // this keeper has just made them
		c.Extra = 0
		without = usage.AppendRow(without, string(tenant), c)
	})
	return without
}

func itemsWithoutUnits(items []byte) (without []byte) {
	const lengthAt = itemHeaderBytes - 4
	for len(items) > 0 {
		end := itemHeaderBytes + binary.BigEndian.Uint32(items[lengthAt:])
		rows := rowsWithoutUnits(items[itemHeaderBytes:end])
		without = binary.BigEndian.AppendUint32(append(without, items[:lengthAt]...), uint32(len(rows)))
		without, items = append(without, rows...), items[end:]
	}
	return without
}

// frameWithUnits returns the part of a packed shard that this release reads.
func frameWithUnits(packed []byte) []byte {
	var h zstd.Header
	if rest, err := h.DecodeAndStrip(packed); err == nil && h.Skippable && int(h.SkippableSize) <= len(rest) {
		return rest[:h.SkippableSize]
	}
	return packed
}
