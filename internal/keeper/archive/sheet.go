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
//	file  = offset:u32 × (shards+1), shard × shards, run…
//	shard = nothing, or rows as package usage has them, compressed; an itemized sheet has items there (items.go)
//	run   = stream:u64, first:u64, last:u64; the sheet has those parts, and every one between them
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

// shardOf puts the rows of a tenant's meters with its own.
func shardOf(row string) int {
	tenant, _ := usage.SplitRowName(row)
	return int(xxhash.Sum64String(tenant) % shards)
}

// encodeSheet returns the file for some counts, which are by the tenants' places in a list, and its number of rows.
func encodeSheet(tenants []string, counts []usage.Counts) (data []byte, rows int) {
	plain, rows := shardRows(tenants, counts)
	return packShards(plain), rows
}

func shardRows(tenants []string, counts []usage.Counts) (plain *[shards][]byte, rows int) {
	plain = new([shards][]byte)
	for i, c := range counts {
		if c != (usage.Counts{}) {
			shard := &plain[shardOf(tenants[i])]
			*shard = usage.AppendRow(*shard, tenants[i], c)
			rows++
		}
	}
	return plain, rows
}

func packShards(plain *[shards][]byte) []byte {
	data := make([]byte, headerBytes)
	for i, shard := range plain {
		binary.BigEndian.PutUint32(data[4*i:], uint32(len(data)))
		if len(shard) > 0 {
			data = compressor.EncodeAll(shard, data)
		}
	}
	binary.BigEndian.PutUint32(data[4*shards:], uint32(len(data)))
	return data
}

// readShard calls visit with each row in one shard of a sheet's file.
func readShard(r checkedFile, shard int, visit func(tenant []byte, c usage.Counts)) error {
	rows, err := unpackShard(r, shard)
	if err == nil && usage.ReadRows(rows, visit) != nil {
		return errDamaged
	}
	return err
}

func unpackShard(r checkedFile, shard int) ([]byte, error) {
	var offsets [8]byte
	if err := r.readAt(offsets[:], 4*int64(shard)); err != nil {
		return nil, err
	}
	from, to := binary.BigEndian.Uint32(offsets[:]), binary.BigEndian.Uint32(offsets[4:])
	if from < headerBytes || from > to || to > maxFileBytes {
		return nil, errDamaged
	}
	packed := make([]byte, to-from)
	if err := r.readAt(packed, int64(from)); err != nil {
		return nil, err
	}
	plain, err := decompressor.DecodeAll(frameWithUnits(packed), nil)
	if err != nil {
		return nil, errDamaged
	}
	return plain, nil
}

// frameWithUnits returns the part of a packed shard that counts. A cluster that went from format 8 straight to 10 wrote each shard
// twice: whole, in a frame that a decompressor skips, and then without units. The log names files by their sums, so they stay as they are.
func frameWithUnits(packed []byte) []byte {
	var h zstd.Header
	if rest, err := h.DecodeAndStrip(packed); err == nil && h.Skippable && int(h.SkippableSize) <= len(rest) {
		return rest[:h.SkippableSize]
	}
	return packed
}

const runBytes = 24

// A run is the parts of a stream from first to last.
type run struct{ first, last uint64 }

// runs says which parts a sheet has, by stream. A copy of the map may share its slices.
type runs map[uint64][]run

// add notes a part. A run never spans a part that went elsewhere,
// since that may be an item, and a bill would then leave it out.
func (rs runs) add(stream, number uint64) {
	own := slices.Clone(rs[stream])
	if rs.leadUpTo(stream, number) {
		own[len(own)-1].last = number
	} else {
		own = append(own, run{number, number})
	}
	rs[stream] = own
}

func (rs runs) leadUpTo(stream, number uint64) bool {
	own := rs[stream]
	return len(own) > 0 && own[len(own)-1].last == number-1
}

func (rs runs) has(stream, number uint64) bool {
	return slices.ContainsFunc(rs[stream], func(r run) bool { return r.first <= number && number <= r.last })
}

func appendRuns(data []byte, rs runs) []byte {
	for _, stream := range slices.Sorted(maps.Keys(rs)) {
		for _, r := range rs[stream] {
			for _, n := range [...]uint64{stream, r.first, r.last} {
				data = binary.BigEndian.AppendUint64(data, n)
			}
		}
	}
	return data
}

// readRuns adds those of a sheet's file to rs.
func readRuns(r checkedFile, rs runs) error {
	var offset [4]byte
	if err := r.readAt(offset[:], 4*shards); err != nil {
		return err
	}
	from := int64(binary.BigEndian.Uint32(offset[:]))
	if from > r.size || (r.size-from)%runBytes != 0 {
		return errDamaged
	}
	packed := make([]byte, r.size-from)
	if err := r.readAt(packed, from); err != nil {
		return err
	}
	for b := range slices.Chunk(packed, runBytes) {
		stream := binary.BigEndian.Uint64(b)
		rs[stream] = append(rs[stream], run{binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])})
	}
	return nil
}
