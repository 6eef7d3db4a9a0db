package proxy

import "net/http"

// A weight is the most memory that a call in progress is taken to need, in bytes and with the collector's slack.
// journal/bugs/one-key-fills-the-proxy.md and tb6-quiet-streams-were-cut.md have the measurements.
const (
	fastWeight   = 48 << 10
	bufferCopies = 2 // the fast path has the call as it came, and as it was sent on

	stockWeight = 80 << 10 // also of a WebSocket
	headCopies  = 4        // net/http's and ours, and as much again of garbage

	bodyWeight     = 96 << 10
	trailersWeight = 128 << 10
)

// uploadWeight is what a call on the stock path adds until its body is over.
func uploadWeight(r *http.Request) int {
	switch {
	case r.ContentLength < 0:
		return bodyWeight + trailersWeight
	case r.ContentLength > 0:
		return bodyWeight
	}
	return 0
}

// connectionShare covers a quiet stream or a WebSocket with 4 KiB of headers, so that every connection can carry one.
const connectionShare = stockWeight + headCopies*(4<<10)

// budgetFor leaves a gate of 3 GiB half of its memory, unless it is set to have more connections than usual.
func budgetFor(maxConnections int) int { return max(maxConnections, 16384) * connectionShare }

func (c *call) headWeight() int {
	size := len(c.method) + len(c.host) + len(c.target)
	for _, h := range c.headers {
		size += len(h.Name) + len(h.Value)
	}
	return headCopies * size
}

// lighten lowers the weight of the connection's call, to zero once that is over.
func (c *conn) lighten(weight int) {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if c.place != nil {
		c.setWeight(min(weight, c.weight))
	}
}

// setWeight is for a tenant's connection. port.mu must be held.
func (c *conn) setWeight(weight int) {
	c.port.weight += weight - c.weight
	c.port.byTenant[c.tenant].weight += weight - c.weight
	c.weight = weight
}

// keepBudget cuts the oldest calls of the visitors, and then of the heaviest tenant, until the rest fit. mu must be held.
func (p *Port) keepBudget() {
	for p.weight > p.budget {
		var heaviest *holding
		for _, h := range p.byTenant {
			if heaviest == nil || h.weight > heaviest.weight {
				heaviest = h
			}
		}
		if h := p.byTenant[visitors]; h != nil && h.weight > 0 {
			heaviest = h
		}
		oldest := heaviest.Front()
		for oldest.Value.(*conn).weight == 0 {
			oldest = oldest.Next()
		}
		oldest.Value.(*conn).evict()
	}
}
