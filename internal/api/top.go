package api

// Top says who has caused the load of the last few seconds, and where. A busy server's figures are estimates, from a sample.
type Top struct {
	Servers  int       `json:"servers"` // whose clients are counted
	Total    Load      `json:"total"`
	Subjects []LoadRow `json:"subjects"` // heaviest first; none without credentials
	Places   []LoadRow `json:"places"`   // a name with no {tag} is a place of its own
	// Missing has the ids of the servers whose clients are left out, because they haven't answered or are of an older release.
	Missing []string `json:"missing"`
}

// Load is in amounts a second.
type Load struct {
	Calls    float64 `json:"calls_per_s"`    // refused ones too
	Bytes    float64 `json:"bytes_per_s"`    // of values, both ways, and of watches' events
	Refusals float64 `json:"refusals_per_s"` // calls that ended as denied, full or unavailable
}

// LoadRow is the load of one subject or place. A long name is cut short, and ends in "…".
type LoadRow struct {
	Name  string `json:"name"`
	Space string `json:"space,omitempty"` // of a place
	Load
}
