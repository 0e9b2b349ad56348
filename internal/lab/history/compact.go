package history

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// The compact form is a header that names the format, and then a gob in a checksummed zstd
// stream. Times are kept to the nanosecond, because rounding would hide violations.
const (
	magic     = "\x89theseus history\n"
	header    = magic + "\x03"
	maxWindow = 64 << 20
)

// Write encodes h in the compact form.
func Write(w io.Writer, h History) error { return Pack(w, header, h) }

// Pack writes a value in the compact form. A benchmark's record uses it too, under a header of its own.
func Pack(w io.Writer, header string, value any) error {
	if _, err := io.WriteString(w, header); err != nil {
		return err
	}
	z, err := zstd.NewWriter(w)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(z).Encode(value), z.Close())
}

// Unpack reads what Pack wrote under the same header.
func Unpack(r io.Reader, header string, value any) error {
	found := make([]byte, len(header))
	if _, err := io.ReadFull(r, found); err != nil || string(found) != header {
		return cmp.Or(err, fmt.Errorf("it begins with %q, and this build reads only %q", found, header))
	}
	z, err := zstd.NewReader(r, zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer z.Close()
	if err = gob.NewDecoder(z).Decode(value); err == nil {
		_, err = io.Copy(io.Discard, z) // reading to the end verifies the checksum
	}
	if err != nil {
		return fmt.Errorf("it is damaged or cut short: %w", err)
	}
	return nil
}
