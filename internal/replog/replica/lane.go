package replica

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	nudgeAfter = 200 * time.Millisecond
	// A follower is busy while it is sent an append, and stores one, in every busyWithin. It is then sent a heartbeat only in every busyHeartbeat.
	busyWithin, busyHeartbeat = longestBeat, 175 * time.Millisecond
)

// lane is what we know of the bulk messages between us and a peer.
//
// Proposals, fetched entries and Raft's probes are all sent again when no answer comes. But a lane
// delivers in order or breaks, so a copy cannot overtake a message that is merely slow. It can only
// delay the next, which is then copied too, until the lane carries nothing else. So bulk messages
// are numbered, the peer says which came last, and none is repeated while it may be on its way.
type lane struct {
	sent     uint64        // the number of our latest bulk message; they count up from 1
	at       time.Duration // when we last sent one, or a nudge
	echoed   uint64        // the number of the latest that the peer says it has received
	received uint64        // the number of the peer's latest, which we echo in every message

	fetched uint64  // the number of our latest answer to a fetch
	append  uint64  // the number of our latest append that had entries
	from    EntryID // that append's term, and the index that it follows

	stored      uint64        // the last index that the peer has said it stored, while we led
	storedAt    time.Duration // when it first said so
	heartbeatAt time.Duration // when we last sent it one
}

// needsHeartbeat reports whether to send one of Raft's heartbeats. Appends that are being answered do the same job, and
// while any is in flight a heartbeat costs four messages: Raft follows its answer with an empty append, which is answered too.
func (l *lane) needsHeartbeat(now time.Duration) bool {
	if now-min(l.at, l.storedAt) < busyWithin && now-l.heartbeatAt < busyHeartbeat {
		return false
	}
	l.heartbeatAt = now
	return true
}

// carries reports whether a message may be on its way. If not, it has arrived or is lost.
func (l *lane) carries(number uint64) bool { return l.echoed < number }

func (l *lane) observe(m *nodev1.PeerMessage) {
	l.echoed = m.GetEchoNumber()
	if m.GetNumber() != 0 {
		l.received = m.Number
	}
}

func (r *Replica) send(p *peer, m *nodev1.PeerMessage) {
	m.History, m.EchoNumber = r.decided.GetHistory(), p.lane.received
	r.out.Sends = append(r.out.Sends, Send{To: p.name, Message: m, Bulk: m.Number != 0})
}

func (r *Replica) sendBulk(p *peer, m *nodev1.PeerMessage) (number uint64) {
	p.lane.sent++
	m.Number, p.lane.at = p.lane.sent, r.now.Mono
	r.send(p, m)
	return m.Number
}

// nudge sends the latest number by itself, or the loss of a lane's last message would never show.
func (r *Replica) nudge(p *peer) {
	if l := &p.lane; l.carries(l.sent) && r.now.Mono-l.at >= nudgeAfter {
		l.at = r.now.Mono
		r.send(p, &nodev1.PeerMessage{Number: l.sent})
	}
}
