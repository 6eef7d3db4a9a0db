package record

// MeterNames are the meters that a call with a cost also names, if any limit of the run has a meter.
var MeterNames = [...]string{"tokens", "cents"}

// MetersOf returns what a call with some cost then says of each, or zero for one that it does not name.
// They follow from the cost, so a record needs no room for them. They differ from it, so that a mix-up shows.
func MetersOf(cost uint32) [len(MeterNames)]uint32 {
	if cost == 0 {
		return [...]uint32{0, 0}
	}
	return [...]uint32{cost%1000*3 + 1, cost % 2 * (cost%7 + 2)}
}
