package rescue

import (
	"encoding/hex"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/reconfig"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/tags"
)

// DisplacedPrefix begins the names of an object's versions that a tag without a value has displaced (reconfig/saved.go).
func DisplacedPrefix(name string) string {
	versioned := reconfig.VersionedName(name, register.Tag{})
	return reconfig.LostAndFoundFolder + versioned[:strings.LastIndexByte(versioned, '.')+1]
}

// DisplacedTag is the version that a name with that prefix claims to have. Whoever reads it must check the tag,
// since clients can write such names too, and another object's name may begin with this one's.
func DisplacedTag(name, saved string) (register.Tag, bool) {
	rest, _ := strings.CutPrefix(saved, DisplacedPrefix(name))
	version, _, numbered := strings.Cut(rest, ".")
	encoded, err := hex.DecodeString(version)
	tag, ok := tags.Parse(encoded)
	return tag, numbered && err == nil && ok
}
