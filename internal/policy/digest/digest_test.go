package digest

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestABatchAgreesWithTheStandardLibrary(t *testing.T) {
	inEachWay(func(name string) { t.Run(name, agrees) })
}

// inEachWay runs f as on each kind of processor that this one can stand for.
func inEachWay(f func(name string)) {
	hadLanes, hadPairs := hasLanes, hasPairs
	defer func() { hasLanes, hasPairs = hadLanes, hadPairs }()
	for way := range 4 {
		hasLanes, hasPairs = hadLanes && way&1 != 0, hadPairs && way&2 != 0
		f(fmt.Sprintf("lanes=%v,pairs=%v", hasLanes, hasPairs))
	}
}

func agrees(t *testing.T) {
	secret := rapid.Custom(func(t *rapid.T) []byte {
		n := rapid.SampledFrom([]int{0, 1, 16, 37, maxInBlock, maxInBlock + 1, blockSize, maxInTwo, maxInTwo + 1, rapid.IntRange(0, 256).Draw(t, "any")}).Draw(t, "length")
		return rapid.SliceOfN(rapid.Byte(), n, n).Draw(t, "bytes")
	})
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.SampledFrom([]int{1, leastLanes, leastLanesOverPairs - 1, lanes, 2 * lanes, 5 * lanes}).Draw(t, "count")
		secrets, ids := rapid.SliceOfN(secret, n, n).Draw(t, "secrets"), make([][Size]byte, n)
		var b Batch
		for i := range secrets {
			b.Add(secrets[i], &ids[i])
		}
		b.Flush()
		for i := range secrets {
			if want := sha256.Sum256(secrets[i]); ids[i] != [Size]byte(want[:]) {
				t.Fatalf("secret %d: got %x; want %x", i, ids[i], want[:Size])
			}
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	inEachWay(func(name string) { b.Run(name, timeBatches) })
}

func timeBatches(b *testing.B) {
	secret, id := make([]byte, 37), new([Size]byte)
	for _, n := range []int{1, leastLanes, leastLanesOverPairs, lanes} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			var batch Batch
			for b.Loop() {
				for range n {
					batch.Add(secret, id)
				}
				batch.Flush()
			}
		})
	}
}
