package admin

import (
	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

// vetTightenings refuses an edit of a limit whose bound the cluster cannot keep because of an upgrade.
func (s *Service) vetTightenings(changes []*v1.Change) error {
	var refusal *store.Refusal
	if err := s.read(func(v *store.View) { refusal = v.VetTightenings(changes) }); err != nil || refusal == nil {
		return err
	}
	return connect.NewError(connect.CodeFailedPrecondition, refusal)
}
