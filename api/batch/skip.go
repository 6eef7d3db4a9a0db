package batch

// A Glimpse is as much of a call as a gate needs to refuse it for overload.
type Glimpse struct {
	ID     uint64
	Key    []byte
	Action Action

	BadCredential, HasToken, HasHost bool
}

// SkipCall is like NextCall, but reads less. It does not find every fault that NextCall would.
func SkipCall(msg []byte, g *Glimpse) (rest []byte, err error) {
	b, rest, err := nextRecord(msg)
	if len(b) > MaxCall {
		return nil, ErrTooLarge
	}
	*g = Glimpse{}
	for at := 0; at < len(b); {
		var tag, value uint64
		switch tag, value, at = nextField(b, at); tag {
		case broken:
			return nil, ErrMalformed
		case 1<<3 | varint:
			g.ID = value
		case 2<<3 | delimited:
			g.Key = bytesOf(b, value, at)
		case 11<<3 | varint:
			g.Action = Action(value)
		case 7<<3 | varint:
			g.HasToken = value != 0
		case 13<<3 | delimited:
			g.HasHost = value != 0
		case 14<<3 | varint:
			g.BadCredential = value != 0
		}
	}
	return rest, err
}
