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
	"sync/atomic"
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
	round  int64                  // the wall time at which it began, divided by Round
	called [account.Shards]uint64 // the accounts that had a call in this round
	busy   [account.Shards]uint64 // those of them that had busyCalls or more

	// calls is what NoteCall has seen. The nth word of a shard has the accounts that had more than n calls.
	calls [account.Shards][busyCalls]atomic.Uint64
}

// NoteCall records a call from a client. It takes the place of Note in an owned region, where a gate's demand
// shows which calls it charged, and not which it was sent by proxies. It may be called from any goroutine.
func (t *Tally) NoteCall(shard uint16, id uint32) {
	words, bit := &t.calls[shard], bitOf(id)
	if words[busyCalls-1].Load()&bit != 0 {
		return
	}
	for i := range words {
		if words[i].Load()&bit == 0 {
			words[i].Or(bit)
			return
		}
	}
}

// bitOf chooses an account's bit by Fibonacci hashing.
func bitOf(id uint32) uint64 { return 1 << (id * 0x9e3779b9 >> 26) }

// Note records the demand that a gate found when it reviewed an account.
func (t *Tally) Note(a *account.Account, d tuning.Demand) {
	const lately = float32(Round / time.Second)
	if d.Idle > 1.1*lately { // a review comes a little late
		return
	}
	bit := bitOf(a.ID)
	t.called[a.Shard] |= bit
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
	called, busy, taken := t.called, t.busy, &nodev1.Tally{Round: t.round}
	for shard := range t.calls {
		if words := &t.calls[shard]; words[0].Load() != 0 {
			called[shard] |= words[0].Load()
			busy[shard] |= words[busyCalls-1].Load()
			for i := range words {
				words[i].Store(0)
			}
		}
	}
	if called != [account.Shards]uint64{} {
		taken.Called, taken.Busy = called[:], busy[:]
	}
	t.round = round
	clear(t.called[:])
	clear(t.busy[:])
	return taken
}
