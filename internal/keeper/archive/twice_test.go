package archive

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestAShardThatWasWrittenTwiceIsReadWithItsUnits(t *testing.T) {
	whole := compressor.EncodeAll([]byte("with units"), nil)
	packed, err := (&zstd.Header{Skippable: true, SkippableSize: uint32(len(whole))}).AppendTo(nil)
	check(t, err)
	packed = compressor.EncodeAll([]byte("without"), append(packed, whole...))
	if !bytes.Equal(frameWithUnits(packed), whole) || !bytes.Equal(frameWithUnits(whole), whole) {
		t.Error("the frame with units is not the one that is read")
	}
}
