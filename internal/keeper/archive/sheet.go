package archive

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/tollgate/tollgate/internal/usage"
)

// A sheet's file divides its rows into shards by tenant, so that one tenant's history reads a 64th of each file:
//
//	file  = offset:u32 × (shards+1), shard × shards, mark…
//	shard = nothing, or rows as package usage has them, compressed
//	mark  = stream:u64, the last part of it that the sheet has:u64
const (
	shards      = 64
	headerBytes = 4 * (shards + 1)
	// maxFileBytes is far more than a million tenants take. It bounds what is read into memory.
	maxFileBytes = 256 << 20
)

var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFileBytes))
)

func shardOf(tenant string) int { return int(xxhash.Sum64String(tenant) % shards) }

// encodeSheet returns the file for some counts, which are by the tenants' places in a list, and its number of rows.
func encodeSheet(tenants []string, counts []usage.Counts) (data []byte, rows int) {
	var plain [shards][]byte
	for i, c := range counts {
		if c != (usage.Counts{}) {
			shard := &plain[shardOf(tenants[i])]
			*shard = usage.AppendRow(*shard, tenants[i], c)
			rows++
		}
	}
	data = make([]byte, headerBytes)
	for i, shard := range plain {
		binary.BigEndian.PutUint32(data[4*i:], uint32(len(data)))
		if len(shard) > 0 {
			data = compressor.EncodeAll(shard, data)
		}
	}
	binary.BigEndian.PutUint32(data[4*shards:], uint32(len(data)))
	return data, rows
}

// readShard calls visit with each row in one shard of a sheet's file.
func readShard(r checkedFile, shard int, visit func(tenant []byte, c usage.Counts)) error {
	var offsets [8]byte
	if err := r.readAt(offsets[:], 4*int64(shard)); err != nil {
		return err
	}
	from, to := binary.BigEndian.Uint32(offsets[:]), binary.BigEndian.Uint32(offsets[4:])
	if from < headerBytes || from > to || to > maxFileBytes {
		return errDamaged
	}
	packed := make([]byte, to-from)
	if err := r.readAt(packed, int64(from)); err != nil {
		return err
	}
	if rows, err := decompressor.DecodeAll(packed, nil); err != nil || usage.ReadRows(rows, visit) != nil {
		return errDamaged
	}
	return nil
}

const markBytes = 16

func appendMarks(data []byte, marks map[uint64]uint64) []byte {
	for _, stream := range slices.Sorted(maps.Keys(marks)) {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, stream), marks[stream])
	}
	return data
}

// readMarks raises marks to those of a sheet's file.
func readMarks(r checkedFile, marks map[uint64]uint64) error {
	var offset [4]byte
	if err := r.readAt(offset[:], 4*shards); err != nil {
		return err
	}
	from := int64(binary.BigEndian.Uint32(offset[:]))
	if from > r.size || (r.size-from)%markBytes != 0 {
		return errDamaged
	}
	packed := make([]byte, r.size-from)
	if err := r.readAt(packed, from); err != nil {
		return err
	}
	for mark := range slices.Chunk(packed, markBytes) {
		stream := binary.BigEndian.Uint64(mark)
		marks[stream] = max(marks[stream], binary.BigEndian.Uint64(mark[8:]))
	}
	return nil
}
