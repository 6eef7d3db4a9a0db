//go:build !amd64

package urlpath

const hasWide = false

func scanWide(head []byte) (slashes, dots, others uint64) { return scan(head) }
