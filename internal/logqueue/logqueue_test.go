package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestAStalledReaderCostsOneWaitAndTheLatestLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, lines = 1024, 3 * maxBytes / 1024
		var sent, got bytes.Buffer
		resumed, lost, began := make(chan struct{}), 0, time.Now()
		q := New(writerFunc(func(b []byte) (int, error) { <-resumed; return got.Write(b) }), func(n int) { lost += n })
		for i := range lines {
			fmt.Fprintf(io.MultiWriter(q, &sent), "%*d\n", size-1, i)
		}
		if q.Flush(time.Second); time.Since(began) != patience+time.Second {
			t.Errorf("the lines and a flush took %v", time.Since(began))
		}
		close(resumed)
		q.Flush(time.Hour)
		if got.Len() != maxBytes+size || !bytes.HasPrefix(sent.Bytes(), got.Bytes()) || lost != lines-got.Len()/size {
			t.Errorf("%d bytes were written, and %d lines were said to be lost", got.Len(), lost)
		}
	})
}

func TestLinesThatCouldNotBeWrittenAreReportedLater(t *testing.T) {
	var got bytes.Buffer
	var q *Queue
	q = New(writerFunc(func(b []byte) (int, error) {
		if string(b) == "refused\n" {
			return 0, io.ErrClosedPipe
		}
		return got.Write(b)
	}), func(n int) { fmt.Fprintln(q, "lost", n) })
	for _, line := range []string{"refused", "refused", "taken"} {
		fmt.Fprintln(q, line)
	}
	if q.Flush(time.Hour); got.String() != "taken\nlost 2\n" {
		t.Errorf("the log has %q", &got)
	}
}
