// Package saved has the folders and backups that real clusters of earlier builds left behind. README.md says how they were made.
package saved

import (
	"archive/tar"
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
)

//go:embed clusters
var clusters embed.FS

// A Cluster is one that has been unpacked.
type Cluster struct {
	// Dir has each node's folder at REGION/NODE/data, as the lab does. It also has a backup, and the build's answers to the admin API.
	Dir string `json:"-"`

	Stopped time.Time
	// Token is the secret of an admin token that may read. The sessions are of the key "large-key".
	Token, Session, EndedSession string
	// From format 9, these are JWTs of the tenant "large". One has been revoked, and so has the subject of another.
	JWTs struct{ Good, Revoked, Dismissed string }
	// Allowed and Limited count the answers that each tenant got.
	Allowed, Limited map[string]uint64
	// Before format 10, Amounts has only some long limits.
	Amounts []Amount `json:"-"`
}

// An Amount says how much of one limit its callers had used when the cluster stopped. It was counted from the answers
// that they got, so it holds however quota is stored. Each is a line of NAME.amounts.jsonl, beside the archive.
type Amount struct {
	Tenant, Limit string
	// Size is the units of a window, or a bucket's burst. Used is above it only in a shadow.
	Size, Used uint64
	// The limit is a window unless it has Refill, the units that a bucket gains in WindowSeconds. None gains one within
	// ten minutes of its first call. The window is the one that was open at the stop.
	WindowSeconds, Refill uint64
	CalendarMonth         bool
	// Cost is what a call spends, if not one.
	Cost uint64
	// A shadow must be enforced, and a limit that was deleted put back, to see what it has left.
	Shadow, Deleted bool
	// With Per, the amount is that of one subject in Region.
	Per, Region string
	// These make a call that is charged to it: the credential, the client's address, and the attribute "account".
	Key, IP, Account string
}

// CallsLeft returns how many more calls the limit must allow.
func (a Amount) CallsLeft() uint64 { return (a.Size - min(a.Used, a.Size)) / max(a.Cost, 1) }

// Unpack writes the files of a saved cluster, such as "7", into a folder.
func Unpack(name, dir string) (*Cluster, error) {
	packed, err := clusters.Open("clusters/" + name + ".tar.zst")
	if err != nil {
		return nil, err
	}
	defer packed.Close()
	plain, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	if err := untar(tar.NewReader(plain), dir); err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	amounts, _ := clusters.ReadFile("clusters/" + name + ".amounts.jsonl")
	for line := range bytes.Lines(amounts) {
		var a Amount
		if err := json.Unmarshal(line, &a); err != nil {
			return nil, err
		}
		c.Amounts = append(c.Amounts, a)
	}
	facts, err := os.ReadFile(filepath.Join(dir, "facts.json"))
	if err := errors.Join(err, json.Unmarshal(facts, c)); err != nil || len(c.Amounts) > 0 {
		return c, err
	}
	for _, tenant := range slices.Sorted(maps.Keys(longLimits)) {
		if tenant != "planned" || c.Allowed[tenant] > 0 {
			c.Amounts = append(c.Amounts, Amount{Tenant: tenant, Size: longLimits[tenant], Used: c.Allowed[tenant], Key: tenant + "-key", IP: "192.0.2.1"})
		}
	}
	return c, nil
}

// longLimits has the long limits that make.sh leaves in force. Only the formats with plans have the last.
var longLimits = map[string]uint64{"large": 100_000, "medium": 1000, "small": 100, "full": 50, "idle": 1000, "lowered": 400, "planned": 500}

func untar(files *tar.Reader, dir string) error {
	for {
		header, err := files.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		path := filepath.Join(dir, header.Name)
		if header.Typeflag == tar.TypeDir {
			err = os.MkdirAll(path, 0o700)
		} else {
			content, reading := io.ReadAll(files)
			err = errors.Join(reading, os.WriteFile(path, content, 0o600))
		}
		if err != nil {
			return err
		}
	}
}

// Data returns the data folder of a node, such as "us-east/keeper-0".
func (c *Cluster) Data(node string) string { return filepath.Join(c.Dir, node, "data") }

// Backup returns the path of the backup.
func (c *Cluster) Backup() string { return filepath.Join(c.Dir, "backup") }
