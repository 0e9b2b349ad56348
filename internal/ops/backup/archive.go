package backup

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"
)

// archive sends a backup's files down a pipe, in tar's format.
type archive struct{ *tar.Writer }

func (archive) claim(context.Context) error { return nil }
func (a archive) commit() error             { return a.Close() }

func (a archive) write(_ context.Context, file string, content []byte) error {
	err := a.WriteHeader(&tar.Header{Name: file, Size: int64(len(content)), Mode: 0o600, ModTime: time.Now()})
	if err == nil {
		_, err = a.Write(content)
	}
	return err
}

// unpack copies an archive's files into a folder. A pipe can be read only once,
// and a restore must check the whole backup before it writes anything.
func unpack(ctx context.Context, from io.Reader, to folder) error {
	for r := tar.NewReader(from); ctx.Err() == nil; {
		header, err := r.Next()
		if err == io.EOF {
			return nil
		}
		var content []byte
		if err == nil {
			content, err = io.ReadAll(io.LimitReader(r, 2*partBytes)) // a longer file fails its checksum
		}
		if err == nil && header.Typeflag == tar.TypeReg {
			err = to.write(ctx, filepath.Base(header.Name), content)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, tar.ErrHeader) {
			return fmt.Errorf("%w: the archive is cut short, or is no tar archive", ErrIncomplete)
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}
