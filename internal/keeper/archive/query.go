package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/usage"
)

// A page ends once it has so many rows, or has read so many shards of files.
const pageRows, pageReads = 5000, 5000

// A Query asks for the usage of a tenant, or of all if that is empty, in the periods that overlap a time.
type Query struct {
	Tenant   string
	Period   v1.UsagePeriod
	From, To time.Time
}

// A Cursor is a place in the answer to a query. The zero value is its start.
type Cursor struct {
	Start int64 // of a period, in Unix seconds
	Shard int
}

// A span is one period of an answer, with the sheets that it is the sum of.
type span struct {
	start, end time.Time
	sheets     []key
	hasItems   bool // some of them are itemized
}

// Usage returns a page of rows, in order of time. next is nil after the last page.
func (a *Archive) Usage(ctx context.Context, q Query, from Cursor) (rows []*v1.Usage, next *Cursor, err error) {
	first, last, reads := 0, shards-1, 0
	if q.Tenant != "" {
		first, last = shardOf(q.Tenant), shardOf(q.Tenant)
	}
	for _, s := range a.periods(q) {
		for shard := first; shard <= last; shard++ {
			if cmp.Or(cmp.Compare(s.start.Unix(), from.Start), cmp.Compare(shard, from.Shard)) < 0 {
				continue
			} else if len(rows) >= pageRows || reads >= pageReads {
				return rows, &Cursor{s.start.Unix(), shard}, nil
			}
			more, err := a.sum(s, shard, q.Tenant)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return nil, nil, err
			}
			rows, reads = append(rows, more...), reads+len(s.sheets)
		}
	}
	return rows, nil, nil
}

// row returns the period of the row that a sheet counts in, if it is part of the answer.
//
// Expired files are removed one by one, and a month's first days go before its last. A month is shown whole or left out, and so are its days.
func (q Query) row(k key, now time.Time) (start, end time.Time, wanted bool) {
	start, end = k.span()
	first := key{kind: daySheet, number: k.number - int64(start.Day()-1)}
	switch q.Period {
	case v1.UsagePeriod_USAGE_PERIOD_HOUR:
		first = key{kind: hourSheet, number: k.number}
	case v1.UsagePeriod_USAGE_PERIOD_MONTH:
		start = start.AddDate(0, 0, 1-start.Day())
		end = start.AddDate(0, 1, 0)
	}
	return start, end, k.kind == first.kind && !first.expired(now) && end.After(q.From) && start.Before(q.To)
}

func (a *Archive) periods(q Query) []*span {
	files, _ := a.folder.since(0)
	found, now := map[int64]*span{}, a.Settled()
	for _, f := range files {
		if start, end, wanted := q.row(f.key, now); wanted {
			s := cmp.Or(found[start.Unix()], &span{start: start, end: end})
			found[start.Unix()], s.sheets = s, append(s.sheets, f.key)
			s.hasItems = s.hasItems || f.version == itemized
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b *span) int { return a.start.Compare(b.start) })
}

// sum adds up one shard of a span's sheets, for one tenant or for all.
func (a *Archive) sum(s *span, shard int, only string) (rows []*v1.Usage, err error) {
	sums := map[string]*usage.Counts{}
	add := func(tenant []byte, c usage.Counts) {
		if only != "" && string(usage.TenantOfRow(tenant)) != only {
			return
		}
		if sums[string(tenant)] == nil {
			sums[string(tenant)] = new(usage.Counts)
		}
		sums[string(tenant)].Add(c)
	}
	items, summed := map[itemRow]usage.Counts{}, runs{}
	for _, k := range s.sheets {
		if err := a.folder.use(k, func(f file, r checkedFile) error {
			if f.version == itemized {
				return readItems(r, shard, items)
			} else if !s.hasItems {
				return readShard(r, shard, add)
			}
			return cmp.Or(readShard(r, shard, add), readRuns(r, summed))
		}); err != nil {
			return nil, err
		}
	}
	for row, c := range items {
		if !summed.has(row.stream, row.number) {
			add([]byte(row.tenant), c)
		}
	}
	start, end := timestamppb.New(s.start), timestamppb.New(s.end)
	for _, name := range slices.Sorted(maps.Keys(sums)) { // a tenant's meters come straight after it
		tenant, meter := usage.SplitRowName(name)
		if len(rows) == 0 || rows[len(rows)-1].Tenant != tenant {
			rows = append(rows, &v1.Usage{Tenant: tenant, Start: start, End: end})
		}
		switch row, c := rows[len(rows)-1], sums[name]; {
		case meter == "":
			row.Allowed, row.Denied, row.Limited, row.Units = c.Allowed, c.Denied, c.Limited, c.Units()
		case row.Meters == nil:
			row.Meters = map[string]uint64{meter: c.Units()}
		default:
			row.Meters[meter] = c.Units()
		}
		if row, credit := rows[len(rows)-1], sums[name].Credit(); credit > 0 {
			if row.Overcharged == nil {
				row.Overcharged = map[string]uint64{}
			}
			row.Overcharged[meter] = credit
		}
	}
	return rows, nil
}
