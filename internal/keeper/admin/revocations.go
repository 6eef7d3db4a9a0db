package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// fewIDs is how many ids are looked up as a sample of a larger revocation. One of no more ids than this is saved as it was sent.
const fewIDs = 128

// countRevocations records in an edit how many of the ids that it revokes name no key, and refuses it if
// its author may revoke no more of those. The look-ups are cold reads. Here they delay only this edit,
// where inside the log they would delay every keeper's next entry.
func (s *Service) countRevocations(ctx context.Context, c *nodev1.Command) error {
	edit, principal := c.GetEdit(), callerOf(ctx).principal()
	if c.Author.Tenant != "" { // the store lets a tenant revoke only its own keys
		return nil
	}
	positions := revokedIDs(edit.Changes)
	if len(positions) == 0 {
		return nil
	}
	var before uint64 // how many unknown ids the author has revoked so far
	if err := s.read(func(v *store.View) { before = v.UnknownRevoked(c.Author) }); err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(positions))
	edit.Revocations = s.estimateRevocations(ctx, ids)
	if edit.Revocations != nil {
		edit.Revocations.UnknownBefore = before
		return nil
	}
	large := len(edit.Changes) > fewIDs && onlyRevokesKeys(edit.Changes)
	if large && s.repeats.owed(principal) > 0 {
		return errRepeats(principal)
	}

	slices.Sort(ids)
	live, unknown, err := s.classify(ctx, ids)
	if err != nil {
		return err
	}
	// A key may have been put a moment ago, at another keeper. So only a look after a proof can refuse.
	for proven := false; ; proven = true {
		edit.Revocations = &nodev1.Revocations{Known: uint32(len(live)), Unknown: uint32(len(unknown)), UnknownBefore: before}
		var may bool
		if err := s.read(func(v *store.View) { may = v.MayRevoke(c.Author, edit.Revocations) }); err != nil {
			return err
		}
		if may || len(unknown) <= len(live) { // if another edit has raced this one, the store says to send it again
			break
		}
		if proven {
			earned, err := s.roomFromRevoked(ids, before, len(unknown))
			if err != nil {
				return err
			} else if len(unknown) <= len(live)+earned {
				edit.Revocations.Known += uint32(earned)
				break
			}
			s.repeats.charge(principal, len(edit.Changes))
			first := slices.MinFunc(unknown, func(a, b string) int { return positions[a] - positions[b] })
			return invalid("changes[%d]: there is no key %x. The request names %d such ids, and %s may revoke only %d of those in all, "+
				"since every gate keeps them for ever. Nothing was revoked: leave them out, or use another token",
				positions[first], first, len(unknown), c.Author.Actor, store.MaxUnknownRevocations)
		}
		if err := s.prove(ctx); err != nil {
			return err
		}
		var late []string
		if late, unknown, err = s.classify(ctx, unknown); err != nil {
			return err
		}
		live = append(live, late...)
	}
	if large {
		sent := len(edit.Changes)
		edit.Changes = changesFor(slices.Concat(live, unknown), positions, edit.Changes)
		s.repeats.charge(principal, sent-len(edit.Changes))
	}
	return nil
}

// roomFromRevoked returns how many of some ids name keys that are revoked already. Each makes room for an unknown id, as a
// live key does, since a list of leaked keys is sent again when it grows. The same ones could be sent
// for ever, so it returns zero if the unknown ids would take their author past twice its bound.
func (s *Service) roomFromRevoked(ids []string, before uint64, unknown int) (room int, _ error) {
	if before+uint64(unknown) > 2*store.MaxUnknownRevocations || 2*unknown > len(ids) {
		return 0, nil
	}
	err := s.read(func(v *store.View) {
		for _, id := range ids {
			if v.IsRevokedKey([]byte(id)) {
				room++
			}
		}
	})
	return room, err
}

// classify returns the ids that name live keys, and those that name no key. It leaves out those that are revoked.
func (s *Service) classify(ctx context.Context, ids []string) (live, unknown []string, _ error) {
	states, err := s.keyStates(ctx, ids)
	if err != nil {
		return nil, nil, s.errBusy()
	}
	for i, state := range states {
		switch state {
		case store.KeyLive:
			live = append(live, ids[i])
		case store.KeyUnknown:
			unknown = append(unknown, ids[i])
		}
	}
	return live, unknown, nil
}

func onlyRevokes(changes []*v1.Change) bool {
	return !slices.ContainsFunc(changes, func(c *v1.Change) bool { return !store.Revokes(c) })
}

func onlyRevokesKeys(changes []*v1.Change) bool {
	return !slices.ContainsFunc(changes, func(c *v1.Change) bool { return c.GetRevokeKey() == nil })
}

// changesFor returns one change for each of some ids, in the order in which they were sent. It is used to
// leave out the ids that are revoked already. Revocation is for ever, so they still will be when the edit is applied.
func changesFor(ids []string, positions map[string]int, changes []*v1.Change) (kept []*v1.Change) {
	slices.SortFunc(ids, func(a, b string) int { return positions[a] - positions[b] })
	for _, id := range ids {
		kept = append(kept, changes[positions[id]])
	}
	return kept
}

// estimateRevocations spares a mass revocation of real keys its look-ups, which can take a second. If three quarters
// of a random sample are live keys, then all but certainly half of the ids are, and the bound does
// not apply. Otherwise, or if the ids are few, it returns nil.
func (s *Service) estimateRevocations(ctx context.Context, ids []string) *nodev1.Revocations {
	const sample = fewIDs
	if len(ids) <= sample {
		return nil
	}
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	states, err := s.keyStates(ctx, ids[:sample])
	count := map[store.KeyState]int{}
	for _, state := range states {
		count[state]++
	}
	if err != nil || count[store.KeyLive] < sample*3/4 {
		return nil
	}
	return &nodev1.Revocations{Known: uint32(count[store.KeyLive] * len(ids) / sample), Unknown: uint32(count[store.KeyUnknown] * len(ids) / sample)}
}

// revokedIDs returns the ids that some changes revoke and do not put, each with its last position.
func revokedIDs(changes []*v1.Change) map[string]int {
	positions := map[string]int{}
	for i, c := range changes {
		if id, ok := store.ParseID(c.GetRevokeKey().GetId()); ok {
			positions[string(id)] = i
		}
	}
	for _, c := range changes {
		if id, ok := store.ParseID(c.GetPutKey().GetId()); ok {
			delete(positions, string(id))
		}
	}
	return positions
}

// keyStates looks up ids, a few parts at once, since a revocation is waiting.
func (s *Service) keyStates(ctx context.Context, ids []string) ([]store.KeyState, error) {
	const part, readers = 512, 4
	states := make([]store.KeyState, len(ids))
	var g errgroup.Group
	g.SetLimit(readers)
	for from := 0; from < len(ids) && ctx.Err() == nil; from += part {
		g.Go(func() error {
			return s.Store.View(func(v *store.View) error {
				for i := from; i < min(from+part, len(ids)); i++ {
					states[i] = v.KeyState([]byte(ids[i]))
				}
				return nil
			})
		})
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	return states, ctx.Err()
}
