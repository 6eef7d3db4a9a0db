package main

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// The trail is in the order of versions, and a record's time is when its keeper was asked, by that keeper's clock.
func TestAnOlderRecordDoesNotHideRecentOnesBehindIt(t *testing.T) {
	now := time.Now()
	recent, slow, old := time.Minute, 10*time.Minute+15*time.Second, time.Hour
	ages := slices.Concat([]time.Duration{recent, old, recent}, slices.Repeat([]time.Duration{slow}, 500),
		[]time.Duration{recent}, slices.Repeat([]time.Duration{old}, 5000))
	read := 0
	trail := func(yield func(*tollgatev1.AuditRecord, error) bool) {
		for i, age := range ages {
			if read++; !yield(&tollgatev1.AuditRecord{Version: uint64(len(ages) - i), Time: timestamppb.New(now.Add(-age))}, nil) {
				return
			}
		}
	}
	since, err := parseSince("10m", now)
	if err != nil {
		t.Fatal(err)
	}
	shown := 0
	for range since.of(trail) {
		shown++
	}
	if shown != 3 || read > 1000 {
		t.Errorf("it showed %d of the 3 recent records, and read %d of %d", shown, read, len(ages))
	}
}

// One keeper's clock is ahead, or the log's time has been put back, so any number of old records can follow a recent one.
func TestASearchByTimeEndsOnlyWhereNoEarlierRecordIsRecent(t *testing.T) {
	now := time.Now()
	ages := slices.Concat(slices.Repeat([]time.Duration{time.Hour}, 500), []time.Duration{time.Minute}, slices.Repeat([]time.Duration{time.Hour}, 5000))
	read := 0
	trail := func(yield func(*tollgatev1.AuditRecord, error) bool) {
		for i, age := range ages {
			r := &tollgatev1.AuditRecord{Version: uint64(len(ages) - i), Time: timestamppb.New(now.Add(-age)), LatestTime: timestamppb.New(now.Add(-slices.Min(ages[i:])))}
			if read++; !yield(r, nil) {
				return
			}
		}
	}
	shown := 0
	for range (cutoff{time: now.Add(-10 * time.Minute)}).of(trail) {
		shown++
	}
	if shown != 1 || read != 502 {
		t.Errorf("it showed %d of the one recent record, and read %d", shown, read)
	}
}
