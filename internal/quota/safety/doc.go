// Package safety has no code. Its tests hold packages ledger, grant and holder to the bound on a window.
//
// Start with stories_test.go, which walks through a few cases one step at a time. In adversary_test.go an
// adversary chooses the steps. rules_test.go takes each rule of safety out in turn, to show that it is needed.
package safety
