package policy

import (
	"encoding/binary"
	"math"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

// A limitPath says which paths a limit charges. It is empty if the limit charges them all.
//
//	kind(1) length of written(2) written folded
//
// Both forms are prefixes, or both are urlpath.Patterns. The folded one is left out if it is the same.
type limitPath string

const (
	byPrefix byte = iota
	byPattern

	limitPathHeader = 3
)

func limitPathOf(spec *tollgatev1.Limit) limitPath {
	if pattern, err := urlpath.ParsePattern(spec.GetPath()); err == nil {
		return packLimitPath(byPattern, string(pattern), string(pattern.Map(rules.Fold)))
	}
	if prefix := spec.GetPathPrefix(); prefix != "" {
		return packLimitPath(byPrefix, prefix, rules.Fold(prefix))
	}
	return ""
}

func packLimitPath(kind byte, written, folded string) limitPath {
	const most = (math.MaxUint16 - limitPathHeader) / 2 // valid ones are far shorter
	if written, folded = written[:min(len(written), most)], folded[:min(len(folded), most)]; folded == written {
		folded = ""
	}
	return limitPath(append(binary.LittleEndian.AppendUint16([]byte{kind}, uint16(len(written))), written+folded...))
}

// covers reports whether the limit charges any spelling of the call's path.
func (p limitPath) covers(f *rules.Facts) bool {
	end := limitPathHeader + int(binary.LittleEndian.Uint16([]byte(p[1:limitPathHeader])))
	kind, written, folded := p[0], string(p[limitPathHeader:end]), string(p[end:])
	switch {
	case !f.Spellings.Heeded && kind == byPattern:
		return urlpath.Pattern(written).Matches(f.Path, int(f.Depth))
	case !f.Spellings.Heeded:
		return strings.HasPrefix(f.Path, written)
	case folded == "":
		folded = written
	}
	for path := range f.Paths {
		if kind == byPattern && urlpath.Pattern(folded).Matches(path, rules.DepthOf(path)) || kind == byPrefix && isUnder(path, folded) {
			return true
		}
	}
	return false
}

// isUnder takes /export to be under /export/, since many servers run one handler for both.
func isUnder(path, prefix string) bool {
	return strings.HasPrefix(path, prefix) || path == strings.TrimSuffix(prefix, "/")
}
