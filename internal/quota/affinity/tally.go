// Package affinity finds out whether a region's proxies route calls by shard, and to which gates.
//
// Each kind of proxy hashes in its own way, so nobody tells the gates. Instead every gate notes which
// accounts it gets calls for, and sends that tally to its keepers every few seconds. A keeper lays the
// tallies of a region side by side, and proposes an owner for each shard whose accounts are seen at only one gate.
//
// Tallies count accounts and not calls, because one busy tenant that is spread over all gates may send
// more calls than all the rest of its shard.
//
// Nothing here bears on the bound, and it does no I/O. A wrong owner only makes calls wait for a neighbour.
package affinity

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// Round is how long a tally covers. In that time a gate reviews every account that is getting calls.
const Round = tuning.ReviewEvery

// busyCalls is how many calls in a round show that it is not by chance that another gate got none.
const busyCalls = 8

// A Tally has 64 bits for each shard, and each account stands for one of its shard's bits.
// Rounds begin at multiples of Round on the wall clock, so the tallies of a region cover the same time.
type Tally struct {
	round     int64                  // the wall time at which it began, divided by Round
	called    [account.Shards]uint64 // the accounts that had a call in this round
	busy      [account.Shards]uint64 // those of them that had busyCalls or more
	anyCalled bool                   // some bit is set
}

// Note records the demand that a gate found when it reviewed an account.
func (t *Tally) Note(a *account.Account, d tuning.Demand) {
	const lately = float32(Round / time.Second)
	if d.Idle > 1.1*lately { // a review comes a little late
		return
	}
	bit := uint64(1) << (a.ID * 0x9e3779b9 >> 26) // Fibonacci hashing, to six bits
	t.called[a.Shard], t.anyCalled = t.called[a.Shard]|bit, true
	if d.Established && d.Steady*lately >= busyCalls {
		t.busy[a.Shard] |= bit
	}
}

// Take returns the tally of a round that has just ended, and starts the next. At other times it returns nil.
func (t *Tally) Take(now account.Time) *nodev1.Tally {
	round := int64(now.Sub(0) / Round)
	if round == t.round {
		return nil
	}
	ended, taken := *t, &nodev1.Tally{Round: t.round}
	if ended.anyCalled {
		taken.Called, taken.Busy = ended.called[:], ended.busy[:]
	}
	*t = Tally{round: round}
	return taken
}
