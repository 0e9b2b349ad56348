package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/theseus-mem/theseus/internal/textfile"
)

// Save writes h to a file: as JSON lines if the name ends in .jsonl, and
// otherwise in the compact form.
func Save(path string, h History) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	write := Write
	if strings.HasSuffix(path, ".jsonl") {
		write = WriteJSON
	}
	return errors.Join(write(f, h), f.Close())
}

// Load reads a file in either form.
func Load(path string) (History, error) {
	f, err := os.Open(path)
	if err != nil {
		return History{}, err
	}
	defer f.Close()
	h, err := Read(f)
	if err != nil {
		return History{}, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

// Read decodes a history in either form, which it tells apart by content.
func Read(r io.Reader) (h History, err error) {
	in := bufio.NewReader(r)
	if start, _ := in.Peek(len(magic)); string(start) == magic {
		err = Unpack(in, header, &h)
		return h, err
	}
	return readJSON(bufio.NewReader(textfile.NewReader(in)))
}
