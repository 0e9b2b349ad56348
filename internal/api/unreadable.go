package api

// Unreadable is what one server's disks can't read.
type Unreadable struct {
	Objects []Versioned `json:"objects"` // the first of those that no peer has yet replaced
	Disks   []string    `json:"disks"`   // the folders of set-aside disks, which may have writes that no recovery finds
}

// Versioned names one version of an object. The name is bytes, since it need not be text.
type Versioned struct {
	Name    []byte `json:"name"`
	Version string `json:"version"` // hex
}
