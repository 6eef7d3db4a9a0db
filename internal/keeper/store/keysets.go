package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxRetired bounds an issuer's history. It is about twenty rotations, which outlast any cache.
const maxRetired = 64

// KeySetHistory is empty for an issuer whose fetched keys have not changed.
func (r *reader) KeySetHistory(issuer string) *nodev1.KeySetHistory {
	h := new(nodev1.KeySetHistory)
	r.read(keySetHistories.row([]byte(issuer)), h)
	return h
}

// agreeOnKeys notes which set a keeper has found, and reports whether that is now to replace the present one.
func (t *txn) agreeOnKeys(f *nodev1.FetchedKeys, present string) bool {
	h, set := t.KeySetHistory(f.Issuer), hash(f.Jwks)
	defer t.put(keySetHistories.row([]byte(f.Issuer)), h)
	h.Sightings = slices.DeleteFunc(h.Sightings, func(s *nodev1.KeySetSighting) bool { return s.Keeper == t.entry.Member })
	if f.Jwks == present {
		h.ConfirmedAt = t.entry.Time
		return false
	}
	h.Sightings = append(h.Sightings, &nodev1.KeySetSighting{Keeper: t.entry.Member, Set: set})
	var witnesses uint32
	for _, s := range h.Sightings {
		if bytes.Equal(s.Set, set) {
			witnesses++
		}
	}
	if witnesses < f.Witnesses {
		return false
	}
	h.ConfirmedAt = t.entry.Time
	retired := append(h.Retired, f.Retires...)
	h.Retired, h.Sightings = retired[max(len(retired)-maxRetired, 0):], nil
	return true
}

// KeysOutlast is how long fetched keys are trusted after a keeper last found them at their address. It can change only with the format.
const KeysOutlast = 24 * time.Hour

func (t *txn) areOutlasted(h *nodev1.KeySetHistory) bool {
	return h.ConfirmedAt != 0 && t.entry.Time-h.ConfirmedAt >= KeysOutlast.Milliseconds()
}

// dropUnconfirmedKeys takes an issuer's keys away if no keeper has found them for too long, since the provider may have withdrawn them.
func (t *txn) dropUnconfirmedKeys(author *nodev1.Author, issuer Issuer) Result {
	h := t.KeySetHistory(issuer.Id)
	if h.ConfirmedAt == 0 { // they were fetched before format 10, so their time begins now
		h.ConfirmedAt = t.entry.Time
		t.put(keySetHistories.row([]byte(issuer.Id)), h)
	}
	if issuer.Keys == "" || !t.areOutlasted(h) {
		return Result{}
	}
	return t.setFetchedKeys(author, issuer, "", fmt.Sprintf("drop the keys of issuer %s, which no keeper has found at its address for a day", issuer.Id))
}

func asideRow(of table, id, address string) []byte { return of.row([]byte(id+"\x00"), hash(address)) }

// moveFetchedKeys is for an issuer whose address changes. It sets the keys aside, and an undo of that very edit puts them in reserve.
// An edit that leaves the issuer no address is how an operator ends the trust in its keys, so they are then dropped.
func (t *txn) moveFetchedKeys(id, from, to string, undoes uint64) {
	for _, table := range []table{fetchedKeys, keySetHistories} {
		row := table.row([]byte(id))
		if value, found := t.get(row); found && to != "" {
			t.set(asideRow(table, id, from), append(number(t.entry.Index), value...))
		}
		t.delete(row)
		aside := asideRow(table, id, to)
		switch former, found := t.get(aside); {
		case !found || numberIn(former) != undoes:
			t.delete(aside)
		case table == fetchedKeys:
			t.set(aside, append(number(t.entry.Index), afterNumber(former)...))
		default:
			t.set(row, afterNumber(former))
			t.delete(aside)
		}
	}
}

// KeysInReserve returns the keys that an issuer had at its address, if its last change was an undo that took it back there.
// The provider may have withdrawn them since, so they are used only if it cannot be asked.
func (r *reader) KeysInReserve(i Issuer) string {
	if former, found := r.get(asideRow(fetchedKeys, i.GetId(), i.GetJwksUrl())); found && numberIn(former) == i.Version {
		return string(afterNumber(afterNumber(former)))
	}
	return ""
}
