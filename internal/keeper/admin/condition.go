package admin

import (
	"context"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// testConditionForLog tests an edit's ifUnchangedSince and takes it out, if the cluster's format has no place for it.
// An edit that reaches the log between this test and the command is missed.
func (s *Service) testConditionForLog(ctx context.Context, c *nodev1.Command) error {
	edit := c.GetEdit()
	if edit.IfUnchangedSince == nil || !s.Store.BeforeFormat10() {
		return nil
	}
	if err := s.prove(ctx); err != nil {
		return err
	}
	var refusal *store.Refusal
	err := s.read(func(v *store.View) {
		if !v.IsRepeat(c) { // which the log answers as it did the first time
			refusal = v.VetCondition(c.Author.GetTenant(), edit)
		}
	})
	if edit.IfUnchangedSince = nil; err == nil && refusal != nil {
		return connect.NewError(refusalCodes[refusal.Kind], refusal)
	}
	return err
}

// testTokensAgeForLog does the same for the condition of a token's revocation.
func (s *Service) testTokensAgeForLog(ctx context.Context, c *nodev1.Command) error {
	if c.TokenMadeBy == nil || !s.Store.BeforeFormat10() {
		return nil
	}
	if err := s.prove(ctx); err != nil {
		return err
	}
	var refusal *store.Refusal
	err := s.read(func(v *store.View) { refusal = v.VetTokenRevocation(c) })
	if c.TokenMadeBy = nil; err == nil && refusal != nil {
		return connect.NewError(refusalCodes[refusal.Kind], refusal)
	}
	return err
}
