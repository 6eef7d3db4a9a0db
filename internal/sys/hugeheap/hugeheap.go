// Package hugeheap moves a process's memory to huge pages, wherever that wastes next to none.
//
// A node wakes with cold caches thousands of times a second, and then touches small objects that are strewn over hundreds
// of megabytes. On 4 KiB pages nearly each is a walk of the page tables, which in a virtual machine costs more than
// the read itself. Many systems give huge pages only to those who ask, and Go does not. journal/decisions/gates-waking.md has the figures.
package hugeheap
