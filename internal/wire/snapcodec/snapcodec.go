// Package snapcodec compresses the parts of a gate's snapshot, because a new gate mostly waits for the network.
//
// Nearly all of a snapshot is hashes, which a compressor can only waste time on. What can be saved lies
// between them: ids come in order, so each shares three bytes with the last, and the numbers beside them
// are small or few. So hashes go as they are, and the rest is set apart in columns and compressed.
package snapcodec

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/known"
)

const (
	idSize   = 16
	headSize = 4
	tailSize = idSize - headSize
)

var errDamaged = errors.New("a part of the snapshot is damaged")

// Pack packs an update. Keys and sessions may be in any order, but take least room by id
// and by expiry. The part shares memory with the update.
func Pack(u *nodev1.Update) (*nodev1.Part, error) {
	keys, sessions := u.Keys, u.Started
	if n := len(keys.GetProfiles()); len(keys.GetIds()) != n*idSize || len(keys.GetExpiries()) != n {
		return nil, errDamaged
	}
	u.Keys, u.Started = nil, nil
	rest, err := proto.Marshal(u)
	u.Keys, u.Started = keys, sessions

	p := &nodev1.Part{Rest: compress(rest)}
	if keys != nil {
		packKeys(p, keys)
	}
	if sessions != nil {
		packSessions(p, sessions)
	}
	return p, err
}

// Unpack returns the update that was packed. It fails if that does not pass known.Check.
func Unpack(p *nodev1.Part) (*nodev1.Update, error) {
	var d decoder
	u := new(nodev1.Update)
	if err := known.Unmarshal(d.expand(p.Rest), u); errors.Is(err, known.ErrUnknown) {
		return nil, err
	} else if err != nil {
		return nil, errDamaged
	}
	if len(p.KeyTails) > 0 {
		u.Keys = d.keys(p)
	}
	if len(p.SessionIds) > 0 {
		u.Started = d.sessions(p)
	}
	if d.damaged {
		return nil, errDamaged
	}
	return u, nil
}

func packKeys(p *nodev1.Part, k *nodev1.Keys) {
	n, last := len(k.Profiles), uint32(0)
	gaps, profiles, expiries := make([]uint64, n), make([]uint64, n), []uint64(nil)
	p.KeyTails = make([]byte, n*tailSize)
	for i := range n {
		id := (*[idSize]byte)(k.Ids[i*idSize:])
		head := binary.BigEndian.Uint32(id[:])
		*(*[tailSize]byte)(p.KeyTails[i*tailSize:]) = [tailSize]byte(id[headSize:])
		gaps[i] = uint64(head - last)
		profiles[i] = 2 * uint64(k.Profiles[i])
		last = head
		if k.Expiries[i] != 0 {
			profiles[i]++
			expiries = append(expiries, uint64(k.Expiries[i]))
		}
	}
	p.KeyGaps = column(gaps)
	p.KeyProfiles = column(profiles)
	p.KeyExpiries = column(expiries)
}

func (d *decoder) keys(p *nodev1.Part) *nodev1.Keys {
	n, head := len(p.KeyTails)/tailSize, uint32(0)
	d.require(len(p.KeyTails) == n*tailSize)
	gaps := d.column(p.KeyGaps, n)
	profiles := d.column(p.KeyProfiles, n)
	expiring := 0
	for _, profile := range profiles {
		expiring += int(profile % 2)
	}
	expiries := d.column(p.KeyExpiries, expiring)
	k := &nodev1.Keys{Ids: make([]byte, n*idSize), Profiles: make([]uint32, n), Expiries: make([]uint32, n)}
	for i := range n {
		head += uint32(gaps[i])
		binary.BigEndian.PutUint32(k.Ids[i*idSize:], head)
		*(*[tailSize]byte)(k.Ids[i*idSize+headSize:]) = [tailSize]byte(p.KeyTails[i*tailSize:])
		k.Profiles[i] = uint32(profiles[i] / 2)
		if profiles[i]%2 == 1 {
			k.Expiries[i], expiries = uint32(expiries[0]), expiries[1:]
		}
	}
	return k
}

func packSessions(p *nodev1.Part, s *nodev1.Sessions) {
	gaps, last := make([]uint64, len(s.Expiries)), int64(0)
	for i, expiry := range s.Expiries {
		gaps[i], last = uint64(expiry-last), expiry
	}
	p.SessionIds = s.Ids
	p.SessionKeys = compress(s.Keys)
	p.SessionGaps = column(gaps)
}

func (d *decoder) sessions(p *nodev1.Part) *nodev1.Sessions {
	s, expiry := &nodev1.Sessions{Ids: p.SessionIds, Keys: d.expand(p.SessionKeys)}, int64(0)
	for _, gap := range d.column(p.SessionGaps, len(s.Ids)/idSize) {
		expiry += int64(gap)
		s.Expiries = append(s.Expiries, expiry)
	}
	return s
}
