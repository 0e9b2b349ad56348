// Package atomicfile replaces files whole.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write lets a reader see the old file or the new, never a part.
func Write(path string, text []byte, mode os.FileMode) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".draft-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
