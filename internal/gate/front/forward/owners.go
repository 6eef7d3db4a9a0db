package forward

import (
	"net/http"

	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

// noOwners is an empty tollgatev1.OwnersResponse. It tells a router that any gate is as good as another for every tenant.
var noOwners = []byte(`{"edition":"","self":0,"owners":[],"shards":[]}`)

func owners(w *http1.Response) {
	w.Status(http.StatusOK)
	w.End("application/json", noOwners)
}
