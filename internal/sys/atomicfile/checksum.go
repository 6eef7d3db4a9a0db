package atomicfile

import (
	"bytes"
	"hash"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
)

// A Checksum is a kind of sum that ends a file. A file keeps its kind, so that every release can read it.
type Checksum func() hash.Hash

// Gates' files end in a CRC32, and keepers' in an XXHash.
var (
	CRC32  Checksum = func() hash.Hash { return crc32.NewIEEE() }
	XXHash Checksum = func() hash.Hash { return xxhash.New() }
)

// Append returns a copy of some data that ends in their sum.
func (c Checksum) Append(data []byte) []byte {
	h := c()
	h.Write(data)
	return h.Sum(slices.Clip(data))
}

// Ends reports whether some data end in their sum.
func (c Checksum) Ends(data []byte) bool { return bytes.Equal(data, c.Append(c.Strip(data))) }

// Strip returns some data without the sum at their end.
func (c Checksum) Strip(data []byte) []byte { return data[:max(len(data)-c().Size(), 0)] }

// Write is WriteSynced for a message, which its sum follows.
func (c Checksum) Write(path string, m proto.Message) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	return WriteSynced(path, c.Append(data))
}

// Read reads what Write wrote. If it fails, the message is empty.
func (c Checksum) Read(path string, m proto.Message) error {
	_, err := Read(path, func(data []byte) bool { return c.Ends(data) && proto.Unmarshal(c.Strip(data), m) == nil })
	if err != nil {
		proto.Reset(m)
	}
	return err
}
