package archive

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/usage"
)

// The store takes no part twice, but a restore, a vouch or a rollback can make it forget one. If the file with that part
// turns up only after the gate has sent it again, two sheets have it, and it cannot be taken out of a sum.
//
// So a keeper adds a part to a sum only if it has been in touch with a majority ever since the gate made that part. No past
// was lost meanwhile, since that takes most voters down. Every other part goes in an itemized sheet, where it stays apart.
// A bill counts an item once however many sheets have it, and not at all if a sheet of sums has its part.
//
//	item = stream:u64, number:u64, length:u32, the part's rows that belong to the shard
//
// All the parts of a cumulative stream have the number zero there, and the largest of their counts is the one that counts.

const (
	// itemized is the version of an itemized sheet, which is written once. No sheet of sums comes near it.
	itemized = 1 << 62
	// maxItemBytes in one turn keep a sheet far below maxFileBytes.
	maxItemBytes = 32 << 20

	itemHeaderBytes = 20
)

// A touch is this keeper's present stretch of proofs.
type touch struct {
	mu     sync.Mutex
	since  time.Duration // on the monotonic clock
	proven time.Duration // as last seen
	skip   uint64        // likewise, the version from which the log went on after its last recovery
}

// inTouchSince returns since when this keeper has been in touch without a break. It sees a break in any long time between two calls,
// and in a recovery, however quick.
func (a *Archive) inTouchSince() time.Duration {
	t := &a.touch
	t.mu.Lock()
	defer t.mu.Unlock()
	now, skip := a.Clock.Now().Mono, a.Store.Position().GetResumed()
	if t.proven == 0 || now-t.proven >= inTouchFor || skip != t.skip {
		t.since = now
	}
	t.proven, t.skip = a.Proven(), skip
	return t.since
}

// isItem reports whether a part must be itemized by a keeper that has been in touch since a time.
func (p heldPart) isItem(inTouchSince time.Duration) bool {
	return p.Cumulative || p.made <= inTouchSince
}

// itemsOf returns a part's item for each shard, or nil for a shard in which it has no row.
func itemsOf(p heldPart, rows []row, tenants []string) (items [shards][]byte) {
	number := p.Number
	if p.Cumulative {
		number = 0
	}
	for _, row := range rows {
		item := &items[shardOf(tenants[row.place])]
		if *item == nil {
			*item = make([]byte, itemHeaderBytes)
			binary.BigEndian.PutUint64(*item, p.Stream)
			binary.BigEndian.PutUint64((*item)[8:], number)
		}
		*item = usage.AppendRow(*item, tenants[row.place], row.counts)
		binary.BigEndian.PutUint32((*item)[16:], uint32(len(*item)-itemHeaderBytes))
	}
	return items
}

// An itemRow is one tenant's share of a part.
type itemRow struct {
	stream, number uint64
	tenant         string
}

// readItems adds one shard of an itemized sheet to rows, without counting any twice.
func readItems(r checkedFile, shard int, rows map[itemRow]usage.Counts) error {
	items, err := unpackShard(r, shard)
	for err == nil && len(items) > 0 {
		if len(items) < itemHeaderBytes {
			return errDamaged
		}
		stream, number := binary.BigEndian.Uint64(items), binary.BigEndian.Uint64(items[8:])
		end := itemHeaderBytes + int(binary.BigEndian.Uint32(items[16:]))
		if end > len(items) || usage.ReadRows(items[itemHeaderBytes:end], func(tenant []byte, c usage.Counts) {
			row := itemRow{stream, number, string(tenant)}
			had := rows[row]
			rows[row] = usage.Counts{
				Allowed: max(had.Allowed, c.Allowed), Denied: max(had.Denied, c.Denied), Limited: max(had.Limited, c.Limited),
				Extra: max(had.Extra, c.Extra), Refunded: max(had.Refunded, c.Refunded),
			}
		}) != nil {
			return errDamaged
		}
		items = items[end:]
	}
	return err
}
