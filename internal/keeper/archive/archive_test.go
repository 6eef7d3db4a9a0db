package archive

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openAt(t *testing.T, dir string, now time.Time) *Archive {
	t.Helper()
	a, err := Open(Config{
		Dir: dir, Clock: clock.New(time.Second), Logger: slog.New(slog.DiscardHandler),
		Settled: func() time.Time { return now }, IsTenant: func([]byte) bool { return true },
	})
	check(t, err)
	return a
}

func dayOf(t time.Time) int64 { return int64(usage.HourOf(t.UnixNano()).Day()) }

func writeFile(t *testing.T, dir string, k key, data []byte) (path string) {
	t.Helper()
	path = filepath.Join(dir, newFile(k, 1, data).String())
	check(t, os.WriteFile(path, data, 0o600))
	return path
}

func billed(t *testing.T, a *Archive, period v1.UsagePeriod) (allowed uint64) {
	t.Helper()
	rows, _, err := a.Usage(t.Context(), Query{Period: period, To: time.Now().AddDate(50, 0, 0)}, Cursor{})
	check(t, err)
	for _, row := range rows {
		allowed += row.Allowed
	}
	return allowed
}

// A keeper of format 7 saved one call, took two more reports, and crashed.
func TestAReportThatAnOlderReleaseTookOutlivesACrashAndCountsOnce(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	hour, day := key{hourSheet, int64(usage.HourOf(now.UnixNano())), 1}, key{daySheet, dayOf(now), 2}
	saved, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 1}})
	writeFile(t, dir, hour, saved)
	writeFile(t, dir, day, saved)
	for _, version := range []uint64{2, 3} {
		record := usage.AppendRow(fmt.Appendf(nil, "%s %s \n", file{key: hour, version: version}, file{key: day, version: version}), "acme", usage.Counts{Allowed: 10})
		check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("taken.%016x", xxhash.Sum64(record))), record, 0o600))
	}
	var a *Archive
	for range 2 { // each start finds the same records, as after a crash before they are removed
		a = openAt(t, dir, now)
		if hours, days := billed(t, a, v1.UsagePeriod_USAGE_PERIOD_HOUR), billed(t, a, v1.UsagePeriod_USAGE_PERIOD_DAY); hours != 21 || days != 21 {
			t.Errorf("of 21 calls, the hours have %d and the days %d", hours, days)
		}
	}
	a.journal.trim(now)
	if left, _ := filepath.Glob(filepath.Join(dir, "taken.*")); len(left) > 0 {
		t.Errorf("records outlast their save: %v", left)
	}
}

// A gate of format 7 left the report on its disk. A keeper that stopped after its receipt could take the only copy with it.
func TestAnOldReportIsAcknowledgedOnlyOnceTheLogNamesItsFiles(t *testing.T) {
	r := newRig(t)
	report := func(ticket, id, calls uint64) *nodev1.UsageReport {
		return &nodev1.UsageReport{Ticket: ticket, Id: id, Hour: int64(r.hour()), Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: calls})}
	}
	for range 2 {
		if r.fileOldReport("a/gates", report(0, 7, 1)) {
			t.Error("the gate may forget a report that is on one disk")
		}
	}
	if r.writer.adopt(t.Context()); !r.fileOldReport("a/gates", report(0, 7, 1)) {
		t.Error("the gate must keep a report that the log has")
	}
	if r.fileOldReport("a/gates", report(0, 0, 10)) {
		t.Error("the gate may forget a report with no id, which is not counted")
	}
	if !r.fileOldReport("a/gates", report(5, 8, 100)) {
		t.Error("the gate is sent elsewhere with a report that a keeper may have counted")
	}
	r.expectBills("at the end", 1)
}

func TestAMonthIsNeverShownInPart(t *testing.T) {
	dir, january := t.TempDir(), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	data, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 100}})
	for day := range int64(31) {
		writeFile(t, dir, key{daySheet, dayOf(january) + day, 1}, data)
	}
	for age, want := range map[int]uint64{100: 3100, 420: 3100, 431: 3100, 432: 0, 450: 0} {
		if got := billed(t, openAt(t, dir, january.AddDate(0, 0, age)), v1.UsagePeriod_USAGE_PERIOD_MONTH); got != want {
			t.Errorf("%d days on, January has %d calls, want %d", age, got, want)
		}
	}
}

func TestTheMonthsHaveEveryDayOfTheLast400OnAnyDate(t *testing.T) {
	const days = 440
	dir, first := t.TempDir(), time.Date(2027, 1, 12, 0, 0, 0, 0, time.UTC)
	data, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 1}})
	for day := range int64(days) {
		writeFile(t, dir, key{daySheet, dayOf(first) + day, 1}, data)
	}
	now := first
	a := openAt(t, dir, now)
	a.Settled = func() time.Time { return now }
	calls := func(period v1.UsagePeriod) (allowed uint64) {
		rows, _, err := a.Usage(t.Context(), Query{Tenant: "acme", Period: period, To: now.AddDate(1, 0, 0)}, Cursor{})
		check(t, err)
		for _, row := range rows {
			allowed += row.Allowed
		}
		return allowed
	}
	for age := 385; age < 500; age++ {
		now = first.AddDate(0, 0, age)
		promised := uint64(days - max(age-401, 0))
		if byMonth, byDay := calls(v1.UsagePeriod_USAGE_PERIOD_MONTH), calls(v1.UsagePeriod_USAGE_PERIOD_DAY); byMonth < promised || byMonth != byDay {
			t.Errorf("on %s the months have %d calls and the days %d, where %d are promised", now.Format(time.DateOnly), byMonth, byDay, promised)
		}
	}
}

// The tenant's name has a length at which two of the file's offsets differ in one bit. The file is damaged after it has been read once.
func TestNoFlippedBitIsBelieved(t *testing.T) {
	now := time.Now()
	for length := 13; length <= 16; length++ {
		dir, tenant := t.TempDir(), strings.Repeat("a", length)
		data, _ := encodeSheet([]string{tenant}, []usage.Counts{{Allowed: 100}})
		bits := []int{8*len(data) - 1}
		for bit := range 64 {
			bits = append(bits, 32*shardOf(tenant)+bit)
		}
		for _, bit := range bits {
			path := writeFile(t, dir, key{daySheet, dayOf(now), 1}, data)
			a := openAt(t, dir, now)
			billed(t, a, v1.UsagePeriod_USAGE_PERIOD_DAY)
			damaged := slices.Clone(data)
			damaged[bit/8] ^= 1 << (bit % 8)
			check(t, os.WriteFile(path, damaged, 0o600))
			rows, _, err := a.Usage(t.Context(), Query{Tenant: tenant, To: now.Add(time.Hour)}, Cursor{})
			if err == nil && (len(rows) != 1 || rows[0].Allowed != 100) {
				t.Errorf("with bit %d flipped, the 100 calls of %q are billed as %v", bit, tenant, rows)
			}
		}
	}
}

func TestMixedCopiesOfAFolderKeepEveryLastUse(t *testing.T) {
	dir := t.TempDir()
	one, other := usage.NewKeyUse(policy.KeyID{0, 1}, 100), usage.NewKeyUse(policy.KeyID{0, 2}, 200)
	writeFile(t, dir, bucketOf(one), one[:])
	writeFile(t, dir, bucketOf(other), other[:])
	for range 2 {
		_, data, err := openAt(t, dir, time.Now()).folder.read(bucketOf(one))
		if check(t, err); !slices.Equal(splitUses(data), []usage.KeyUse{one, other}) {
			t.Errorf("the bucket has %v", splitUses(data))
		}
	}
}

func TestAClockThatLeapsAheadDoesNotDeleteTheHistoryAtOnce(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	data, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 1}})
	for ago := range int64(30) {
		writeFile(t, dir, key{daySheet, dayOf(now) - ago, 1}, data)
	}
	a := openAt(t, dir, now)
	for range 10 {
		a.folder.removeExpired(now.AddDate(2, 0, 0))
	}
	if days := billed(t, openAt(t, dir, now), v1.UsagePeriod_USAGE_PERIOD_DAY); days != 29 {
		t.Errorf("%d days of 30 are left", days)
	}
}

func TestAStopHandsOverUsesThatWereSavedTooLatelyToBeCopied(t *testing.T) {
	a, use := openAt(t, t.TempDir(), time.Now()), usage.NewKeyUse(policy.KeyID{1}, 100)
	a.keys.add(use[:])
	_, err := a.keys.saveNext()
	check(t, err)
	if handed, err := a.keys.savePending(); err != nil || !slices.Equal(handed, use[:]) {
		t.Errorf("it hands over %v, %v", handed, err)
	}
}

// Gates report a key of each bucket at every start, and the keeper stops after it has saved eight buckets.
func TestEveryBucketOfLastUsesHasItsTurnThoughTheKeeperRestartsOften(t *testing.T) {
	dir := t.TempDir()
	var uses []byte
	for bucket := range byte(keyBuckets) {
		use := usage.NewKeyUse([16]byte{bucket}, 1)
		uses = append(uses, use[:]...)
	}
	for range keyBuckets / 8 {
		keys := openAt(t, dir, time.Now()).keys
		keys.add(uses)
		for range 8 {
			_, err := keys.saveNext()
			check(t, err)
		}
		_, err := keys.savePending()
		check(t, err)
	}
	if files, _ := openAt(t, dir, time.Now()).folder.since(0); len(files) != keyBuckets {
		t.Errorf("%d buckets have been saved", len(files))
	}
}

// A keeper that has been removed gets no proofs. It can enter no part, so the gate must go on to another.
func TestAKeeperThatIsOutOfTouchRefusesReports(t *testing.T) {
	r := newRig(t)
	r.enter(true)
	isRefused := func() bool {
		return r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Claim: &nodev1.UsageClaim{Start: 1}}).Refused
	}
	if isRefused() {
		t.Fatal("a keeper that is in touch refuses a report")
	}
	r.Proven = func() time.Duration { return 0 }
	if !isRefused() {
		t.Error("a keeper that has no proof takes a report")
	}
}
