package config

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/goccy/go-yaml"

	"github.com/tollgate/tollgate/internal/sys/textfile"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A node's config completes itself once decoded: it takes its defaults, resolves
// its paths, and tells the file what is wrong with it.
type node interface {
	complete(*file)
	role() pki.Role
}

// A file collects the faults in a config, so that one run reports them all.
type file struct {
	at     string
	source []byte
	// variables names the variable of each setting that came from the environment.
	variables map[string]string
	faults    []error
}

func load(path string, n node) error {
	if path == "" {
		if len(variablesOf(n, os.Environ())) == 0 {
			return fmt.Errorf("give --config, or set %s variables (`tollgate init` writes config files)", prefixOf(n)+"*")
		}
		return parse("the environment", nil, n, os.Environ()...)
	}
	source, err := textfile.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w (`tollgate init` writes config files)", err)
	} else if err != nil {
		return err
	}
	return parse(path, source, n, os.Environ()...)
}

func parse(path string, source []byte, n node, environment ...string) error {
	if err := Decode(source, n); err != nil {
		return fmt.Errorf("%s: %w\ndocs/config.md lists every setting", path, err)
	}
	f := &file{at: path, source: source}
	if err := f.override(n, environment); err != nil {
		return fmt.Errorf("%w\ndocs/config.md lists every setting", err)
	}
	n.complete(f)
	return errors.Join(f.faults...)
}

func save(path string, v any) error {
	b, err := encode(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, b, 0o644)
}

// require records a fault in a setting, with its line if it is there at all.
func (f *file) require(ok bool, setting, advice string) {
	if ok {
		return
	}
	where := fmt.Sprintf("%s: %s is missing", f.at, setting)
	if p, err := yaml.PathString("$." + setting); err == nil {
		if n, err := p.ReadNode(bytes.NewReader(f.source)); err == nil && n != nil {
			where = fmt.Sprintf("%s:%d: %s", f.at, n.GetToken().Position.Line, setting)
		}
	}
	if variable := f.variableOf(setting); variable != "" {
		where = variable + ": " + setting
	}
	f.faults = append(f.faults, errors.New(where+": "+advice))
}

func (f *file) name(setting, name string) {
	f.require(pki.CheckName(name) == nil, setting, "write region/name in lower case, as in us-east/keeper-0")
}

func (f *file) address(setting, address string) {
	_, port, _ := net.SplitHostPort(address)
	_, err := strconv.ParseUint(port, 10, 16)
	f.require(err == nil, setting, "write host:port, as in 10.0.0.1:7400")
}

// path makes a relative path start from the config's own folder.
func (f *file) path(setting string, path *string, advice string) {
	f.require(*path != "", setting, advice)
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(filepath.Dir(f.at), *path)
	}
}

func (f *file) tls(t *TLS) {
	const advice = "name a PEM file, such as `tollgate init` writes"
	f.path("tls.ca", &t.CA, advice)
	f.path("tls.cert", &t.Cert, advice)
	f.path("tls.key", &t.Key, advice)
}

func (f *file) keyPair(setting string, p *KeyPair) {
	if p != nil {
		f.path(setting+".cert", &p.Cert, "name a PEM file")
		f.path(setting+".key", &p.Key, "name a PEM file")
	}
}

func (f *file) keepers(peers []Peer) {
	f.require(len(peers) > 0, "keepers", "list the keepers, each with its name and address")
	seen := map[string]bool{}
	for i, p := range peers {
		entry := fmt.Sprintf("keepers[%d]", i)
		f.name(entry+".name", p.Name)
		f.address(entry+".address", p.Address)
		f.require(!seen[p.Name], entry+".name", "list each keeper once")
		seen[p.Name] = true
	}
}

func (f *file) clockTolerance(d time.Duration) {
	f.require(d > 0 && d < 500*time.Millisecond, "clock_tolerance", "write a time under 500ms, as in 25ms")
}
