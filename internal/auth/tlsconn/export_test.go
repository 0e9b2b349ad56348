package tlsconn

// IsDirect reports whether Detach has taken the records over.
func (c *Conn) IsDirect() bool { return c.direct != nil }

// Forger makes a client's records, of any type.
type Forger struct{ direction }

func NewForger(s *Secrets) *Forger {
	d, _ := newDirection(s.client) // a failure shows at once
	return &Forger{d}
}

func (f *Forger) Record(kind byte, content []byte, padding int) []byte {
	inner := append(append(content[:len(content):len(content)], kind), make([]byte, padding)...)
	record := f.seal(nil, inner[len(inner)-1], inner[:len(inner)-1])
	if kind == typeHandshake {
		_ = f.update()
	}
	return record
}
