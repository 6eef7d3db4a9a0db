package record

// Settlement is all that a client did to settle one allow's ticket.
type Settlement struct {
	Of     Mark
	Failed bool   // it gave the status 500, and not 200
	Cost   uint32 // like Failed, that of every try until one had been answered 204; later ones say something else
	Tries  []Attempt
}

// A Mark finds a call in a record. Calls that have the same one are alike in all that a limit can see.
type Mark struct {
	Client, Gate, Key, Route, Address, Attrs uint32
	Sent, Answered                           int64 // in microseconds
}

// Mark is the same before a call is written and after it has been read.
func (c *Call) Mark() Mark {
	return Mark{c.Client, c.Gate, c.Key, c.Route, c.Address, c.Attrs, c.Sent / 1e3, (c.Answered + 999) / 1e3}
}

// Settlement records one, once its last try has ended.
func (w *EventWriter) Settlement(s Settlement) { w.write(event{Settlement: &s}) }
