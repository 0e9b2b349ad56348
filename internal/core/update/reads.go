package update

// Reads reports whether a sequencer needs the value of the step's object.
func (s *Step) Reads() bool { return !s.blind() }
