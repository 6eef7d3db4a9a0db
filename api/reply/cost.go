package reply

import (
	"net/http"

	"github.com/tollgate/tollgate/api/cost"
)

// IsPrivate reports whether a header or a trailer of an API's answer is kept from the caller. The name is in canonical form.
func IsPrivate(name string) bool { return name == cost.Header || name == Ticket }

// TakeCost removes what IsPrivate from an answer's headers or trailers, and calls note for each line of the cost.
func TakeCost(h http.Header, note func(text []byte)) {
	delete(h, Ticket)
	for _, name := range [...]string{cost.Header, http.TrailerPrefix + cost.Header} {
		for _, line := range h[name] {
			note([]byte(line))
		}
		delete(h, name)
	}
}
