package gate

import (
	"encoding/binary"
	"encoding/hex"
	"hash/fnv"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// Owners is a tollgatev1.OwnersResponse, encoded once for all who ask.
type Owners struct {
	Proto, JSON []byte

	roster *ledger.Roster // that it describes
}

// Owners returns what clients are told of the owners of the gate's region.
func (g *Gate) Owners() *Owners {
	roster := g.quota.Table().Deal().Latest()
	if o := g.toldOwners.Load(); o != nil && o.roster == roster {
		return o
	}
	o, response := &Owners{roster: roster}, describeOwners(roster, g.region, g.quota.Table().Incarnation())
	// Only text that is not UTF-8 could fail, and the names have come in a message.
	o.Proto, _ = proto.Marshal(response)
	o.JSON, _ = protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response)
	g.toldOwners.Store(o)
	return o
}

func describeOwners(roster *ledger.Roster, regionName string, self uint64) *tollgatev1.OwnersResponse {
	response := new(tollgatev1.OwnersResponse)
	region, ok := roster.RegionNamed(regionName)
	if !ok || !roster.Owned(region) {
		return response
	}
	edition := fnv.New64a()
	for _, g := range roster.Regions[region] {
		if g.Owner == 0 {
			continue
		}
		if g.Incarnation == self {
			response.Self = g.Owner
		}
		response.Owners = append(response.Owners, &tollgatev1.OwnersResponse_Owner{Number: g.Owner, Gate: g.Name})
		edition.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, g.Incarnation), g.Owner))
	}
	response.Edition, response.Shards = hex.EncodeToString(edition.Sum(nil)), roster.OwnerNumbers(region)
	return response
}
