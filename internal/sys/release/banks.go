package release

import "os"

// Banks has a node keep quota with one bank in each region (package bank), in place of package quota. It is set by
// TOLLGATE_QUOTA=bank, which must be the same on every node for all of a cluster's life.
//
// With banks, a call never waits for a third gate, and no edit waits for any. It is off because they cannot yet show or reopen
// quota, or take over a cluster's stored counts. Turn it on only to compare the two designs: journal/decisions/banks.md.
var Banks = os.Getenv("TOLLGATE_QUOTA") == "bank"
