package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// Gifts go between two lines in numbered batches. The giver repeats each until the receiver's backups have it, and the receiver takes
// them in order, so each is taken exactly once, whoever the banks are by then. Asks go beside them, and may be lost.

type trade struct {
	routes             [book.MaxRegions]route
	waitingAsks        queue[waitingAsk]
	batch              []gift // room to work in
	stakeGifts         []stakeGift
	news               paged[news] // from 1
	madeNews           uint32
	mailedAt           book.Time
	mailDue, isOverdue bool
	letter             draft
}

// A route is what the bank has on its way to another region, beside the vault's peer.
type route struct {
	gifts, loose           draft
	mailed                 uint64 // the last batch that has been sent since the repeats last began
	progressAt, repeatedAt time.Duration
	// The peer may be told of the batches up to saved, and up to saving once the backups have savingFlush.
	saved, saving, savingFlush uint64
	begunAt                    book.Time // the gifts
	owesAck                    bool
}

const (
	// repeatAfter outlasts a round trip on a slow network.
	repeatAfter = 600 * time.Millisecond
	// A region is given nothing while it has not acknowledged a gift for giveUpAfter, so that little is stranded in a cut.
	giveUpAfter = time.Second
	mostUnacked = 4096
)

func (b *bank) inheritMail() {
	for region := range b.peers {
		p := &b.peers[region]
		b.routes[region] = route{mailed: p.sent - uint64(len(p.unacked)), saved: p.received, saving: p.received, progressAt: b.awake}
	}
	b.followPeers()
}

// followPeers forgets the lines that have ended. What was on its way to them is lost.
func (b *bank) followPeers() {
	for region := range b.peers {
		if line := b.book.Post(region).Line; line != b.peers[region].line && region != b.region {
			b.peers[region], b.routes[region] = peer{line: line}, route{}
		}
	}
}

func (b *bank) mayGive(region int) bool {
	p, r := &b.peers[region], &b.routes[region]
	return p.line != 0 && !b.isStalled() && !b.isRetiring(region) && !b.isRetiring(b.region) && len(p.unacked) < mostUnacked && (len(p.unacked) == 0 || b.awake-r.progressAt < giveUpAfter)
}

// sealGifts makes batches of the gifts so far, for the flush that has their rows.
func (b *bank) sealGifts(flush *draft) {
	for region := range b.routes {
		p, r := &b.peers[region], &b.routes[region]
		if r.savingFlush == 0 && r.saving < p.received {
			r.saving, r.savingFlush = p.received, b.flushed
		}
		if r.gifts.empty() {
			continue
		}
		if len(p.unacked) == 0 {
			r.progressAt = b.awake
		}
		sealed := batch{slices.Clone(r.gifts.b[headSize:]), r.gifts.needs, r.begunAt, b.flushed}
		p.unacked, p.sent = append(p.unacked, sealed), p.sent+1
		r.gifts.reset()
		b.codeBatch(flush.add(batchKind), region, sealed)
	}
}

// tendMail lets mail go once in each beat, on which all regions agree, so that it wakes the keepers that carry it together.
func (b *bank) tendMail() {
	if beat := b.time - b.time%tuning.MailEvery; beat != b.mailedAt {
		b.mailedAt, b.mailDue, b.isOverdue = beat, true, b.mailDue
	}
}

// isGiving reports whether the answers to this beat's asks are yet to be made, or to reach the backups.
func (b *bank) isGiving() bool {
	for region := range b.routes {
		if unacked := b.peers[region].unacked; !b.routes[region].gifts.empty() || len(unacked) > 0 && unacked[len(unacked)-1].flush > b.backed {
			return true
		}
	}
	return b.waitingAsks.len() > 0
}

func (b *bank) sendMail() {
	// What an heir has inherited may be ahead of a keeper that is still listed.
	if !b.mailDue || b.slices > 0 || b.backed == 0 || !b.isOverdue && b.isGiving() {
		return
	}
	for region := range b.routes {
		if b.peers[region].line != 0 {
			b.mailTo(region)
		}
	}
	b.mailDue = false
}

func (b *bank) mailTo(region int) {
	p, r := &b.peers[region], &b.routes[region]
	if r.savingFlush != 0 && r.savingFlush <= b.backed {
		r.saved, r.savingFlush, r.owesAck = r.saving, 0, true
	}
	first := p.sent - uint64(len(p.unacked)) + 1
	if r.mailed >= first && b.awake-max(r.progressAt, r.repeatedAt) >= repeatAfter {
		r.mailed, r.repeatedAt = first-1, b.awake
	}
	m := &b.letter
	m.b = append(m.b[:0], make([]byte, headSize)...)
	number(&m.coder, &p.line)
	number(&m.coder, &r.saved)
	bare := len(m.b)
	const mostBytes = 1 << 20
	for r.mailed = max(r.mailed, first-1); r.mailed < p.sent && len(m.b) < mostBytes; r.mailed++ {
		next, serial := &p.unacked[r.mailed+1-first], r.mailed+1
		if next.flush > b.backed {
			break
		}
		number(m.add(giftsKind), &serial)
		m.bytes(&next.gifts)
		m.needs = max(m.needs, next.needs)
	}
	m.join(&r.loose)
	if r.loose.reset(); len(m.b) > bare || r.owesAck {
		r.owesAck = false
		b.host.Mail(region, m.take(head{to: forBank, epoch: b.book.Epoch(), tenure: uint32(b.line)}))
	}
	m.reset()
}

func (b *bank) receiveMail(from int, h head, records []byte) error {
	p, r, c := &b.peers[from], &b.routes[from], reader(records)
	var to book.Line
	var acked uint64
	number(&c, &to)
	number(&c, &acked)
	if from == b.region || book.Line(h.tenure) != p.line || to != b.line || b.time == 0 {
		return c.err()
	}
	if done := len(p.unacked) - int(p.sent-min(acked, p.sent)); done > 0 {
		p.unacked, r.progressAt = slices.Delete(p.unacked, 0, done), b.awake
	}
	for k := c.next(); k != 0; k = c.next() {
		switch k {
		case giftsKind:
			var serial uint64
			var gifts []byte
			number(&c, &serial)
			if c.bytes(&gifts); serial <= r.saved {
				r.owesAck = true
			} else if serial == p.received+1 && !c.failed && b.takeBatch(from, gifts) {
				p.received, b.wantsFlush = serial, true
			}
		case askKind:
			var a ask
			if a.code(&c); !c.failed {
				b.takeAsk(from, &a)
			}
		case dunKind:
			var d dun
			if d.code(&c); !c.failed {
				b.takeDun(from, d, true)
			}
		case stakeAskKind:
			var a stakeAsk
			if a.code(&c); !c.failed {
				b.takeStakeAsk(from, &a)
			}
		case gaugeKind:
			var g gauge
			g.code(&c)
			b.takeGauge(from, &g)
		case spentKind:
			var s spending
			s.code(&c)
			b.takeSpending(from, &s)
		default:
			c.fail()
		}
	}
	return c.err()
}

// takeBatch takes all of some gifts, or none.
func (b *bank) takeBatch(from int, gifts []byte) bool {
	b.batch, b.stakeGifts, b.accounts = b.batch[:0], b.stakeGifts[:0], b.accounts[:0]
	c := reader(gifts)
	for k := c.next(); k != 0; k = c.next() {
		if k == stakeGiftKind {
			var g stakeGift
			g.code(&c)
			b.stakeGifts = append(b.stakeGifts, g)
		} else {
			var g gift
			g.code(&c)
			b.batch, b.accounts = append(b.batch, g), append(b.accounts, g.account)
		}
	}
	if c.failed || slices.ContainsFunc(b.stakeGifts, func(g stakeGift) bool { _, ok := b.prepareStake(&g); return !ok }) {
		return false
	}
	b.fetch(b.accounts)
	for i := range b.batch {
		if !b.canTake(&b.batch[i]) {
			return false
		}
	}
	for i := range b.batch {
		b.takeGift(from, &b.batch[i])
	}
	for i := range b.stakeGifts {
		b.takeStakeGift(&b.stakeGifts[i])
	}
	return true
}
