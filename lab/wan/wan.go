// Package wan puts distance between processes on one machine. Its TCP proxies
// delay, count and cut what passes between regions, and need no privileges.
//
// A cut is silent, as a real one is: nothing crosses it, not even a reset or a
// close, and what was sent meanwhile arrives after the heal, as TCP would resend
// it. One thing differs. The kernel completes a connect to a proxy at once, so
// a new connection hangs on its first read and not in its dial.
package wan

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// Any stands for every region in Cut and Heal.
const Any = "*"

type pair struct{ from, to string }

// names lists the ways in which a fault can name the pair.
func (p pair) names() []pair { return []pair{p, {p.from, Any}, {Any, p.to}, {Any, Any}} }

type pairs map[pair]bool

func (ps pairs) cover(p pair) bool {
	return slices.ContainsFunc(p.names(), func(name pair) bool { return ps[name] })
}

// A Network joins Regions by one route in each direction.
type Network struct {
	routes  map[pair]*route
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu          sync.Mutex
	cuts, slows pairs // kept as given, so that healing one region leaves another's harm whole
	delays      map[pair]time.Duration
}

// New returns a network with no proxies and no cuts.
func New(p Profile) *Network {
	n := &Network{routes: map[pair]*route{}, cuts: pairs{}, slows: pairs{}, delays: map[pair]time.Duration{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	for _, from := range Regions {
		for _, to := range Regions {
			if from != to {
				n.routes[pair{from, to}] = &route{delay: p.RoundTrip(from, to) / 2}
			}
		}
	}
	return n
}

// Proxy returns the address at which region from reaches target, an address in
// another region, to.
func (n *Network) Proxy(from, to, target string) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { l.Close() })
	out, back := n.routes[pair{from, to}], n.routes[pair{to, from}]
	n.running.Go(func() {
		for n.ctx.Err() == nil {
			client, err := l.Accept()
			if err != nil {
				time.Sleep(10 * time.Millisecond) // out of descriptors, most likely, which passes
				continue
			}
			n.running.Go(func() { carry(n.ctx, client, target, out, back) })
		}
	})
	return l.Addr().String(), nil
}

// Cut stops what from sends to to. Either may be Any.
func (n *Network) Cut(from, to string) {
	n.edit(func() { n.cuts[pair{from, to}] = true })
}

// Slow delays and narrows the routes between a and b, both ways. Either may be Any.
func (n *Network) Slow(a, b string) {
	n.edit(func() { n.slows[pair{a, b}], n.slows[pair{b, a}] = true, true })
}

// Delay adds to the time that from's data takes to reach to, in place of any earlier delay between
// them. Either may be Any.
func (n *Network) Delay(from, to string, by time.Duration) {
	n.edit(func() { n.delays[pair{from, to}] = by })
}

// Heal lifts the cuts, the slowness and the delays that were made between a and b, in both directions.
// With Any for b it lifts every cut that names a, and with Any for both, all.
func (n *Network) Heal(a, b string) {
	covers := func(from, to string) bool { return (a == Any || a == from) && (b == Any || b == to) }
	healed := func(p pair) bool { return covers(p.from, p.to) || covers(p.to, p.from) }
	n.edit(func() {
		for _, harm := range []pairs{n.cuts, n.slows} {
			maps.DeleteFunc(harm, func(p pair, _ bool) bool { return healed(p) })
		}
		maps.DeleteFunc(n.delays, func(p pair, _ time.Duration) bool { return healed(p) })
	})
}

func (n *Network) edit(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	for p, r := range n.routes {
		r.setCut(n.cuts.cover(p))
		r.slow.Store(n.slows.cover(p))
		var added time.Duration
		for _, name := range p.names() {
			added += n.delays[name]
		}
		r.added.Store(int64(added))
	}
}

// Traffic counts the bytes that one region has delivered to another.
type Traffic struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes uint64 `json:"bytes"`
}

// Traffic reports every direction's total so far.
func (n *Network) Traffic() []Traffic {
	var all []Traffic
	for _, from := range Regions {
		for _, to := range Regions {
			if r := n.routes[pair{from, to}]; r != nil {
				all = append(all, Traffic{from, to, r.bytes.Load()})
			}
		}
	}
	return all
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}
