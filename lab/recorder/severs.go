package main

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"
)

// The lab cuts regions, and a standby's takeover is decided inside one. So the profile severs puts a relay of its own
// behind every line of every address book. A severed link keeps its bytes, and delivers them late, as TCP would.

const longestSever = 6000 // ms

type direction struct{ from, to string }

var (
	severed     sync.Map // of directions
	addressLine = regexp.MustCompile(`name: "?([\w/-]+)"?,?\s+address: "?([\d.]+:\d+)`)
)

// splice restarts each region behind its relays.
func (c *cluster) splice() {
	for _, n := range slices.Concat(c.keepers, c.gates) {
		spliceAddresses(n)
	}
	for _, region := range c.Regions {
		c.fault("stop", region.Name)
		c.fault("start", region.Name)
		c.settle()
	}
}

func spliceAddresses(n node) {
	config, err := os.ReadFile(n.Config)
	must(err)
	must(os.WriteFile(n.Config, addressLine.ReplaceAllFunc(config, func(line []byte) []byte {
		m := addressLine.FindSubmatch(line)
		l := direction{n.Name, string(m[1])}
		return slices.Concat(line[:len(line)-len(m[2])], []byte(relay(func() direction { return l }, string(m[2]))))
	}), 0o600))
}

// relay returns an address that leads to another. It asks next for the direction of each connection.
func relay(next func() direction, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.2:0") // no node's port can be taken here
	must(err)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", address); err == nil {
				l := next()
				go carry(l, near, far)
				go carry(direction{l.to, l.from}, far, near)
			} else {
				near.Close()
			}
		}
	}()
	return listener.Addr().String()
}

func carry(l direction, from, to net.Conn) {
	defer to.Close()
	for b := make([]byte, 16<<10); ; {
		n, err := from.Read(b)
		for _, cut := severed.Load(l); cut; _, cut = severed.Load(l) {
			time.Sleep(10 * time.Millisecond)
		}
		if _, failed := to.Write(b[:n]); err != nil || failed != nil {
			return
		}
	}
}

// sever holds back what passes between a node and some others.
func sever(n node, others ...node) {
	for _, other := range others {
		severed.Store(direction{n.Name, other.Name}, true)
		severed.Store(direction{other.Name, n.Name}, true)
	}
	record(&Event{Kind: "fault", Reason: "sever", Node: n.Name, Sent: now(), Got: now()})
}

func rejoin(n node, others ...node) {
	for _, other := range others {
		severed.Delete(direction{n.Name, other.Name})
		severed.Delete(direction{other.Name, n.Name})
	}
}

// estrange has the two keepers of a region disagree about which gates are up. It needs two keepers and two gates.
func (c *cluster) estrange(ctx context.Context) {
	c.splice()
	r := rand.New(rand.NewPCG(*seed, 0))
	hold := func(most int) {
		time.Sleep(time.Duration(200+r.IntN(most)) * time.Millisecond)
		severed.Clear()
	}
	for ; sleep(ctx, 2*time.Second); c.settle() {
		region := c.Regions[r.IntN(len(c.Regions))]
		if voter := region.Keepers[0]; r.IntN(2) == 0 { // a keeper and one of its gates reach only each other
			others := slices.DeleteFunc(slices.Clone(c.keepers), func(k node) bool { return k.Name == voter.Name })
			sever(voter, slices.Concat(others, region.Gates[1:])...)
			sever(region.Gates[0], others...)
			hold(longestSever)
			continue
		}
		for range 12 { // gates go back and forth between two keepers that cannot hear each other
			sever(region.Keepers[0], region.Keepers[1])
			for _, g := range region.Gates {
				sever(g, region.Keepers[r.IntN(2)])
			}
			hold(1300)
		}
	}
}
