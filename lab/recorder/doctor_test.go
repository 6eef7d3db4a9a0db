package main

import (
	"compress/gzip"
	"os"
	"strings"
	"testing"
)

// The record is a sample of each kind of event in a run of `-faults mixed`. It lacks most allows, so it breaks some checks
// as it is. Those must break more often once it is falsified. blind.txt lists the checks that no falsehood reaches in it.
func TestFalsehoodsInARealRecordBreakItsChecks(t *testing.T) {
	const checks = 178
	file, err := os.Open("testdata/mixed.jsonl.gz")
	must(err)
	defer file.Close()
	text, err := gzip.NewReader(file)
	must(err)
	listed, err := os.ReadFile("testdata/blind.txt")
	must(err)
	blind, all := blindChecks(decodeEvents(text))
	if all < checks {
		t.Errorf("only %d of %d checks had a case", all, checks)
	}
	for _, name := range blind {
		if !strings.Contains(string(listed), name+"\n") {
			t.Errorf("no falsehood broke: %s", name)
		}
	}
}
