package hugeheap

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlySpansThatAreNearlyFullAreWorthMoving(t *testing.T) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		t.Skip(err)
	}
	defer pagemap.Close()
	page := os.Getpagesize()
	isUsed := []func(n int) bool{
		func(int) bool { return true },
		func(n int) bool { return n%2 == 0 }, // in more runs than one answer has room for
		func(n int) bool { return n%16 != 0 },
		func(int) bool { return false },
	}
	memory, err := unix.Mmap(-1, 0, (len(isUsed)+1)*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // a kernel that refuses has none
	spans := memory[-addressOf(memory)%hugePage:][:len(isUsed)*hugePage]
	for at := 0; at < len(spans); at += page {
		if isUsed[at/hugePage](at / page) {
			spans[at] = 1
		}
	}
	m, first := mover{pagemap: pagemap, runs: make([]run, 8)}, addressOf(spans)
	if len(slices.Collect(m.smallPages(first, first+hugePage))) == 0 {
		t.Skip("this kernel cannot search a process's pages")
	}
	got := slices.DeleteFunc(m.search(), func(span uint64) bool { return span-first >= uint64(len(spans)) })
	if want := []uint64{first, first + 2*hugePage}; !slices.Equal(got, want) {
		t.Errorf("it would move %x, want %x", got, want)
	}
}
