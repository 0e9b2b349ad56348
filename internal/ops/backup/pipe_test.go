package backup

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/theseus-mem/theseus/client"
)

func TestAStalledPipeEndsWithItsContext(t *testing.T) {
	spools := t.TempDir()
	t.Setenv("TMPDIR", spools)
	stalled := func(what string, run func(context.Context) error) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- run(ctx) }()
		select {
		case err := <-ended:
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s ended with %v", what, err)
			}
		case <-time.After(30 * time.Second):
			t.Errorf("%s outlasts its context", what)
		}
	}
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	in, out := os.Stdin, os.Stdout
	defer func() { os.Stdin, os.Stdout = in, out; r.Close(); w.Close() }()
	os.Stdin, os.Stdout = r, w
	stalled("a restore", func(ctx context.Context) error { _, err := Open(ctx, Pipe, nil); return err })
	stalled("a backup", func(ctx context.Context) error {
		_, err := Take(ctx, holding(sample(4, client.MaxValue)), Pipe, "", options)
		return err
	})
	if left, _ := os.ReadDir(spools); len(left) > 0 {
		t.Errorf("the restore left %v", left)
	}
}
