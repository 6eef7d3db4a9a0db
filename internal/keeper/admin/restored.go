package admin

import (
	"context"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// This file has what `tollgate replay` needs after a restore, and no edit can do.

const maxClaims = 100 // each is a cold read of a key, while proofs wait

// EndRestoredSessions ends every session, unless that has been done since the last restore.
func (s *Service) EndRestoredSessions(ctx context.Context, _ *connect.Request[v1.EndRestoredSessionsRequest]) (*connect.Response[v1.EndRestoredSessionsResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	answer, isDue := new(v1.EndRestoredSessionsResponse), false
	if err := s.read(func(v *store.View) { answer.Version, isDue = v.Head.Version, v.MayHaveRestoredSessions() }); err != nil || !isDue {
		return respond(answer, err)
	}
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_EndRestoredSessions{EndRestoredSessions: true}})
	answer.Version, answer.Ended = r.Version, r.Ended
	return respond(answer, err)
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

// FinishRestore lets gates decide again.
func (s *Service) FinishRestore(ctx context.Context, req *connect.Request[v1.FinishRestoreRequest]) (*connect.Response[v1.FinishRestoreResponse], error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	if s.Store.ServesFrom() != store.AwaitingReplay {
		_, version := s.Store.Tail().Latest()
		return respond(&v1.FinishRestoreResponse{Version: version}, nil)
	}
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_FinishRestore{FinishRestore: req.Msg}})
	return respond(&v1.FinishRestoreResponse{Version: r.Version, Finished: true}, err)
}
