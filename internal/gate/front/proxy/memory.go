package proxy

// A weight is the most memory that a call in progress is taken to need, in bytes and with the collector's slack.
// journal/bugs/one-key-fills-the-proxy.md has the measurements.
const (
	callWeight   = 256 << 10 // buffers for a body each way, and trailers
	socketWeight = 72 << 10  // in its place, once a WebSocket is open
	headCopies   = 4         // net/http's and ours, and as much again of garbage
)

// budgetFor leaves a gate of 3 GiB over half of its memory, unless it is set to have more connections than usual.
func budgetFor(maxConnections int) int { return max(maxConnections, 16384) * (80 << 10) }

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
		c.setWeight(weight)
	}
}

// setWeight is for a tenant's connection. port.mu must be held.
func (c *conn) setWeight(weight int) {
	c.port.weight += weight - c.weight
	c.port.byTenant[c.tenant].weight += weight - c.weight
	c.weight = weight
}

// keepBudget cuts the oldest calls of the heaviest tenant, until the rest fit. mu must be held.
func (p *Port) keepBudget() {
	for p.weight > p.budget {
		var heaviest *holding
		for _, h := range p.byTenant {
			if heaviest == nil || h.weight > heaviest.weight {
				heaviest = h
			}
		}
		oldest := heaviest.Front()
		for oldest.Value.(*conn).weight == 0 {
			oldest = oldest.Next()
		}
		oldest.Value.(*conn).evict()
	}
}
