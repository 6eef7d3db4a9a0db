package admin

import (
	"context"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// This file has what `tollgate replay` needs after a restore, and no edit can do.

const (
	endedAtOnce   = 500 // sessions, which take a few milliseconds of the log
	batchesAtOnce = 100 // of those, to hold in memory
	maxClaims     = 100 // each is a cold read of a key, while proofs wait
)

// EndRestoredSessions ends every session, unless that has been done since the last restore.
func (s *Service) EndRestoredSessions(ctx context.Context, _ *connect.Request[v1.EndRestoredSessionsRequest]) (*connect.Response[v1.EndRestoredSessionsResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	answer, last := new(v1.EndRestoredSessionsResponse), &nodev1.Command{Kind: &nodev1.Command_EndRestoredSessions{EndRestoredSessions: true}}
	endsEachByName := s.Store.BeforeFormat10()
	if endsEachByName {
		last.Kind = &nodev1.Command_Note{Note: store.SessionsEndedSummary}
	}
	for hasMore := true; hasMore; {
		var batches []*nodev1.Sessions
		isDue := false
		err := s.read(func(v *store.View) {
			if answer.Version, isDue = v.Head.Version, v.MayHaveRestoredSessions(); isDue && endsEachByName {
				batches = firstSessions(v)
			}
		})
		if err != nil || !isDue {
			return respond(answer, err)
		}
		ended, err := s.endSessions(ctx, batches)
		if err != nil {
			return nil, err
		}
		answer.Ended, hasMore = answer.Ended+ended, len(batches) == batchesAtOnce
	}
	r, err := s.commit(ctx, last)
	answer.Version, answer.Ended = r.Version, answer.Ended+r.Ended
	return respond(answer, err)
}

func firstSessions(v *store.View) (batches []*nodev1.Sessions) {
	for batch := range v.SessionsOf(func([]byte) bool { return true }, endedAtOnce) {
		if batches = append(batches, batch); len(batches) == batchesAtOnce {
			break
		}
	}
	return batches
}

func (s *Service) endSessions(ctx context.Context, batches []*nodev1.Sessions) (ended uint64, _ error) {
	for _, batch := range batches {
		if _, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: &nodev1.SessionBatch{End: batch}}}); err != nil {
			return ended, err
		}
		ended += uint64(len(batch.Expiries))
	}
	return ended, nil
}

// RestoreClaims has gates check the claims behind some voided revocations again.
func (s *Service) RestoreClaims(ctx context.Context, req *connect.Request[v1.RestoreClaimsRequest]) (*connect.Response[v1.RestoreClaimsResponse], error) {
	if n := len(req.Msg.Claims); n > maxClaims {
		return nil, invalid("claims: there are %d, and may be %d", n, maxClaims)
	}
	for i, c := range req.Msg.Claims {
		_, isID := store.ParseID(c.Id)
		if _, isMark := store.ParseID(c.Mark); !isID || !isMark {
			return nil, invalid("claims[%d]: id and mark must each be 32 hex digits, as in an audit record's voidedSince", i)
		}
	}
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_RestoreClaims{RestoreClaims: req.Msg}})
	return respond(&v1.RestoreClaimsResponse{Version: r.Version}, err)
}
