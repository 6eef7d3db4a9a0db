package reporter

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A spare is the last place for the counts of a gate that stops with no keeper in reach, and whose data folder is
// absent or fails. Each such stop leaves one file there: a report, whose claim names the starts that it has all the parts of.
type spare struct {
	dir    string // empty if there is no such place
	prefix string // tells this gate's files from those of other gates and clusters
}

// spared is what earlier starts have left there.
type spared struct {
	files   []string
	parts   []*nodev1.UsagePart
	sample  *nodev1.SheetName
	whole   []uint64 // starts that have stopped, with all their parts here
	damaged []uint64 // starts whose files are damaged
}

func newSpare(parent string, creds *pki.Credentials) spare {
	if parent == "" {
		return spare{}
	}
	return spare{
		dir:    filepath.Join(parent, fmt.Sprint("tollgate-usage-", os.Geteuid())),
		prefix: fmt.Sprintf("%.16x.", sha256.Sum256([]byte(creds.Knock()+creds.Identity().Name))),
	}
}

var errNoSpare = errors.New("there is no private temporary folder")

// check fails with errNoSpare unless only this user can reach the folder. Anybody else could read counts there, or make them up.
func (s spare) check() error {
	var stat unix.Stat_t
	err := unix.Lstat(s.dir, &stat)
	isPrivate := int(stat.Uid) == os.Geteuid() && stat.Mode&(unix.S_IFMT|0o077) == unix.S_IFDIR
	isAbsent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENOTDIR)
	if isAbsent || err == nil && !isPrivate {
		return errNoSpare
	}
	return err
}

// write goes straight to the file's name, so that one which is cut short still shows that its start has lost counts.
func (s spare) write(left *nodev1.UsageReport) error {
	_ = os.Mkdir(s.dir, 0o700) // check tells
	data, err := proto.Marshal(left)
	if err = cmp.Or(err, s.check()); err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(s.dir, s.prefix+startName(left.Claim.Start)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(atomicfile.CRC32.Append(data))
	return cmp.Or(err, f.Sync(), f.Close(), atomicfile.SyncFolder(s.dir))
}

func (s spare) read() (found spared, err error) {
	if err := s.check(); err == errNoSpare {
		return found, nil
	} else if err != nil {
		return found, err
	}
	names, err := atomicfile.List(s.dir)
	for _, name := range names {
		number, isOwn := strings.CutPrefix(name, s.prefix)
		start, err := strconv.ParseUint(number, 16, 64)
		if !isOwn || err != nil {
			continue
		}
		path, left := filepath.Join(s.dir, name), new(nodev1.UsageReport)
		switch err := atomicfile.CRC32.Read(path, left); atomicfile.StateOf(err) {
		case atomicfile.Unreadable:
			return found, err
		case atomicfile.Damaged:
			found.damaged = append(found.damaged, start)
		case atomicfile.Good:
			found.files, found.parts = append(found.files, path), append(found.parts, left.Parts...)
			found.whole, found.sample = append(found.whole, left.Claim.GetAnswersFor()...), cmp.Or(found.sample, left.Claim.GetSample())
		}
	}
	return found, err
}
