package replica

// If most disks lose entries while this keeper is out of touch, the others go on without them, and it returns with a
// past that is not theirs. Their commit indexes may well be below its own, so their answers would seem to be covered.
//
// But any majority of them includes a voter that has started since, and a voter is current only once the entry that began
// its incarnation is committed. So if this keeper has applied that far and does not have that entry, its log is another.

// forgetStrangers keeps the answers of such voters out of every proof.
func (r *Replica) forgetStrangers() {
	strangers := 0
	for p := range r.others() {
		if p.currentAt == 0 || p.currentAt > r.applied.GetIndex() {
			continue
		}
		if nonce := r.applied.member(p.name).GetNonce(); nonce != 0 && nonce != p.report.GetNonce() {
			r.rounds.Forget(p.id)
			if r.inTouch(p) {
				strangers++
			}
		}
	}
	// One may be only the last words of a keeper that has just restarted.
	if strangers > len(r.applied.voters()[0])/2 && !r.stranded {
		r.stranded = true
		r.Logger.Error("this keeper has changes that the others have lost, and gives no proofs; stop it, empty its data folder, and start it again")
	}
}
