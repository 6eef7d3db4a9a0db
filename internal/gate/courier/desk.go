package courier

import (
	"sync"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// together is how many charges are answered at a time, so that their cache misses overlap.
const together = 32

// Serve answers a lane until it fails. answer must give the desk a receipt for each charge, in order, and must not wait.
func (c *Courier) Serve(conn *link.Conn, answer func(*Desk, []hop.Charge)) {
	conn.LimitMessages(hop.MaxMessage)
	conn.ReadAt(c.answering)
	if conn.Peer().Region() != c.region || conn.SendBytes(greeting(c.incarnation)) != nil {
		return
	}
	d, charges := &Desk{conn: conn}, make([]hop.Charge, together)
	serve := func(message []byte) (err error) {
		for len(message) > 0 {
			n := 0
			for ; n < together && len(message) > 0; n++ {
				if message, err = charges[n].Read(message); err != nil {
					return err
				}
			}
			c.counts.answered.Add(uint64(n))
			answer(d, charges[:n])
		}
		return nil
	}
	for conn.RecvBytes(serve) == nil {
		d.Flush()
	}
}

// A Desk is an owner's end of one lane. Its methods may be called from any goroutine.
type Desk struct {
	conn *link.Conn

	mu              sync.Mutex // guards the rest; it is not held through a write
	receipts, spare []byte
	writing         bool
}

// Answer queues a receipt.
func (d *Desk) Answer(id uint64, result hop.Result, bill *grant.Bill) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.receipts = hop.AppendReceipt(d.receipts, id, result, bill); len(d.receipts) > hop.MaxMessage {
		d.conn.Close() // the peer sends charges, and reads no receipts
		d.receipts = nil
	}
}

// Flush writes the receipts that are queued, unless somebody else is doing so.
func (d *Desk) Flush() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for !d.writing && len(d.receipts) > 0 {
		message := d.receipts
		d.receipts, d.writing = d.spare, true
		d.mu.Unlock()
		_ = d.conn.SendBytes(message) // a failure closes the lane, which its reader will notice
		d.mu.Lock()
		d.spare, d.writing = message[:0], false
	}
}
