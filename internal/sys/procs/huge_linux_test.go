package procs

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

var allocated []byte

// This rests on where Go's allocator puts things, which a new release of Go might change.
func TestTheHeapGrowsIntoAddressesThatAreMarkedForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	PreferHugePages(128 << 20)
	allocated = make([]byte, 32<<20)
	address := uintptr(unsafe.Pointer(&allocated[len(allocated)/2]))
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	inside := false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			inside = from <= address && address < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Error("a new allocation is not marked for huge pages")
}
