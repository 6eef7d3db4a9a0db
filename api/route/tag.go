// Package route has the tag of its tenant that a generated key carries, by which a proxy can tell tenants apart.
// A gate never reads it: any gate gives the same answer to any key.
package route

import (
	"fmt"
	"hash/fnv"
	"strconv"
)

// Shards is how many groups tenants are hashed into.
const Shards = 1024

// A Tag is a hash of a tenant's id. As text it is eight hex digits. The first three are the tenant's
// shard, and the others tell it from the rest of that shard.
type Tag uint32

const (
	restBits  = 20
	keyPrefix = "tg_"
	tagDigits = 8
)

// TagOf returns a tenant's tag. It must never change, since keys carry it.
func TagOf(tenant string) Tag {
	h := fnv.New64a()
	h.Write([]byte(tenant))
	sum := h.Sum64()
	sum ^= sum >> 32
	return Tag(sum%Shards<<restBits | sum/Shards%(1<<restBits))
}

// Shard returns the tenant's shard.
func (t Tag) Shard() uint16 { return uint16(t>>restBits) % Shards }

func (t Tag) String() string { return fmt.Sprintf("%0*x", tagDigits, uint32(t)) }

// KeyPrefix returns how the tenant's keys begin, such as "tg_2a7c91e4_".
func (t Tag) KeyPrefix() string { return keyPrefix + t.String() + "_" }

// TagIn returns the tag that a key carries, if it has one.
func TagIn(key string) (Tag, bool) {
	const end = len(keyPrefix) + tagDigits
	if len(key) <= end || key[:len(keyPrefix)] != keyPrefix || key[end] != '_' {
		return 0, false
	}
	n, err := strconv.ParseUint(key[len(keyPrefix):end], 16, 32)
	return Tag(n), err == nil
}
