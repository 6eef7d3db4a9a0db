package admin

import (
	"context"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// vetTightenings refuses an edit of a limit whose bound the cluster cannot keep until its upgrade is finished.
func (s *Service) vetTightenings(ctx context.Context, changes []*v1.Change) error {
	var refusal *store.Refusal
	vet := func(v *store.View) { refusal = v.VetTightenings(changes) }
	if !s.Store.BeforeFormat10() {
		return nil
	}
	if err := s.read(vet); err != nil || refusal == nil {
		return err
	}
	if err := s.prove(ctx); err != nil { // the format may have been raised a moment ago, in another region
		return err
	}
	if err := s.read(vet); err != nil || refusal == nil {
		return err
	}
	return connect.NewError(connect.CodeFailedPrecondition, refusal)
}
