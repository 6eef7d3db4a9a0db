package bank

import (
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// When a gate takes over from a bank that has fallen silent, the keepers among the backups stay listed, so a line outlives gates that die one after another.
// Their copies are nearly always at the same flush as the heir's, and then go on with its flushes. A keeper whose copy is not
// keeps it as it is until the log has dropped it, and the heir waits for that like for any backup.

// A version names a flush, and so what a copy has.
type version struct {
	tenure uint32
	flush  uint64
}

func (v *version) code(c *coder) {
	number(c, &v.tenure)
	number(c, &v.flush)
}

// heirStartsIn is how much longer than usual a keeper waits for a new bank's first word, unless their link breaks.
// That gate has just been given another's calls too, and a keeper in its place would begin with 2 s of empty pools.
const heirStartsIn = 2500 * time.Millisecond

// keptStandby returns what a node is in a tenure that has just begun.
func (n *Node) keptStandby(post *book.Post, now Instant) standby {
	if n.copy == nil || n.copyTenure != post.Tenure-1 || !post.Lists(n.self.ID) {
		return standby{}
	}
	n.copy.exact, n.copy.parked = false, nil // the heir may sell before the keeper has any flush of its
	return standby{copy: n.copy, copyTenure: post.Tenure, isBehind: true, heardAt: now.Awake + heirStartsIn}
}

// resumeBackups tells the keepers that are still listed which copy the bank goes on from.
func (b *bank) resumeBackups(n *Node, post *book.Post) {
	for _, node := range post.Backups {
		b.backups = append(b.backups, &backup{Node: node, state: listed, isKept: true, heardAt: b.awake, isLost: n.link(node.ID) == nil})
		b.version.code(b.flushing.add(resumeKind))
		b.host.Send(node.ID, b.flushing.take(b.head(forBackup)))
	}
}

func (n *Node) takeResumption(c *coder) {
	var v version
	if v.code(c); n.copy != nil && n.copy.version == v {
		n.isBehind = false
	} else {
		n.reply.add(unmatchedKind)
		n.sendReply()
	}
}

// touchCopied has the next flush bring every copy's tables of some accounts to the same time. Debts are sent as of their table's.
func (b *bank) touchCopied(from, through uint32) {
	for id := from; id <= through; id++ {
		if s := b.subjects.find(id); s != nil && *s != nil {
			b.touchSubjects(*s)
		}
	}
}
