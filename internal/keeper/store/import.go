package store

import (
	"bytes"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// importKeys puts those keys of a batch that the import has not saved yet. It must skip
// the others, because putting them again would undo what has been done to them since.
//
// An id may be used for one import after another, and each is a round. Only a round that is unfinished
// resumes. So an input that is sent again after its import has finished is put again.
func (t *txn) importKeys(author *nodev1.Author, batch *nodev1.Import) Result {
	receipt := t.receipt(importReceipt, batch.Id)
	saved := receipt.GetSaved()
	n := uint64(len(batch.Keys.GetProfiles()))
	isLate := batch.Round < receipt.GetRound()
	switch {
	case batch.Finish && !isLate:
		next := &nodev1.Receipt{Round: batch.Round + 1}
		t.saveReceipt(importReceipt, batch.Id, next)
		return t.progress(next)
	case n == 0:
		return t.progress(receipt)
	case isLate:
		return refuse(Conflict, "round %d of import %q has finished: to import again, send the round that a request with no keys returns", batch.Round, batch.Id)
	case batch.PreviousDigest != nil && !continues(batch, receipt):
		return refuse(Conflict, "import %q has saved %d keys, which are not those that come before this batch: if another run uses that id, give this one its own", batch.Id, saved)
	case batch.Offset > saved:
		return refuse(Invalid, "the batch begins at key %d, but import %q has saved only %d: go on from there", batch.Offset, batch.Id, saved)
	case batch.Offset+n <= saved:
		return t.progress(receipt)
	}
	if r := t.vetImport(batch); r.Refusal != nil {
		return r
	}

	skip, k := saved-batch.Offset, batch.Keys
	if r := t.vetOwners(batch, int(skip)); r.Refusal != nil {
		return r
	}
	u := &nodev1.Update{Keys: &nodev1.Keys{Ids: k.Ids[skip*idSize:], Profiles: k.Profiles[skip:], Expiries: k.Expiries[skip:]}}
	fresh := make([]uint32, len(batch.Fresh))
	for i, p := range batch.Fresh {
		fresh[i] = t.profile(p.Tenant, p.Scopes, nil, u)
	}
	for i, p := range u.Keys.Profiles {
		if p > batch.Known {
			u.Keys.Profiles[i] = fresh[p-batch.Known-1]
		}
	}
	t.putKeys(u)
	t.restoreVoided(u)

	next := &nodev1.Receipt{Version: t.entry.Index, Saved: batch.Offset + n, Round: batch.Round, Digest: batch.Digest}
	t.saveReceipt(importReceipt, batch.Id, next)
	t.recordImport(author, batch.Id, u.Keys.Profiles, receipt.GetVersion())
	t.publish(u)
	return t.progress(next)
}

// continues reports whether a batch that names the digest before it can belong to the same input as what is saved.
// Of a batch that ends before the last saved key the store cannot tell. Its sender can, from the digest in the answer.
func continues(batch *nodev1.Import, r *nodev1.Receipt) bool {
	switch end := batch.Offset + uint64(len(batch.Keys.GetProfiles())); {
	case end < r.GetSaved():
		return true
	case end == r.GetSaved():
		return bytes.Equal(batch.Digest, r.GetDigest())
	}
	return batch.Offset == r.GetSaved() && bytes.Equal(batch.PreviousDigest, r.GetDigest())
}

// progress says how far an import has come.
func (t *txn) progress(r *nodev1.Receipt) Result {
	return Result{Version: t.head.Version, Saved: r.GetSaved(), Round: r.GetRound(), Digest: string(r.GetDigest())}
}

func (t *txn) vetImport(batch *nodev1.Import) Result {
	k := batch.Keys
	if len(k.Ids) != len(k.Profiles)*idSize || len(k.Expiries) != len(k.Profiles) {
		return refuse(Invalid, "the batch's columns differ in length")
	}
	if batch.Known > t.head.Profiles || slices.Min(k.Profiles) == 0 || int(slices.Max(k.Profiles)) > int(batch.Known)+len(batch.Fresh) {
		return refuse(Invalid, "the batch names a profile that does not exist")
	}
	for _, p := range batch.Fresh {
		if !t.has(tenants.row([]byte(p.Tenant))) {
			return refuse(Invalid, "the batch at key %d: unknown tenant %q: put the tenant first", batch.Offset, p.Tenant)
		}
	}
	return Result{}
}

// putKeys writes keys in order of id, which Pebble's skip lists take much faster.
func (t *txn) putKeys(u *nodev1.Update) {
	k := u.Keys
	order := orderByID(k)
	t.keepFormerIDs(u, order)
	key, value := keys.row(), []byte(nil)
	for _, o := range order {
		i := int(uint32(o))
		key = append(key[:1], idAt(k.Ids, i)...)
		value = append(appendKeyValue(value[:0], k.Profiles[i], k.Expiries[i]), importedMark)
		t.set(key, value)
	}
	entries := make([]indexEntry, len(k.Profiles))
	for i, profile := range k.Profiles {
		entries[i] = indexEntryOf(profile, idAt(k.Ids, i))
	}
	writeInOrder(entries, func(row []byte) { t.set(row, nil) })
	t.head.Totals.Keys += uint64(len(k.Profiles))
}

// orderByID returns, sorted, the first four bytes of each id followed by its index. So if an id comes twice, the later comes last.
func orderByID(k *nodev1.Keys) []uint64 {
	order := make([]uint64, len(k.Profiles))
	for i := range order {
		order[i] = numberIn(idAt(k.Ids, i))>>32<<32 | uint64(i)
	}
	slices.Sort(order)
	return order
}

func idAt(ids []byte, i int) []byte { return ids[i*idSize:][:idSize] }
