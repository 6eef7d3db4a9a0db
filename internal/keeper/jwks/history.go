package jwks

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// Keepers reach a provider through different caches, and one that is out of date must not bring back a withdrawn key.
// But a provider may really go back. So a keeper saves a set alone only if it saw the address move there, and no withdrawn key returns.

// A Change is a set that a keeper has found, to be saved in place of a source's keys.
type Change struct {
	Keys    jwt.KeySet
	Retires [][]byte // the fingerprints of the present set, and of each key that this one lacks
	Needs   Agreement

	IsHearsay     bool // this keeper saw no move to it, and has had it only as a copy that is older than the log's set
	IsUnreachable bool // it has found no set to save, and the present one is to go if it is outlasted
}

// An Agreement is how many keepers must have found a set before it is saved.
type Agreement int

const (
	AnyKeeper   Agreement = iota // it is the first set, or this keeper saw the move to it, and it brings back no key
	MostKeepers                  // it goes back, or this keeper's cache may only be behind
	EveryKeeper                  // it goes back, and this keeper's cache may only be behind
)

// ErrUnconfirmed is the error of a Save that too few keepers agree with so far.
var ErrUnconfirmed = errors.New("the address serves keys that had been replaced, and too few keepers see that, so a cache may be out of date")

// patience is how long a set must be served before a keeper stops waiting for one that saw the move to it, which may have died.
const patience = 10 * time.Minute

// A history is what one keeper has seen of an issuer's keys since it started.
type history struct {
	saved   string    // the log's set
	savedAt time.Time // when that was seen to replace another
	retired string    // fingerprints, for a cluster whose format has no room for them in the log

	served, servedBefore string // the address's latest set, and the last that differed from it
	servedSince          time.Time
	wasSaved             bool // the log has had the served set since then
	hasDissented         bool // the log may count this keeper for a set that goes back
}

func (h *history) noteSaved(keys string) {
	const mostRetired = 64 * sha256.Size
	switch {
	case keys == "" && h.saved != "": // the issuer has been put afresh, or its keys were outlasted
		*h = history{}
	case h.saved != "" && keys != h.saved:
		now, _ := jwt.ParseKeySet(keys) // a keeper wrote it
		h.retired += string(slices.Concat(retiredBy(now, h.saved)...))
		h.retired, h.savedAt = h.retired[max(len(h.retired)-mostRetired, 0):], time.Now()
	}
	h.saved = keys
}

// consider notes an answer, and returns what to ask of the log, if anything.
func (h *history) consider(s Source, a Answer) *Change {
	h.noteSaved(s.Keys)
	if text := a.Keys.String(); text != h.served {
		h.served, h.servedBefore, h.servedSince, h.wasSaved = text, h.served, time.Now(), false
	}
	if h.served == s.Keys {
		h.wasSaved = true
		if h.hasDissented || s.NeedsConfirming { // the log takes this for the end of a dissent too
			return &Change{Keys: a.Keys, Needs: EveryKeeper}
		}
		return nil
	}
	if s.Keys == "" && len(a.Keys) == 0 {
		return nil
	}
	present, _ := jwt.ParseKeySet(s.Keys) // there may be none yet
	added := without(a.Keys.Thumbprints(), present.Thumbprints())
	isRetired := func(fingerprint string) bool { return strings.Contains(s.Retired+h.retired, fingerprint) }
	var (
		goesBack   = isRetired(fingerprintOf(h.served)) || slices.ContainsFunc(added, isRetired)
		isOldCopy  = a.Age > max(min(time.Since(h.savedAt), time.Since(s.SavedAt)), 0) // the log's time outlasts a restart
		sawTheMove = h.servedBefore == s.Keys
		hasLasted  = time.Since(h.servedSince) >= patience
		isSameCopy = a.Age > time.Since(h.servedSince) // the cache has not asked the provider since
		isHearsay  = s.Keys != "" && !sawTheMove && isSameCopy && a.Age > time.Since(s.SavedAt)

		mayBeBehind = isOldCopy || !sawTheMove && !hasLasted
	)
	c := &Change{Keys: a.Keys, Retires: retiredBy(a.Keys, s.Keys), IsHearsay: isHearsay}
	switch {
	case s.Keys == "" && !goesBack:
	case goesBack && mayBeBehind:
		c.Needs = EveryKeeper
	case mayBeBehind, c.IsHearsay: // the set may be from before the log's history
		c.Needs = MostKeepers
	case !sawTheMove && s.IsUpheld: // patience is for a keeper that alone can reach the address
		c.Needs = MostKeepers
	case len(a.Keys) == 0: // one faulty answer must not refuse every token
		c.Needs = MostKeepers
	case !goesBack:
	case sawTheMove && len(added) == 0 && !h.wasSaved: // a withdrawal must get through once, even if most keepers cannot reach the address
	default:
		c.Needs = MostKeepers
	}
	return c
}

// retiredBy returns the fingerprints of a former set, and of those of its keys that its successor lacks.
func retiredBy(successor jwt.KeySet, former string) [][]byte {
	keys, _ := jwt.ParseKeySet(former)
	if len(keys) == 0 {
		return nil
	}
	retired := [][]byte{[]byte(fingerprintOf(former))}
	for _, thumbprint := range without(keys.Thumbprints(), successor.Thumbprints()) {
		retired = append(retired, []byte(thumbprint))
	}
	return retired
}

func fingerprintOf(set string) string {
	sum := sha256.Sum256([]byte(set))
	return string(sum[:])
}

func without(all, some []string) []string {
	return slices.DeleteFunc(all, func(s string) bool { return slices.Contains(some, s) })
}
