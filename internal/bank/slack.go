package bank

// An heir takes a fleeting pool as empty (rule 8), and a small bucket is nearly all pool. So the bank promises to sell only a little of
// such a bucket, its slack, beyond what the gates among its backups have been told. A gate that takes over then loses only that much.

const (
	// poolSlack is in units. A clump of calls seldom takes more between two flushes.
	poolSlack = 4
	// The row is flushed once more than tellAfter of that is gone.
	tellAfter = 2
	// A pool with less room than smallPool gets a slack, and keeps it up to twice that. A larger one refills before it is missed.
	smallPool = 50
)

// A slackState says whether a bucket's pool has a slack.
type slackState uint8

const (
	noSlack     slackState = iota
	hasSlack               // backups have only this much
	losingSlack            // they may have yet to hear
)

// passesSlack reports whether a sale from a bucket must wait for the backups. It comes before the units are taken.
func (b *bank) passesSlack(e entry, units float64) bool {
	isTold := e.flush <= b.backedByGates
	if isTold && e.slack == losingSlack {
		e.slack = noSlack
	}
	// An heir would find no more than a full pool, whatever was sold before.
	if isFull := e.latest.left >= e.tap.Room && e.sharesFlush <= b.backedByGates; isFull || isTold && e.unbacked > tellAfter {
		e.unbacked = 0
	}
	return e.slack != noSlack && float64(e.unbacked)+units > poolSlack
}

// useSlack is told of each sale from a bucket, after passesSlack.
func (b *bank) useSlack(e entry, units float64) {
	was := e.slack
	if room := e.tap.Room; was == noSlack && (room <= poolSlack || room >= smallPool || b.isStalled()) {
		return
	} else if e.slack = hasSlack; room > 2*smallPool || b.isStalled() { // a sale that waits, waits for the keeper too
		e.slack = losingSlack
	}
	if e.unbacked += float32(units); e.unbacked > tellAfter || e.slack != was {
		b.touchRow(e.id, e.row)
	}
}

// emptyBucket takes from a pool all that an earlier bank may have sold.
func (b *bank) emptyBucket(e entry) {
	l, at := &e.latest.level, min(b.blank, b.time)
	if e.slack == hasSlack && b.trustsSlack && e.blank == b.blankBefore && b.fill(e, at) {
		l.left = max(l.left-poolSlack, 0)
	} else {
		*l = level{asOf: max(l.asOf, at)}
	}
	e.spilt.units = 0 // they may have been sold too
}
