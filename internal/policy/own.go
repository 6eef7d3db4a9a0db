package policy

import "github.com/tollgate/tollgate/api/cost"

// Own copies the bytes of a call that has just been decided, and points both the call and the verdict at the copy.
// The memory that the call was read from may then be reused. The copy is good until the verdict owns another call.
func (v *Verdict) Own(call *Call) {
	v.owned = v.owned[:0]
	for _, field := range [...]*[]byte{&call.Key, &call.Session, &call.Method, &call.URI, &call.Host, &call.IP, &call.Amount, &call.Claims.Amount} {
		v.ownBytes(field)
	}
	for _, attrs := range [...][]Attr{call.Attrs, call.Claims.Attrs} {
		for i := range attrs {
			v.ownBytes(&attrs[i].Name)
			v.ownBytes(&attrs[i].Value)
		}
	}
	for _, meters := range [...][]cost.Meter{call.Meters, call.Claims.Meters, v.Meters} {
		for i := range meters {
			v.ownBytes(&meters[i].Name)
		}
	}
	v.ownText(&v.facts.Path)
	v.ownText(&v.facts.Host)
	for i := range v.facts.Tags {
		v.ownText(&v.facts.Tags[i].Name)
		v.ownText(&v.facts.Tags[i].Value)
	}
}

func (v *Verdict) ownBytes(b *[]byte) { *b = v.copyOf(borrow(*b)) }

func (v *Verdict) ownText(s *string) { *s = borrow(v.copyOf(*s)) }

func (v *Verdict) copyOf(s string) []byte {
	if s == "" {
		return nil
	}
	from := len(v.owned)
	v.owned = append(v.owned, s...)
	return v.owned[from:len(v.owned):len(v.owned)]
}
