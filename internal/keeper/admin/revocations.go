package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// countRevocations notes in an edit how many of the ids that it revokes name no key, and refuses it if
// its author may revoke no more of those. The look-ups are cold reads. Here they delay only this edit,
// where inside the log they would delay every keeper's next entry.
func (s *Service) countRevocations(ctx context.Context, c *nodev1.Command) error {
	edit := c.GetEdit()
	if c.Author.Tenant != "" { // the store lets a tenant revoke only its own keys
		return nil
	}
	positions := revokedIDs(edit.Changes)
	if len(positions) == 0 {
		return nil
	}
	unknown := slices.Collect(maps.Keys(positions))
	if edit.Revocations = s.estimate(ctx, unknown); edit.Revocations != nil {
		return nil
	}
	slices.Sort(unknown)
	found := new(nodev1.Revocations)
	edit.Revocations = found
	// A key may have been put a moment ago, at another keeper. So only a look after a proof can refuse.
	for proven := false; ; proven = true {
		states, err := s.keyStates(ctx, unknown)
		if err != nil {
			return s.errBusy()
		}
		var still []string
		for i, state := range states {
			switch state {
			case store.KeyLive:
				found.Known++
			case store.KeyUnknown:
				still = append(still, unknown[i])
			}
		}
		unknown, found.Unknown = still, uint32(len(still))

		var may bool
		if err := s.Store.View(func(v *store.View) error { may = v.MayRevoke(c.Author, found); return nil }); err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		} else if may {
			return nil
		} else if proven {
			first := slices.MinFunc(unknown, func(a, b string) int { return positions[a] - positions[b] })
			return invalid("changes[%d]: there is no key %x. The request names %d such ids, and %s may revoke only %d of those in all, "+
				"since every gate keeps them for ever. Nothing was revoked: leave them out, or use another token",
				positions[first], first, len(unknown), c.Author.Actor, store.MaxUnknownRevocations)
		}
		if err := s.prove(ctx); err != nil {
			return err
		}
	}
}

// estimate spares a mass revocation of real keys its look-ups, which can take a second. If three quarters
// of a random sample are live keys, then all but certainly half of the ids are, and the bound does
// not apply. Otherwise, or if the ids are few, it returns nil.
func (s *Service) estimate(ctx context.Context, ids []string) *nodev1.Revocations {
	const sample = 128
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
