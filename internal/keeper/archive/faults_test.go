package archive

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/atomicfile/faulttest"
	"github.com/tollgate/tollgate/internal/usage"
)

func TestNoFailedOperationLosesWhatAKeeperLeft(t *testing.T) {
	faulttest.Each(t, func(t *testing.T, dir string, faulty func(func())) {
		now := time.Now()
		uses, _ := stopWithUses(t, dir)
		a, day := openAt(t, dir, now), key{daySheet, dayOf(now), 2}
		a.inbox.streams[1] = []heldPart{{UsagePart: &nodev1.UsagePart{Stream: 1, Number: 1}}}
		check(t, a.inbox.save())
		check(t, atomicfile.XXHash.Write(a.rosterPath(7), &nodev1.Roster{History: 7}))
		record := usage.AppendRow(fmt.Appendf(nil, "%s \n", file{key: day, version: 1}), "acme", usage.Counts{Allowed: 10})
		check(t, os.WriteFile(a.journal.path(record), record, 0o600))
		hasAll := func() bool {
			return len(a.inbox.streams[1]) == 1 && len(a.rosters.files) == 1 && slices.Equal(waiting(a), uses) && billed(t, a, v1.UsagePeriod_USAGE_PERIOD_DAY) == 10
		}
		faulty(func() {
			if a = openAt(t, dir, now); !hasAll() && !a.folder.progress().unsaved {
				t.Error("the keeper lacks something, and lets bills succeed")
			}
			a.keys.savePending()
			a.inbox.save()
		})
		if a.takeLeftovers(); !hasAll() || a.folder.progress().unsaved {
			t.Error("the keeper has not taken up its files once it can read them")
		}
		if a = openAt(t, dir, now); !hasAll() || len(a.folder.unmended()) > 0 {
			t.Error("the next start lacks something")
		}
	})
}

func TestAnIntactFileThatWasSetAsideIsTakenBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		dir, now := t.TempDir(), time.Now()
		day := key{daySheet, dayOf(now), 2}
		data, _ := encodeSheet([]string{"acme"}, []usage.Counts{{Allowed: 3}})
		writeFile(t, dir, day, data)
		a := openAt(t, dir, now)
		if a.folder.setAside(newFile(day, 1, data)); restarts {
			a = openAt(t, dir, now)
		}
		if a.rereadSuspects(); billed(t, a, v1.UsagePeriod_USAGE_PERIOD_DAY) != 3 || len(a.folder.unmended()) > 0 {
			t.Errorf("the file is still missing (after a restart: %v)", restarts)
		}
	}
}

func TestAFileOfLastUsesThatVanishesIsToBeCopiedAgain(t *testing.T) {
	r, use := newRig(t), usage.NewKeyUse(policy.KeyID{1}, 100)
	_, err := r.keys.merge(bucketOf(use), []usage.KeyUse{use})
	check(t, err)
	r.turn()
	check(t, os.Remove(r.folder.path(newFile(bucketOf(use), 0, use[:]))))
	if r.turn(); r.Losses() != 1 {
		t.Error("the keeper still counts as level with those that have the file")
	}
}

func TestAnEndedPeriodIsWholeThoughTheQueryGoesOn(t *testing.T) {
	for _, period := range []v1.UsagePeriod{v1.UsagePeriod_USAGE_PERIOD_HOUR, v1.UsagePeriod_USAGE_PERIOD_DAY, v1.UsagePeriod_USAGE_PERIOD_MONTH} {
		synctest.Test(t, func(t *testing.T) {
			q := Query{Period: period, From: time.Now(), To: time.Now().AddDate(1, 0, 0)}
			_, end := q.periodAt(time.Now())
			time.Sleep(time.Until(end) - 10*time.Second)
			r := newRig(t)
			for _, step := range []struct {
				sinceEnd      time.Duration
				claims, whole bool
			}{{-8 * time.Second, true, true}, {-time.Second, true, false}, {3 * time.Second, false, false}, {40 * time.Second, false, false}, {41 * time.Second, true, true}} {
				time.Sleep(time.Until(end.Add(step.sinceEnd)))
				if r.passUntil(time.Now()); step.claims {
					r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
				}
				r.turn()
				r.view(func(v *store.View) {
					if doubt := r.Doubt(v, q); (doubt == nil) != step.whole {
						t.Errorf("%v after the end of a %v, the doubt is %v", step.sinceEnd, period, doubt)
					}
				})
			}
		})
	}
}
