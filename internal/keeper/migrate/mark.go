package migrate

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
)

// A Mark says how much the keeper that was migrated knew, so that each of the others can check that it knows no more.
// Operators see it as that keeper's version. The policy's version alone would not do, since spending makes no new one.
type Mark struct {
	version uint64 // of the policy
	index   uint64 // of the log's last entry
	spent   string // a digest of the open long windows, and of what they had spent
}

func (m Mark) String() string { return fmt.Sprintf("%d-%d-%s", m.version, m.index, m.spent) }

var markText = regexp.MustCompile(`^(\d{1,19})(?:-(\d{1,19})-([0-9a-f]{12}))?$`)

// ParseMark undoes String. It also takes the policy's version alone, which shows nothing of what was spent.
func ParseMark(text string) (m Mark, err error) {
	parts := markText.FindStringSubmatch(text)
	if parts == nil {
		return m, fmt.Errorf("%q is not a version that a migration prints, such as 5120-9007-3fa85f64c1d2", text)
	}
	m.version, _ = strconv.ParseUint(parts[1], 10, 64)
	m.index, _ = strconv.ParseUint(parts[2], 10, 64)
	m.spent = parts[3]
	return m, nil
}

func (s *state) mark() Mark {
	digest, at := sha256.New(), s.head.Position
	for _, a := range s.accounts {
		if a.isLong() {
			fmt.Fprintln(digest, a.id, a.Period.At(s.stop()), a.isClosed(s.stop()), a.Windows)
		}
	}
	return Mark{s.head.Version, at.Index, hex.EncodeToString(digest.Sum(nil)[:6])}
}

// refuseToFollow fails if a keeper with this mark knows of a change, or of spending, that the migrated one did not.
func (m Mark) refuseToFollow(migrated Mark) error {
	const instead = "put back what is in " + OldDataDir + " on each keeper that has that folder, and migrate this one instead"
	switch {
	case m.version > migrated.version:
		return fmt.Errorf("this keeper has version %d, and the one that was migrated only %d: %s", m.version, migrated.version, instead)
	case migrated.spent == "":
		return fmt.Errorf("give the whole version that the migration printed, of which %d is only the start", migrated.version)
	case m.index > migrated.index && m.spent != migrated.spent:
		return fmt.Errorf("this keeper ran for longer than the one that was migrated, which may not know all that tenants have spent: %s", instead)
	}
	return nil
}
