package archive

import (
	"slices"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// No other keeper takes the use, so only this one's disk can keep it.
func TestAUseOutlastsACrashThoughAMillionWait(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crowded bool) {
		dir, use := t.TempDir(), usage.NewKeyUse(policy.KeyID{1}, 100)
		a := openAt(t, dir, time.Now())
		ca, err := pki.NewAuthority()
		check(t, err)
		a.Credentials, err = ca.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper})
		check(t, err)
		a.Members = func() []*nodev1.Member { return []*nodev1.Member{{Name: "a/keeper"}, {Name: "b/keeper"}} }
		a.unshared.packed = map[string][]byte{"b/keeper": nil} // which has taken all that it was offered so far
		if crowded {
			a.keys.add(make([]byte, maxSharedUses*usage.KeyUseSize))
		}
		isTaken, isPassedOn := a.takeUses(use[:])
		if !isTaken {
			t.Fatal("the use was refused")
		}
		var saving sync.WaitGroup
		defer saving.Wait()
		a.keys.writing.Lock() // the disk is slow
		time.AfterFunc(2*copyWait, a.keys.writing.Unlock)
		a.secureUses(use[:], isPassedOn, &saving)
		if !slices.Contains(waiting(openAt(t, dir, time.Now())), use) {
			t.Error("the use had its receipt, and is lost")
		}
	})
}
