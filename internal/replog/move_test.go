package replog

import (
	"slices"
	"testing"

	"github.com/tollgate/tollgate/lab/virtual"
)

// move stops a keeper, and gives it a new port that only its own config will know of.
func (c *cluster) move(i int) *keeper {
	k := c.keepers[i]
	c.halt(k)
	k.port = c.newPort()
	k.peer.Address = k.port.Addr().String()
	c.peers[i] = k.peer
	return k
}

func TestAKeeperThatTheConfigsListCanBeMoved(t *testing.T) {
	if virtual.Runs(t, TestAKeeperThatTheConfigsListCanBeMoved) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	moved := c.move(2)
	c.check(c.keepers[0].Add(c.ctx, moved.Name, moved.peer.Address, nil))
	c.start(moved)
	c.save(moved, 1)
}

func TestAKeeperThatIsRemovedCanBeAddedAgainAtANewAddress(t *testing.T) {
	if virtual.Runs(t, TestAKeeperThatIsRemovedCanBeAddedAgainAtANewAddress) {
		return
	}
	c := newCluster(t, 3)
	via := c.keepers[0]
	c.awaitCurrent(c.keepers...)
	standby := c.prepare("r0/standby", true)
	c.halt(c.keepers[:3]...)
	c.start(c.keepers[:3]...) // so that their configs list it
	c.awaitCurrent(c.keepers[:3]...)
	c.check(via.Add(c.ctx, standby.peer.Name, standby.peer.Address, nil))
	c.check(via.Remove(c.ctx, standby.peer.Name, nil))

	c.move(3)
	c.check(via.Add(c.ctx, standby.peer.Name, standby.peer.Address, nil))
	c.start(standby)
	c.awaitCurrent(standby)
}

// As behind a translation of addresses, the log's address is of no use to the others.
func TestAMovedKeeperIsStillFoundAtTheAddressInTheConfig(t *testing.T) {
	if virtual.Runs(t, TestAMovedKeeperIsStillFoundAtTheAddressInTheConfig) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	nowhere := c.newPort()
	c.check(c.keepers[0].Add(c.ctx, c.keepers[2].Name, nowhere.Addr().String(), nil))
	c.halt(c.keepers...)
	c.start(c.keepers...)
	c.save(c.keepers[2], 1)
}

func TestAKeeperThatIsAddedAgainIsDialledThoughOnlyTheAskedKeepersConfigIsNew(t *testing.T) {
	if virtual.Runs(t, TestAKeeperThatIsAddedAgainIsDialledThoughOnlyTheAskedKeepersConfigIsNew) {
		return
	}
	c := newCluster(t, 3)
	via, other := c.keepers[0], c.keepers[1]
	c.awaitCurrent(c.keepers...)
	standby := c.prepare("r0/standby", true)
	c.halt(c.keepers[:3]...)
	c.start(c.keepers[:3]...) // so that their configs list it
	c.awaitCurrent(c.keepers[:3]...)
	c.check(via.Add(c.ctx, standby.peer.Name, standby.peer.Address, nil))
	c.check(via.Remove(c.ctx, standby.peer.Name, nil))

	c.move(3)
	c.halt(via)
	c.start(via) // with the new address in its config
	c.awaitCurrent(via)
	c.check(via.Add(c.ctx, standby.peer.Name, standby.peer.Address, nil))
	c.save(other, 1) // by which it has applied that
	other.mu.Lock()
	defer other.mu.Unlock()
	if tried := other.addresses(standby.peer.Name); !slices.Contains(tried, standby.peer.Address) {
		t.Errorf("it was added at %s, and %s looks for it only at %v", standby.peer.Address, other.Name, tried)
	}
}
