package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
)

// migrate does as an operator would for a folder whose format is too old for the program.
// For any other folder, and with a program that is that old itself, it does nothing.
func (l *Lab) migrate() error {
	keepers := l.Keepers()
	if _, err := os.Stat(keepers[0].Data); err != nil || exec.Command(l.opts.Binary, "migrate", "--help").Run() != nil {
		return nil
	}
	var follow []string
	for i, k := range keepers {
		cmd := exec.Command(l.opts.Binary, append([]string{"migrate", "--json", "--config", k.Config}, follow...)...)
		said, err := cmd.Output()
		var migrated struct {
			Version string
			InPlace bool `json:"in_place"`
		}
		switch {
		case i == 0 && (json.Unmarshal(said, &migrated) != nil || migrated.Version == ""):
			return nil // if anything is wrong with its disk, the keeper will say so
		case err != nil:
			return fmt.Errorf("%s has data from an old build, which cannot be migrated (%w): %s", k.Name, err, said)
		case i == 0 && !migrated.InPlace:
			follow = []string{"--follow", migrated.Version}
		}
	}
	return nil
}
