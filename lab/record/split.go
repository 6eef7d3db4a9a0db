package record

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Split deals the calls of a record among several folders, in files that begin
// with name, for a run too long for one machine to verify.
//
// All of a tenant's calls go to one folder, the same on every machine, so a part
// that is given the setup and all events can be verified alone, windows included.
// What is lost is the comparison of one gate's versions across parts.
func Split(dir, name string, parts []string) error {
	partOf, err := dealKeys(dir, len(parts))
	if err != nil {
		return err
	}
	blocks, err := ListBlocks(dir)
	if err != nil {
		return err
	}
	var all errgroup.Group
	n := 0
	for stretch := range slices.Chunk(blocks, 1+len(blocks)/runtime.GOMAXPROCS(0)) {
		n++
		name := fmt.Sprint(name, "-", n)
		all.Go(func() error { return deal(stretch, partOf, name, parts) })
	}
	return all.Wait()
}

func deal(blocks []Block, partOf func(key uint32) int, name string, parts []string) (err error) {
	writers := make([]*CallWriter, len(parts))
	for i, dir := range parts {
		if writers[i], err = NewCallWriter(dir, name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, writers[i].Close()) }()
	}
	for i := 0; i < len(blocks) && err == nil; i++ {
		err = blocks[i].Each(func(c *Call) { writers[partOf(c.Key)].Write(c) })
	}
	return err
}

// dealKeys gives each part about as many keys, and so about as much traffic.
func dealKeys(dir string, parts int) (partOf func(key uint32) int, err error) {
	setup, err1 := ReadSetup(dir)
	events, err2 := ReadEvents(dir)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	ranges := slices.SortedFunc(slices.Values(setup.Keys), func(a, b KeyRange) int { return cmp.Compare(a.First, b.First) })
	ranges = slices.DeleteFunc(ranges, func(r KeyRange) bool { return r.Count == 0 })
	var ends []uint32
	for _, r := range ranges {
		ends = append(ends, r.First+r.Count)
	}
	byTenant := map[string]int{}
	for _, r := range slices.Backward(ranges) { // its first range decides
		byTenant[r.Tenant] = int(r.First+r.Count/2) * parts / int(ends[len(ends)-1])
	}
	put := putKeys(setup.Seed, events.Changes)
	return func(key uint32) int {
		if i, _ := slices.BinarySearch(ends, key+1); i < len(ranges) && key >= ranges[i].First {
			return byTenant[ranges[i].Tenant]
		} else if tenant, ok := put[key]; ok {
			return byTenant[tenant]
		}
		return int(key) % parts
	}, nil
}

// putKeys finds the tenant of each key that a change puts.
func putKeys(seed uint64, changes []Change) map[uint32]string {
	tenants := map[uint32]string{}
	for _, c := range changes {
		for _, edit := range c.Edits {
			if put := edit.GetPutKey(); put != nil {
				for _, key := range c.Keys {
					if KeyID(seed, key) == put.Id {
						tenants[key] = put.Tenant
					}
				}
			}
		}
	}
	return tenants
}
