package jwks

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Source is an issuer that has an address for its keys, as the log has it.
type Source struct {
	ID, URL string
	Keys    string    // as last saved; empty until then
	Version uint64    // that last changed the issuer or its keys
	SavedAt time.Time // the time of that version
	Retired string    // the fingerprints that Changes have retired, one after another

	// The log drops keys that no keeper has found for too long.
	NeedsConfirming bool // it has not heard of them lately
	IsUpheld        bool // one keeper has found another set, and another still finds these
	MayBeOutlasted  bool // it has not heard of them for too long, or it does not know when it did
}

// ErrOutdated is the error of a Save whose source has changed since it was read.
var ErrOutdated = errors.New("the issuer changed while its keys were being fetched")

// A FetchError is the error of a Refresh that got no set from the address.
type FetchError struct{ error }

func (e FetchError) Unwrap() error { return e.error }

// A Follower keeps issuers' keys current. Every keeper has one, so keys are followed for as long as any keeper can reach their address.
// In an outage gates go on with the last keys, until the log finds them outlasted.
type Follower struct {
	Fetch   func(ctx context.Context, url string) (Answer, error)
	Sources func() ([]Source, error)
	Save    func(context.Context, Source, Change) error
	Every   time.Duration
	Log     *slog.Logger

	mu       sync.Mutex // guards the rest
	progress map[string]*progress
}

// progress is how one issuer is being followed.
type progress struct {
	url          string
	busy         bool // Run is fetching it
	due, fetched time.Time
	failures     int // in a row
	failingSince time.Time
	err          error
	unusable     []string // as of the last answer
	history      history
}

const (
	lookEvery = time.Second // for issuers that are new or due
	// leastGap is the least time between fetches that Hasten brings about. Anybody can forge a token, and providers limit their callers.
	leastGap = 3 * time.Second
	atOnce   = 64 // fetches that have a place
	// placeHeld is how long a fetch keeps its place. A slower one goes on without, so a thousand that hang hold the rest up for 4 s.
	placeHeld = 250 * time.Millisecond
)

// Run follows every source until ctx ends.
func (f *Follower) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	places := make(chan struct{}, atOnce)
	for clock.Sleep(ctx, lookEvery) {
		sources, err := f.Sources()
		if err != nil {
			continue // the disk has failed, and the keeper is stopping
		}
		for s, p := range f.takeDue(sources) {
			running.Go(func() {
				places <- struct{}{}
				leave := sync.OnceFunc(func() { <-places })
				defer leave()
				defer time.AfterFunc(placeHeld, leave).Stop()
				_ = f.Refresh(ctx, s) // it keeps and logs its error
				f.mu.Lock()
				defer f.mu.Unlock()
				p.busy = false
			})
		}
	}
}

// Hasten makes some issuers due, or due soon if they have just been fetched. One whose address fails keeps its own pace.
func (f *Follower) Hasten(ids []string) {
	if len(ids) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		if p := f.progress[id]; p != nil && p.failures == 0 && p.due.Sub(p.fetched) > leastGap {
			p.due = p.fetched.Add(leastGap)
		}
	}
}

// takeDue marks the sources that are due as busy, and forgets the issuers that have gone.
func (f *Follower) takeDue(sources []Source) map[Source]*progress {
	f.mu.Lock()
	defer f.mu.Unlock()
	due, kept := map[Source]*progress{}, map[string]*progress{}
	for _, s := range sources {
		p := f.progressOf(s)
		kept[s.ID] = p
		p.history.noteSaved(s.Keys)
		lacksKeys := s.Keys == "" && p.failures == 0 // as when it has been deleted and put again
		if !p.busy && (lacksKeys || !time.Now().Before(p.due)) {
			p.busy, due[s] = true, p
		}
	}
	f.progress = kept
	return due
}

// progressOf needs f.mu to be held.
func (f *Follower) progressOf(s Source) *progress {
	if f.progress == nil {
		f.progress = map[string]*progress{}
	}
	if p := f.progress[s.ID]; p == nil || p.url != s.URL {
		f.progress[s.ID] = &progress{url: s.URL}
	}
	return f.progress[s.ID]
}

// Refresh fetches a source's keys now, and saves them if they have changed.
func (f *Follower) Refresh(ctx context.Context, s Source) error {
	answer, err := f.Fetch(ctx, s.URL)
	if err == nil {
		err = f.take(ctx, s, answer)
	} else {
		err = FetchError{err}
	}
	if err != nil && s.MayBeOutlasted && f.hasLongFailed(s) {
		_ = f.Save(ctx, s, Change{IsUnreachable: true}) // the next failure tries again
	}
	if err == nil && len(answer.Keys) == 0 {
		err = errNoKey
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.progressOf(s)
	p.fetched = time.Now()
	switch {
	case errors.Is(err, ErrOutdated): // most likely another keeper saved the same keys first
		p.due = time.Time{}
		return nil
	case err == nil:
		// Keepers that started together drift apart, and so between them see a rotation sooner.
		p.due, p.failures, p.err = time.Now().Add(f.Every-rand.N(f.Every/4)), 0, nil
	case ctx.Err() == nil:
		if p.failures == 0 {
			p.failingSince = time.Now()
			f.Log.Warn("cannot refresh an issuer's keys", "issuer", s.ID, "error", err)
		}
		p.due, p.err = time.Now().Add(min(lookEvery<<min(p.failures, 16), f.Every)), err
		p.failures++
	}
	return err
}

var errNoKey = errors.New("the address serves no key for RS256, ES256 or EdDSA, so the issuer's tokens are refused")

// hasLongFailed is false for a keeper that has just started, whose network may not be up, and which has given the others no time to try.
func (f *Follower) hasLongFailed(s Source) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	p := f.progressOf(s)
	return p.failures > 0 && time.Since(p.failingSince) >= patience
}

// take passes an answer on to the log, if that needs it.
func (f *Follower) take(ctx context.Context, s Source, answer Answer) error {
	f.mu.Lock()
	p := f.progressOf(s)
	p.unusable = answer.Unusable
	change := p.history.consider(s, answer)
	f.mu.Unlock()
	if change == nil {
		return nil
	}
	err := f.Save(ctx, s, *change)
	f.mu.Lock()
	defer f.mu.Unlock()
	p.history.wasSaved = p.history.wasSaved || err == nil
	p.history.hasDissented = change.Needs != AnyKeeper && err != nil
	return err
}

// Unusable says why each signing key was left out of an issuer's last answer.
func (f *Follower) Unusable(id, url string) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.progress[id]; p != nil && p.url == url {
		return p.unusable
	}
	return nil
}

// Failure returns why the last try for an issuer failed, or nil.
func (f *Follower) Failure(id, url string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.progress[id]; p != nil && p.url == url {
		return p.err
	}
	return nil
}

// Failing returns for how many issuers the last try failed.
func (f *Follower) Failing() (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.progress {
		if p.err != nil {
			n++
		}
	}
	return n
}
