package archive

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func takeReport(t *testing.T, a *Archive, hour usage.Hour, id, calls uint64) {
	t.Helper()
	if !a.intake.add(&nodev1.UsageReport{Hour: int64(hour), Id: id, Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: calls})}, maxOpenSheets) {
		t.Fatal("refused")
	}
}

func hoursAndDays(t *testing.T, a *Archive) (hours, days uint64) {
	t.Helper()
	return billed(t, a, v1.UsagePeriod_USAGE_PERIOD_HOUR), billed(t, a, v1.UsagePeriod_USAGE_PERIOD_DAY)
}

// The reports are of two hours of one day. One is from a gate's disk, and the last is saved by the start after a crash.
func TestBeforeFormat8TheHoursAddUpToTheDayWhicheverFilesOutlastADisk(t *testing.T) {
	now, dir := time.Now(), t.TempDir()
	hour := usage.HourOf(now.UnixNano()) &^ 1
	a, versions := openAt(t, dir, now), map[file][]byte{}
	keep := func() {
		a.save()
		files, _ := a.folder.since(0)
		for _, listed := range files {
			f, data, err := a.folder.read(listed.key)
			check(t, err)
			versions[f] = data
		}
	}
	takeReport(t, a, hour, 0, 1)
	takeReport(t, a, hour+1, 0, 10)
	takeReport(t, a, hour, 7, 100)
	keep()
	takeReport(t, a, hour, 0, 1000)
	a = openAt(t, dir, now)
	keep()

	var files []file
	for f := range versions {
		files = append(files, f)
	}
	for subset := range 1 << len(files) {
		other := t.TempDir()
		check(t, os.WriteFile(filepath.Join(other, copiedMark), nil, 0o600))
		for i, f := range files {
			if subset>>i&1 == 1 {
				check(t, os.WriteFile(filepath.Join(other, f.String()), versions[f], 0o600))
			}
		}
		hours, days := hoursAndDays(t, openAt(t, other, now))
		possible := []uint64{0, 1, 10, 11, 100, 101, 110, 111, 1001, 1011, 1101, 1111}
		if hours != days || !slices.Contains(possible, days) || subset == 1<<len(files)-1 && days != 1111 {
			t.Fatalf("with the files %b of %v, the hours have %d calls and the days %d", subset, files, hours, days)
		}
	}
}

// The other keeper sends one file of the two, and is not heard from again.
func TestAKeeperThatCopiesOneTwinHasBoth(t *testing.T) {
	for _, sent := range []kind{hourSheet, daySheet} {
		now := time.Now()
		lost := openAt(t, t.TempDir(), now)
		takeReport(t, lost, usage.HourOf(now.UnixNano()), 0, 42)
		lost.save()
		files, _ := lost.folder.since(0)
		f := files[slices.IndexFunc(files, func(f file) bool { return f.kind == sent })]

		ca, err := pki.NewAuthority()
		check(t, err)
		other, err := ca.Issue(pki.Identity{Name: "b/keeper", Role: pki.Keeper})
		check(t, err)
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		a := openAt(t, t.TempDir(), now)
		a.Credentials, err = ca.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper})
		check(t, err)
		a.Members = func() []*nodev1.Member { return []*nodev1.Member{{Name: "b/keeper", Address: l.Addr().String()}} }
		a.CatchingUp = func() bool { return false }
		lanes := link.NewServer(other)
		lanes.Handle(lane, pki.Keeper, func(_ context.Context, conn *link.Conn) {
			for r := new(nodev1.ArchiveRequest); conn.Recv(r) == nil; {
				if r.File != "" {
					_ = lost.copier.sendFile(conn, f.key)
				} else if r.After == 0 {
					conn.Send(&nodev1.ArchiveList{Generation: 1, Names: []string{f.String()}})
				}
			}
		})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { lanes.Serve(t.Context(), l) })
		running.Go(func() { a.copier.run(t.Context()) })

		await(t.Context(), time.Minute, func() bool { return !a.folder.lacks(f) })
		if hours, days := hoursAndDays(t, a); hours != 42 || days != 42 {
			t.Errorf("with only the %s's file sent, the hours have %d calls and the days %d", sent, hours, days)
		}
	}
}

// An older build gave an hour's sheet and its day's different ids, so a twin of either would count their calls again.
func TestAnOlderBuildsSheetsGetNoTwins(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	data, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 42}})
	writeFile(t, dir, key{hourSheet, int64(usage.HourOf(now.UnixNano())), 1}, data)
	writeFile(t, dir, key{daySheet, dayOf(now), 2}, data)
	if hours, days := hoursAndDays(t, openAt(t, dir, now)); hours != 42 || days != 42 {
		t.Errorf("of 42 calls, the hours have %d and the days %d", hours, days)
	}
}

// A report from a gate's disk names its own files, so a keeper of an older build may have made either of them with no mark.
func TestAReportThatTwoBuildsHaveFiledCountsOnce(t *testing.T) {
	now := time.Now()
	hour := usage.HourOf(now.UnixNano())
	ofHour, ofDay := twinKeys(int64(hour), 7)
	plain, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 42}})
	contents := [][]byte{nil, plain, asTwin(plain, int64(hour))}
	for i := range len(contents) * len(contents) {
		dir := t.TempDir()
		for k, data := range map[key][]byte{ofHour: contents[i/len(contents)], ofDay: contents[i%len(contents)]} {
			if data != nil {
				writeFile(t, dir, k, data)
			}
		}
		a := openAt(t, dir, now)
		takeReport(t, a, hour, 7, 42)
		a.save()
		if hours, days := hoursAndDays(t, openAt(t, dir, now)); hours != 42 || days != 42 {
			t.Errorf("in case %d, of 42 calls the hours have %d and the days %d", i, hours, days)
		}
	}
}

func TestADaysFileDoesNotBringBackAnHourThatHasExpired(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	a := openAt(t, dir, now)
	takeReport(t, a, usage.HourOf(now.UnixNano()), 0, 42)
	a.save()
	later := now.Add(usage.KeepHours + 2*time.Hour)
	a.folder.removeExpired(later)
	a = openAt(t, dir, later)
	files, _ := a.folder.since(0)
	f, data, err := a.folder.read(files[0].key)
	check(t, err)
	check(t, a.putTwin(f, data)) // as when it is copied
	if files, _ = a.folder.since(0); len(files) != 1 || files[0].kind != daySheet {
		t.Errorf("the folder has %v", files)
	}
}
