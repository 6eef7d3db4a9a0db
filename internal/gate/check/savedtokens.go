package check

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
)

const (
	tokensFile   = "jwts"
	tokensBuffer = 64 << 10
	// savedTokensLast is for how long saved tokens are kept in memory at most. The few that come later are simply verified.
	savedTokensLast = 10 * time.Minute
)

// savedTokens carries verified JWTs over a restart. It only saves time, so a gate goes on without it.
type savedTokens struct {
	folder  string // or empty
	earlier atomic.Pointer[jwt.Saved]
}

// The file is gzip with no compression, for its checksum. Its comment names the release, since another may refuse tokens that this one accepts.

// LoadTokens reads the verified JWTs that the gate's last process saved.
func (k *Checker) LoadTokens() {
	s, now := &k.savedTokens, k.clock.Now().Wall/1e6
	if s.folder == "" {
		return
	}
	read := func(r io.Reader) error {
		checked, err := gzip.NewReader(bufio.NewReaderSize(r, tokensBuffer))
		if err != nil || checked.Comment != release.Version {
			return err
		}
		saved, until, err := jwt.Load(checked, now)
		if until > now {
			s.earlier.Store(saved)
			time.AfterFunc(min(time.Duration(until-now)*time.Millisecond, savedTokensLast), func() { s.earlier.Store(nil) })
		}
		return err
	}
	err := slowdisk.Use(func() error { return atomicfile.ReadStream(filepath.Join(s.folder, tokensFile), read) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.log.Warn("going on without the saved JWTs, so each may be verified again", "error", err)
	}
}

// SaveTokens saves the verified JWTs for the next. It leaves the file as it is, unless this process has met one.
func (k *Checker) SaveTokens() {
	s, p := &k.savedTokens, k.view.Load().Policy
	if s.folder == "" || p == nil || !p.HasTokens() {
		return
	}
	write := func(w io.Writer) error {
		checked, _ := gzip.NewWriterLevel(w, gzip.NoCompression) // which is a valid level
		checked.Comment = release.Version
		return errors.Join(p.SaveTokens(checked, s.earlier.Load(), k.cachedTokens, k.clock.Now().Wall), checked.Close())
	}
	if err := slowdisk.Save(func() error { return atomicfile.WriteStream(filepath.Join(s.folder, tokensFile), write) }); err != nil {
		k.log.Warn("cannot save the verified JWTs, so each will be verified again", "error", err)
	}
}
