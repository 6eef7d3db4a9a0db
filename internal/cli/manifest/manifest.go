// Package manifest describes plans, issuers, tenants, rules and limits in files, and works out
// the changes that make a cluster match them.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
)

// Everyone stands for the tenant in the file of rules that apply to every tenant.
const Everyone = "*"

// A State is all of one tenant but its keys. Everyone has only rules.
type State struct {
	ID     string // empty for Everyone, as in the API
	Tenant *tollgatev1.Tenant
	Rules  []*tollgatev1.Rule
	Limits []*tollgatev1.Limit
	Tests  []Test // only a file has any
	path   string // of the file that it was read from, if any
}

// A Manifest is what some files describe. If it has Everyone, that is the first of its tenants.
type Manifest struct {
	Plans   []*tollgatev1.Plan
	Issuers []*tollgatev1.Issuer
	Tenants []State
}

// A file describes either one tenant, or some plans and issuers.
type file struct {
	Tenant         string            `yaml:"tenant" null:"refuse"`
	Plan           *string           `yaml:"plan" null:"refuse"`
	Home           *string           `yaml:"home" null:"refuse"`
	Parent         *string           `yaml:"parent" null:"refuse"`
	AllowByDefault bool              `yaml:"allow_by_default"`
	Anonymous      bool              `yaml:"anonymous"`
	Rules          map[string]string `yaml:"rules"`
	ShadowRules    map[string]string `yaml:"shadow_rules"`
	Tests          []Test            `yaml:"tests"`
	Limits         map[string]limit  `yaml:"limits"`

	Plans map[string]struct {
		Home   string           `yaml:"home"`
		Limits map[string]limit `yaml:"limits"`
	} `yaml:"plans"`
	Issuers map[string]issuer `yaml:"issuers"`
}

// Read reads and validates the files that Find has returned. It adds to done for each that it has read.
func Read(paths []string, done *atomic.Int64) (Manifest, error) {
	return readEach(paths, done, Manifest.validate)
}

// Skim is Read, but leaves the caller to call Validate for each tenant that it will change.
// Among many files few differ from the cluster, which has validated the rest already.
func Skim(paths []string, done *atomic.Int64) (Manifest, error) {
	return readEach(paths, done, func(m Manifest) error { return Manifest{Plans: m.Plans, Issuers: m.Issuers}.validate() })
}

// Validate returns the first fault in a tenant's file. A state that is not from a file has none.
func (s State) Validate() error {
	if s.path == "" {
		return nil
	} else if err := (Manifest{Tenants: []State{s}}).validate(); err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	return nil
}

func (m Manifest) validate() error {
	for _, step := range diffFile(Manifest{}, m) {
		if err := policy.Validate([]*tollgatev1.Change{step.Change}); err != nil {
			return fmt.Errorf("%s: %w", step.Name, err)
		}
	}
	return nil
}

func readEach(paths []string, done *atomic.Int64, check func(Manifest) error) (Manifest, error) {
	parts, faults := make([]Manifest, len(paths)), make([]error, len(paths))
	InParallel(len(paths), func(i int) {
		if parts[i], faults[i] = readFile(paths[i]); faults[i] == nil {
			faults[i] = check(parts[i])
		}
		done.Add(1)
	})

	var all Manifest
	described := map[string]string{} // the file of each tenant and plan
	for i, part := range parts {
		if faults[i] != nil {
			return Manifest{}, fmt.Errorf("%s: %w", paths[i], faults[i])
		}
		for _, name := range part.names() {
			if other, ok := described[name]; ok {
				return Manifest{}, fmt.Errorf("%s and %s describe the same %s: merge them", other, paths[i], name)
			}
			described[name] = paths[i]
		}
		all.Plans, all.Tenants = append(all.Plans, part.Plans...), append(all.Tenants, part.Tenants...)
		all.Issuers = append(all.Issuers, part.Issuers...)
	}
	slices.SortFunc(all.Tenants, func(a, b State) int { return strings.Compare(a.ID, b.ID) })
	return all, nil
}

// InParallel calls do with each number below n, on every core.
func InParallel(n int, do func(i int)) {
	var workers sync.WaitGroup
	var taken atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := taken.Add(1); i <= int64(n); i = taken.Add(1) {
				do(int(i - 1))
			}
		})
	}
	workers.Wait()
}

func (m Manifest) names() (names []string) {
	for _, p := range m.Plans {
		names = append(names, "plan "+p.Id)
	}
	for _, i := range m.Issuers {
		names = append(names, "issuer "+i.Id)
	}
	for _, s := range m.Tenants {
		names = append(names, "tenant "+cmp.Or(s.ID, Everyone))
	}
	return names
}

// Find returns a file, or every YAML file under a folder. It follows symbolic links, and visits each folder once. It leaves out files and folders whose names begin
// with a dot, which are other tools'. A root that is a file is taken whatever its name.
func Find(root string) (paths []string, err error) {
	seen := map[string]bool{}
	var visit func(path string, isPlainFile bool) error
	visit = func(path string, isPlainFile bool) error {
		if path != root && filepath.Base(path)[0] == '.' {
			return nil
		}
		if !isPlainFile {
			info, err := os.Stat(path)
			if err != nil { // a link that leads nowhere may have been meant for a folder
				return err
			}
			isPlainFile = !info.IsDir()
		}
		if isPlainFile {
			if ext := strings.ToLower(filepath.Ext(path)); path == root || ext == ".yaml" || ext == ".yml" {
				paths = append(paths, path)
			}
			return nil
		}
		folder, err := filepath.Abs(path)
		if err == nil {
			folder, err = filepath.EvalSymlinks(folder)
		}
		if err != nil || seen[folder] {
			return err
		}
		seen[folder] = true
		entries, err := os.ReadDir(path)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(filepath.Join(path, entries[i].Name()), entries[i].Type().IsRegular())
		}
		return err
	}
	err = visit(root, false)
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s holds no .yaml file", root)
	}
	return paths, err
}

func readFile(path string) (m Manifest, err error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	m, err = parse(source)
	for i := range m.Tenants {
		m.Tenants[i].path = path
	}
	return m, err
}

func parse(source []byte) (m Manifest, err error) {
	var f file
	if err := config.Decode(source, &f); err != nil {
		return m, err
	}
	if f.Plans != nil || f.Issuers != nil {
		m.Plans, err = f.plans()
		m.Issuers = f.issuers()
	} else {
		m.Tenants = make([]State, 1)
		m.Tenants[0], err = f.state()
	}
	return m, err
}

// diffFile returns the steps that turn what one file describes into what another does.
func diffFile(have, want Manifest) []Step {
	steps := append(DiffPlans(have.Plans, want.Plans), DiffIssuers(have.Issuers, want.Issuers)...)
	for i, tenant := range want.Tenants {
		var old State
		if i < len(have.Tenants) {
			old = have.Tenants[i]
		}
		steps = append(steps, Diff(old, tenant)...)
	}
	return steps
}

// hasMoreThanRules reports whether a file sets anything that only one tenant can have.
func (f file) hasMoreThanRules() bool {
	isPlaced := f.Plan != nil || f.Home != nil || f.Parent != nil
	hasSwitches := f.AllowByDefault || f.Anonymous
	return isPlaced || hasSwitches || len(f.Limits) > 0
}

func (f file) plans() (plans []*tollgatev1.Plan, err error) {
	if f.Tenant != "" || f.hasMoreThanRules() || len(f.Rules)+len(f.ShadowRules)+len(f.Tests) > 0 {
		return nil, errors.New("a file describes either plans or one tenant: move the plans and the issuers to a file of their own")
	}
	for _, id := range slices.Sorted(maps.Keys(f.Plans)) {
		limits, err := limitsOf("", f.Plans[id].Limits)
		if err != nil {
			return nil, fmt.Errorf("plan %s: %w", id, err)
		}
		plans = append(plans, &tollgatev1.Plan{Id: id, Limits: limits, Home: f.Plans[id].Home})
	}
	return plans, nil
}

func (f file) state() (s State, err error) {
	switch {
	case f.Tenant == "":
		return s, fmt.Errorf("tenant is missing: name one, or write %q for rules that apply to all", Everyone)
	case f.Tenant != Everyone:
		s.ID, s.Tenant = f.Tenant, &tollgatev1.Tenant{Id: f.Tenant, AllowByDefault: f.AllowByDefault, Plan: f.Plan, Home: f.Home, Parent: f.Parent}
		if f.Anonymous {
			s.Tenant.Anonymous = new(true)
		}
	case f.hasMoreThanRules():
		return s, fmt.Errorf("the tenant %q can have only rules", Everyone)
	}
	for _, id := range slices.Sorted(maps.Keys(f.Rules)) {
		s.Rules = append(s.Rules, &tollgatev1.Rule{Tenant: s.ID, Id: id, Cedar: f.Rules[id]})
	}
	for _, id := range slices.Sorted(maps.Keys(f.ShadowRules)) {
		if _, both := f.Rules[id]; both {
			return s, fmt.Errorf("%s is both a rule and a shadow rule: give one of them another id", id)
		}
		s.Rules = append(s.Rules, &tollgatev1.Rule{Tenant: s.ID, Id: id, Cedar: f.ShadowRules[id], Shadow: true})
	}
	s.Tests = f.Tests
	s.Limits, err = limitsOf(s.ID, f.Limits)
	return s, err
}
