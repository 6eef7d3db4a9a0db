package archive

import (
	"hash/crc32"
	"io"
	"os"
	"slices"
)

const blockBytes = 4 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// blockSums lets a part of a file be checked without reading the rest. They are taken from contents that have
// the sum in the file's name, and are kept only in memory, at a byte for each kilobyte.
type blockSums struct {
	size int64
	sums []uint32
}

func sumBlocks(data []byte) *blockSums {
	b := &blockSums{size: int64(len(data))}
	for block := range slices.Chunk(data, blockBytes) {
		b.sums = append(b.sums, crc32.Checksum(block, castagnoli))
	}
	return b
}

// A checkedFile gives only bytes that are as they were written.
type checkedFile struct {
	file *os.File
	*blockSums
}

func (c checkedFile) readAt(b []byte, offset int64) error {
	end := offset + int64(len(b))
	if end > c.size {
		return errDamaged
	}
	first := offset / blockBytes
	blocks := make([]byte, min((end+blockBytes-1)/blockBytes*blockBytes, c.size)-first*blockBytes)
	if _, err := c.file.ReadAt(blocks, first*blockBytes); err == io.EOF {
		return errDamaged
	} else if err != nil {
		return err
	}
	if found := sumBlocks(blocks).sums; !slices.Equal(found, c.sums[first:][:len(found)]) {
		return errDamaged
	}
	copy(b, blocks[offset%blockBytes:])
	return nil
}
