package store

import (
	"cmp"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// These say how long a keeper and then a gate take over an issuer.
const (
	issuerCost       = 3 * time.Millisecond // for the largest key set
	issuerTenantCost = 200 * time.Nanosecond
	issuerByteCost   = 2 * pastByteCost // for the issuer as it stands, which an edit reads several times
	// indexedIssuerCost is for each issuer of the cluster, since a gate indexes all of their keys again when one changes.
	indexedIssuerCost = 6 * time.Microsecond
)

// issuersCost is the part of StateCost for changes of issuers, and revocations of their JWTs. It stops counting past most.
func (v *View) issuersCost(changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	fetchedBytes, issBytes, changesAnIssuer := map[string]int{}, map[string]int{}, false
	for _, c := range changes {
		id := cmp.Or(issuerIn(c), c.GetRevokeJwt().GetIssuer())
		if id == "" || cost > most {
			continue
		}
		if _, seen := fetchedBytes[id]; !seen {
			fetched, _ := v.get(fetchedKeys.row([]byte(id)))
			row := v.valueOf(IssuerThing(id))
			fetchedBytes[id], issBytes[id] = len(fetched), len(v.changeIn(row).GetPutIssuer().GetIssuer())
			cost += times(len(row)+len(fetched), issuerByteCost)
		}
		if c.GetPutIssuer() != nil { // which goes to gates with those keys
			cost += times(fetchedBytes[id], byteCost)
		} else if c.GetRevokeJwt() != nil { // which goes to the audit trail with its iss
			cost += times(issBytes[id], pastByteCost)
		}
		changesAnIssuer = changesAnIssuer || issuerIn(c) != ""
	}
	if changesAnIssuer {
		cost += v.issuerIndexCost()
	}
	return cost
}

// fetchedKeysCost is StateCost for fetched keys, with which gates are sent the whole issuer.
func (v *View) fetchedKeysCost(f *nodev1.FetchedKeys) time.Duration {
	bytes, tenants := len(v.valueOf(IssuerThing(f.Issuer))), len(v.Issuer(f.Issuer).GetTenants())
	return times(bytes, issuerByteCost+byteCost) + times(tenants, issuerTenantCost) + v.issuerIndexCost()
}

func (v *View) issuerIndexCost() time.Duration {
	return times(int(v.readNumber(issuerCountRow)), indexedIssuerCost)
}
