package forward

import (
	"net/http"

	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

// findEmptyCredential tells nginx whether a client's headers have a credential that is empty: 409 if so, and 404 if not.
//
// nginx's variables cannot tell an empty header from none, so a check would take that call for anonymous. It can only
// pass on all of the client's headers, and a check must never be given those. So this decides nothing, and its status is
// never one that auth_request would take for an allow. It has no body, since nginx would then close the connection.
func (h *handler) findEmptyCredential(r *http1.Request, w *http1.Response) {
	status := http.StatusNotFound
	if h.read(r); h.request.BadCredential {
		status = http.StatusConflict
	}
	say(w, status, "")
}
