package run

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tollgate/tollgate/lab/host"
	"github.com/tollgate/tollgate/lab/record"
)

const machineSuffix = ".machine"

// watched does a step of a run, and leaves in the record how the machine fared meanwhile.
// If the step fails there will be no report, so its error names the machine's faults.
func (o Options) watched(step func() error) error {
	watch := host.StartWatch(record.Now, o.Out)
	err := step()
	condition := watch.Stop()
	if err == nil {
		err = errors.Join(os.MkdirAll(o.path(recordDir), 0o755), writeJSON(o.path(recordDir, rand.Text()+machineSuffix), condition))
	}
	return endWithFaults(err, condition)
}

// endWithFaults adds the machines' faults to an error, if there is one.
func endWithFaults(err error, machines ...host.Condition) error {
	if err == nil {
		return nil
	}
	for _, machine := range machines {
		for _, fault := range machine.Faults() {
			err = errors.Join(err, fmt.Errorf("the run is void: %s", fault))
		}
	}
	return err
}

func (o Options) machines() ([]host.Condition, error) {
	return readAll[host.Condition](o.path(recordDir, "*"+machineSuffix))
}

// readAll reads each JSON file that matches a pattern.
func readAll[T any](pattern string) ([]T, error) {
	paths, err := filepath.Glob(pattern)
	all := make([]T, len(paths))
	for i, path := range paths {
		err = errors.Join(err, readJSON(path, &all[i]))
	}
	return all, err
}
