package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// newDisks gives every keeper an empty disk in turn, each as soon as the last is current. No gate crashes, so no call may be lost.
func newDisks(s *stage) {
	for _, keeper := range s.keepers {
		s.do("wipe", keeper.Name)
		s.repair()
	}
}

// longHistory gives the cluster an age, and replaces every disk again. Then all five regions lose power, and every
// copy that a build of format 6 would not have synced comes back empty. A bill must be what it was, or be refused for a while.
func longHistory(s *stage) {
	const days = 60
	daysOf := func(keeper node) []string {
		paths, _ := filepath.Glob(filepath.Join(s.dir, keeper.Name, "data", "usage", "day.*"))
		return paths
	}
	today := s.awaitBill(s.keepers[0])
	s.do("stop", "all")
	for _, keeper := range s.keepers {
		for _, path := range daysOf(keeper) {
			name := strings.SplitN(filepath.Base(path), ".", 3)
			day, _ := strconv.Atoi(name[1])
			data, err := os.ReadFile(path)
			for ago := 1; ago <= days; ago++ { // two days apart, in case the run has crossed midnight
				err = errors.Join(err, os.WriteFile(filepath.Join(filepath.Dir(path), fmt.Sprintf("day.%d.%s", day-2*ago, name[2])), data, 0o600))
			}
			s.err = errors.Join(s.err, err)
		}
	}
	s.repair()
	whole := s.awaitBill(s.keepers[0])
	s.expect("files that are put back are billed", len(today) > 0 && len(whole) == len(today)*(days+1), true)
	everyBillIsWhole := func(when string) {
		for _, keeper := range s.keepers {
			s.expect("the first bill "+when+" is whole", maps.Equal(s.awaitBill(keeper), whole), true)
		}
	}

	newDisks(s)
	everyBillIsWhole("after every disk was replaced")

	s.do("kill", "all")
	for i, keeper := range s.keepers {
		for n, path := range daysOf(keeper) {
			if n%len(s.keepers) != i {
				s.err = errors.Join(s.err, os.Truncate(path, 0))
			}
		}
	}
	s.do("start", "all")
	everyBillIsWhole("after a loss of power")
}

// awaitBill returns the first bill by the day that a keeper does not refuse, or nil if it gives none for three minutes.
func (s *stage) awaitBill(keeper node) map[string]counts {
	for deadline := now() + 3*time.Minute; !s.stopped && now() < deadline && sleep(s.ctx, 200*time.Millisecond); {
		if b, ok := s.readBill(keeper, "DAY", ""); ok {
			return b.Rows
		}
	}
	return nil
}

// unsynced is the fourth audit's failing run. A real earlier build is upgraded, the format is raised, and 11 s later all five regions
// lose power. One machine cannot drop a process's unsynced writes, so it undoes those that usage has.
func unsynced(s *stage) {
	s.wait(20)
	for _, node := range slices.Concat(s.keepers, s.gates) {
		s.do("upgrade", node.Name)
		s.repair()
	}
	copied := map[string]bool{}
	for _, keeper := range s.keepers {
		for _, path := range s.usageFiles(keeper) {
			copied[filepath.Base(path)] = true
		}
	}
	s.run("tollgate", "upgrade", "finish", "--admin", s.keepers[0].Admin, "--token", s.token)
	s.wait(11)
	s.billsFrom = now()
	s.do("kill", "all")

	// Format 6 synced a file only at its writer. Format 8 syncs a draft, but not the renaming by which that comes to count.
	whole, emptied := map[string]bool{}, 0
	for _, i := range s.rand.Perm(len(s.keepers)) {
		for _, path := range s.usageFiles(s.keepers[i]) {
			switch name := filepath.Base(path); {
			case copied[name] && whole[name]:
				s.err, emptied = errors.Join(s.err, os.Truncate(path, 0)), emptied+1
			case copied[name]:
				whole[name] = true
			case !strings.HasPrefix(name, "keys.") && !hasEarlierVersion(copied, name):
				s.err = errors.Join(s.err, os.Rename(path, filepath.Join(filepath.Dir(path), "draft.0-0."+name)))
			}
		}
	}
	s.expect("lost writes were put to the test", emptied >= 20, true)
	s.repair()
	s.wait(70) // so that bills are read which must have every call from before the power cut
}

// hasEarlierVersion reports whether a file is a later version of one among some names.
func hasEarlierVersion(names map[string]bool, name string) bool {
	sheet := strings.Join(strings.Split(name, ".")[:3], ".")
	return slices.ContainsFunc(slices.Collect(maps.Keys(names)), func(other string) bool { return strings.HasPrefix(other, sheet) })
}

// usageFiles returns a keeper's sheets and files of last uses.
func (s *stage) usageFiles(keeper node) (paths []string) {
	for _, kind := range []string{"hour", "day", "keys"} {
		more, _ := filepath.Glob(filepath.Join(s.dir, keeper.Name, "data", "usage", kind+".*[0-9a-f][0-9a-f][0-9a-f][0-9a-f]"))
		paths = append(paths, more...)
	}
	return paths
}
