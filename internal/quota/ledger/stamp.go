package ledger

import "github.com/tollgate/tollgate/internal/quota/account"

// A Stamp stands for all in the ledger that can give a gate units of one window: the limit, the draws, the gates that have
// joined or returned, and the deposits. A gate's word that it has no units is good only for a gate that has the same stamp.
// It has no bearing on the bound.
type Stamp uint32

// Stamp returns the stamp of a window. It is never zero.
func (d *Deal) Stamp(a *account.Account, w account.Window) Stamp {
	drawn, _ := a.Drawn(w)
	lowered, slotLowered := a.Lowerings()
	latest, sum := d.Latest(), uint64(0)
	for _, n := range [...]int64{
		a.Limit, a.Cost, int64(lowered), int64(slotLowered), drawn, int64(latest.Number), int64(latest.revision), int64(latest.Unsealed),
	} {
		sum = (sum ^ uint64(n)) * 0x9e3779b97f4a7c15
		sum ^= sum >> 32
	}
	return Stamp(sum)>>4 | 1 // four bytes in a message
}
