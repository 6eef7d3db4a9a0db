package forward

import (
	"net/http"

	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

func (p *port) owners(w *http1.Response) {
	w.Status(http.StatusOK)
	w.End("application/json", p.gate.Owners().JSON)
}
