package release

// Banks has a node keep quota with one bank in each region (package bank). It goes with the last code that asks.
var Banks = true
