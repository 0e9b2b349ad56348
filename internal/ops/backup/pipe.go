package backup

import (
	"context"
	"io"
)

// pipe is standard input or output, whose other end may stall for ever. A call that outlasts
// the context is abandoned, and may still use its buffer, so none is made after that.
type pipe struct {
	ctx context.Context
	io.ReadWriter
}

func (p pipe) Read(b []byte) (int, error)  { return p.await(p.ReadWriter.Read, b) }
func (p pipe) Write(b []byte) (int, error) { return p.await(p.ReadWriter.Write, b) }

func (p pipe) await(call func([]byte) (int, error), b []byte) (int, error) {
	if p.ctx.Err() != nil {
		return 0, context.Cause(p.ctx)
	}
	var n int
	ended := make(chan error, 1)
	go func() {
		var err error
		n, err = call(b)
		ended <- err
	}()
	select {
	case err := <-ended:
		return n, err
	case <-p.ctx.Done():
		return 0, context.Cause(p.ctx)
	}
}
