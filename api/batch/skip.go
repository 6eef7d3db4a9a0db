package batch

// A Glimpse is as much of a call as a gate needs to refuse it for overload.
type Glimpse struct {
	ID     uint64
	Key    []byte
	Action Action

	BadCredential, HasToken, HasHost bool
}

// SkipCall is like NextCall, but reads less. It does not find every fault that NextCall would.
// It takes a call that begins with its id, its key and a method for one to be decided, and reads no further.
func SkipCall(msg []byte, g *Glimpse) (rest []byte, err error) {
	if size := g.readStart(msg); size > 0 {
		return msg[size:], nil
	}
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

// readStart returns the size of the first call, or zero unless that has under 16 KiB and begins as SkipCall says, with a key of under 128 bytes.
func (g *Glimpse) readStart(msg []byte) (size int) {
	const longestHead = 3 + 1 + 8 + 2 // up to the key, with an id of up to 56 bits
	if len(msg) < longestHead || uint64(msg[0]) != 1<<3|delimited {
		return 0
	}
	at, size := 2, int(msg[1])
	if size >= 0x80 {
		at, size = 3, size&0x7f+int(int8(msg[2]))<<7
	}
	if size += at; size > len(msg) || uint64(msg[at]) != 1<<3|varint {
		return 0
	}
	var id uint64
	for shift, more := 0, true; more; shift += 7 {
		if at++; shift == 56 {
			return 0
		}
		id, more = id|uint64(msg[at]&0x7f)<<shift, msg[at] >= 0x80
	}
	key := at + 3
	method := key + int(int8(msg[key-1]))
	if uint64(msg[key-2]) != 2<<3|delimited || method <= key || method >= size || uint64(msg[method]) != 3<<3|delimited {
		return 0
	}
	*g = Glimpse{ID: id, Key: msg[key:method]}
	return size
}

// A Form is an answer that is encoded once, and given to many calls.
type Form struct{ fields []byte }

// FormOf returns the form of an answer, whatever its ID.
func FormOf(a Answer) Form {
	a.ID = 0
	fields, _, _ := nextRecord(AppendAnswer(nil, &a)) // it has just been made
	return Form{fields}
}

// Append is AppendAnswer for the call with an id.
func (f Form) Append(msg []byte, id uint64) []byte {
	msg, answer := begin(msg, 1)
	return end(append(appendUint(msg, 1, id), f.fields...), answer)
}
