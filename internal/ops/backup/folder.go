package backup

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
)

// folder is a location on this machine.
type folder string

func (dir folder) claim(context.Context) error {
	if err := os.MkdirAll(string(dir), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(dir))
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return errTaken
		}
	}
	return err
}

func (dir folder) write(_ context.Context, file string, content []byte) error {
	f, err := os.OpenFile(filepath.Join(string(dir), file), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return cmp.Or(err, f.Sync(), f.Close())
}

func (dir folder) commit() error {
	return cmp.Or(syncDir(string(dir)), syncDir(filepath.Join(string(dir), "..")))
}

func (dir folder) read(_ context.Context, file string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(dir), file))
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return cmp.Or(f.Sync(), f.Close())
}
