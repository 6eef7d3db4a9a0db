package replay

import (
	"context"
	"fmt"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// withholdGrants repeats the trail's grants and their cancellations. The lost history may have spent those units, so they are withheld
// like the rest of each balance. But their ids are used up, or a payment that was announced again would be credited twice.
func (r *replayer) withholdGrants(ctx context.Context) error {
	if len(r.grants) == 0 {
		return nil
	}
	r.Notes = append(r.Notes, fmt.Sprintf("grants of credits were repeated as withheld, or cancelled again (%d in all): `tollgate limit reopen` releases what is withheld", len(r.grants)))
	var changes []*v1.Change
	for _, c := range r.grants {
		if g := c.GetGrantUnits(); g != nil {
			g.Withheld = true
		}
		changes = append(changes, c)
	}
	return r.save(ctx, changes)
}
