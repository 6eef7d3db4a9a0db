package admin

import (
	"context"
	"encoding/hex"
	"time"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const rootActor = "root"

func (s *Service) rootFingerprint() []byte {
	hash, _ := hex.DecodeString(s.Keeper.AdminTokenSHA256) // the config has been checked
	return store.RootFingerprint(hash)
}

// DeclareRootToken tells the log which root token this keeper has, once the cluster's format allows. It returns then, or when ctx ends.
func (s *Service) DeclareRootToken(ctx context.Context) {
	const retry = 200 * time.Millisecond
	ctx = asKeeper(ctx)
	for !s.declareRootToken(ctx) {
		if !clock.Sleep(ctx, retry) {
			return
		}
	}
	if s.hasReplacedRootToken() {
		s.Logger.Warn("other keepers have replaced this one's root token, so it is refused: copy their admin_token_sha256")
	} else {
		s.Logger.Info("the log has recorded this keeper's root token")
	}
}

func (s *Service) declareRootToken(ctx context.Context) (isDeclared bool) {
	if !s.isCurrent() {
		return false
	}
	if s.read(func(v *store.View) { isDeclared = v.HasRootToken(s.rootFingerprint(), s.Keeper.Name) }) != nil {
		return false
	} else if isDeclared {
		return true
	}
	_, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_RootToken{RootToken: s.rootFingerprint()}})
	return err == nil
}

func (s *Service) hasReplacedRootToken() (isReplaced bool) {
	isMember := func(keeper string) bool {
		for _, m := range s.Log.RecentStatus().Members {
			if m.Name == keeper {
				return true
			}
		}
		return false
	}
	_ = s.read(func(v *store.View) { isReplaced = v.IsReplacedRootToken(s.rootFingerprint(), isMember) }) // if the disk has failed, the keeper is stopping
	return isReplaced
}

// refuseReplacedRoot fails if a request has this keeper's root token, and the cluster has replaced that.
// A new keeper learns so only as it catches up, so it is asked again after each proof.
func (s *Service) refuseReplacedRoot(ctx context.Context) error {
	if who, _ := ctx.Value(callerKey{}).(caller); who.actor == rootActor && s.hasReplacedRootToken() {
		return errReplacedRoot()
	}
	return nil
}

// vetRootWrite makes a write with the root token wait for this keeper's first proof.
func (s *Service) vetRootWrite(ctx context.Context) error {
	if proven, _ := s.Log.Proven(); proven == 0 && callerOf(ctx).actor == rootActor {
		return s.prove(ctx)
	}
	return s.refuseReplacedRoot(ctx)
}

func errReplacedRoot() error {
	return failure(connect.CodeUnauthenticated, "that root token has been replaced at other keepers: give this keeper's config their admin_token_sha256")
}
