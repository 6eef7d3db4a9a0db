package gate

import (
	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/policy"
)

// Take puts a call of the batch stream into the gate's terms. It copies no bytes.
func (c *Call) Take(w *batch.Call, trustFacts bool) {
	c.Key = w.Key
	c.BadCredential = w.BadCredential || w.Key != nil // an empty key that was sent is a credential too
	c.Session = w.Session
	c.Method = w.Method
	c.URI = w.URI
	c.Addr = w.IP
	c.Host = w.Host
	c.MinVersion = w.MinVersion
	c.MaxWait = w.MaxWait
	c.Traceparent = Sampled(w.Traceparent)
	c.ParsedAmount, c.HasParsedAmount = w.Amount, w.HasAmount && trustFacts
	c.Attrs = c.Attrs[:0]
	if trustFacts {
		for _, a := range w.Attrs[:min(len(w.Attrs), policy.MaxAttrs+1)] {
			c.Attrs = append(c.Attrs, policy.Attr(a))
		}
	}
}
