package reply

import (
	"net/http"
	"strings"

	"github.com/tollgate/tollgate/api/cost"
)

// IsPrivate reports whether a header or a trailer of an API's answer is kept from the caller. The name is in canonical form.
func IsPrivate(name string) bool { return name == cost.Header || name == Ticket }

// TakeCost removes what IsPrivate from an answer's headers or trailers, and returns the cost that they gave.
// Several lines are one list. A handler's header map may hold both kinds, and a trailer then counts.
func TakeCost(h http.Header) (text string, found bool) {
	delete(h, Ticket)
	for _, name := range [...]string{cost.Header, http.TrailerPrefix + cost.Header} {
		if lines := h[name]; len(lines) > 0 {
			text, found = strings.Join(lines, ","), true
		}
		delete(h, name)
	}
	return text, found
}
