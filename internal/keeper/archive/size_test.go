package archive

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

// BenchmarkFullSize has 120,000 tenants with random ids of 21 characters, which all call in five regions on each of 400 days.
func BenchmarkFullSize(b *testing.B) {
	const tenants, regions, days = 120_000, 5, 400
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	cfg := Config{Dir: b.TempDir(), Clock: clock.New(time.Second), Logger: slog.Default(), Settled: time.Now, IsTenant: func([]byte) bool { return true }}
	a, err := Open(cfg)
	must(err)
	hour := usage.HourOf(time.Now().UnixNano())
	report := &nodev1.UsagePart{Hour: int64(hour)}
	for range tenants {
		report.Rows = usage.AppendRow(report.Rows, fmt.Sprintf("acct_%016x", rand.Uint64()), usage.Counts{Allowed: 1 + rand.Uint64N(1e6), Denied: rand.Uint64N(100)})
	}
	b.Run("read a part", func(b *testing.B) {
		for b.Loop() {
			a.intake.rowsOf(report.Hour, report.Rows)
		}
	})
	rows, names, _ := a.intake.rowsOf(report.Hour, report.Rows)
	counts, version := make([]usage.Counts, len(names)), uint64(0)
	for _, row := range rows {
		counts[row.place] = row.counts
	}
	save := func() {
		data, _ := encodeSheet(names, counts)
		version++
		must(a.folder.put(newFile(key{daySheet, int64(hour.Day()), 1}, version, data), data))
	}
	save()
	b.Run("save a sheet", func(b *testing.B) {
		for b.Loop() {
			save()
		}
	})

	files, _ := a.folder.since(0)
	info, err := os.Stat(a.folder.path(files[0]))
	must(err)
	b.Logf("a sheet has %d bytes", info.Size())
	for i := range int64(days * regions) { // links, so that they take no room and are all in the cache
		f := file{key{daySheet, int64(hour.Day()) - 1 - i/regions, uint64(i)}, 1, files[0].sum}
		must(os.Link(a.folder.path(files[0]), a.folder.path(f)))
		a.folder.files[f.key] = entry{f, 1}
	}
	ask := func(name string, q Query) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for next := new(Cursor); next != nil; {
					_, next, err = a.Usage(b.Context(), q, *next)
					must(err)
				}
			}
		})
	}
	month := time.Now().AddDate(0, -2, 0)
	ask("a tenant's 30 days", Query{Tenant: "acme", From: time.Now().AddDate(0, 0, -30), To: time.Now()})
	ask("a tenant's 400 days", Query{Tenant: "acme", To: time.Now()})
	ask("export a month", Query{Period: v1.UsagePeriod_USAGE_PERIOD_MONTH, From: month, To: month.Add(time.Second)})
}
