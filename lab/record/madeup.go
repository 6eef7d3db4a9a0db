package record

import (
	"encoding/binary"
	"net/netip"
	"strconv"
)

// Limits for each subject need more addresses and users than a table could hold. So from MadeUp on, a call's
// Address and Attrs are not places in the Setup's tables, but numbers from which the values follow.
const (
	MadeUp     = 1 << 28
	MostMadeUp = 1 << 27
)

// UserAttr is the name of the one attribute of a call whose Attrs are made up.
const UserAttr = "user"

// AppendUser appends the value of that attribute.
func AppendUser(dst []byte, attrs uint32) []byte {
	return strconv.AppendUint(append(dst, "user-"...), uint64(attrs-MadeUp), 10)
}

// MadeUpAddress returns the address with a number. Of each eight in a row, two are in IPv6, and those share their /64.
func MadeUpAddress(address uint32) netip.Addr {
	n := address - MadeUp
	if n%4 != 1 {
		return netip.AddrFrom4([4]byte{240 | byte(n>>24), byte(n >> 16), byte(n >> 8), byte(n)})
	}
	raw := [16]byte{0x20, 0x01, 0x0d, 0xb8, 8: byte(n % 8), 15: 1}
	binary.BigEndian.PutUint32(raw[4:], 0xf0<<24|n/8)
	return netip.AddrFrom16(raw)
}
