package store

import (
	"fmt"
	"hash/crc32"

	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// identity says which server a folder holds, in text that people can read.
// Every format keeps its first line and its last, so that another format can
// be told from a damaged file.
type identity struct {
	format int
	id     quorum.ServerID
	region string
}

const (
	identityFirst = "theseus disk format %d\n"
	identityBody  = identityFirst + "server %x\nregion %q\n"
	identityLast  = "checksum %08x\n"
)

func (i identity) encode() []byte {
	return sealIdentity(fmt.Appendf(nil, identityBody, i.format, uint64(i.id), i.region))
}

func sealIdentity(body []byte) []byte {
	return fmt.Appendf(body[:len(body):len(body)], identityLast, crc32.Checksum(body, castagnoli))
}

func parseIdentity(b []byte) (identity, error) {
	body := b[:max(0, len(b)-len(sealIdentity(nil)))]
	if string(sealIdentity(body)) != string(b) {
		return identity{}, because(ErrDamaged, "%s fails its checksum", identityFile)
	}
	var i identity
	_, err := fmt.Sscanf(string(body), identityBody, &i.format, (*uint64)(&i.id), &i.region)
	if i.format > 0 && (i.format < oldestFormat || i.format > diskFormat) {
		return identity{}, because(ErrVersion, "it has format %d, and this build reads %d to %d", i.format, oldestFormat, diskFormat)
	}
	if err != nil || i.format < 1 || i.id == 0 || string(i.encode()) != string(b) {
		return identity{}, because(ErrDamaged, "%s makes no sense", identityFile)
	}
	return i, nil
}

// RegionOf is the region's name that a folder's server was made with, or empty if none can be read.
func RegionOf(opts Options) string {
	who, _, _ := newStore(opts).identity() // Open reports what is wrong
	return who.region
}

// RaiseFormat must come before any change that an older build would misread. That build then refuses the disk.
func (s *Store) RaiseFormat() { s.raisesFormat.Store(true) }

// raiseFormat comes before each commit. After a crash the identity is whole, with either number.
func (w *writer) raiseFormat() error {
	if w.who.format == diskFormat || !w.raisesFormat.Load() {
		return nil
	}
	w.who.format = diskFormat
	draft := func() error { return w.folder.write(nextIdentityFile, w.who.encode()) }
	return w.health.change(func() error { return inOrder(draft, w.renamer(nextIdentityFile, identityFile), w.folder.sync) })
}
