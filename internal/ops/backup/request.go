package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/theseus-mem/theseus/internal/wait"
)

// patience bounds a request to object storage.
type patience struct {
	stall  time.Duration // after which an attempt that has moved no byte is given up
	repeat time.Duration // from its first failure, for which the request is repeated
	first  time.Duration // the same, while the storage has never answered, as at a wrong address
}

var usualPatience = patience{stall: time.Minute, repeat: 5 * time.Minute, first: 15 * time.Second}

var (
	errStalled = errors.New("the transfer has stalled")
	errCut     = errors.New("the download was cut short")
)

// request repeats attempt, with exponential backoff, while it fails in a way that may pass. attempt calls moved as bytes come
// or go. The library's own retries wouldn't do: they end within seconds, and cover neither a 409, nor a body, nor a stall.
func (b *bucket) request(ctx context.Context, attempt func(ctx context.Context, moved func()) error) error {
	var failedAt time.Time
	for pause := firstPause; ; pause = min(2*pause, maxPause) {
		err := b.unlessStalled(ctx, attempt)
		b.answered = b.answered || err == nil || status(err) != 0 || errors.Is(err, errCut)
		if redirected := b.followRegion(err); err == nil || !redirected && !mayPass(err) {
			return err
		}
		if failedAt.IsZero() {
			failedAt = time.Now()
		}
		if failing := time.Since(failedAt); failing > b.patience.repeat || !b.answered && failing > b.patience.first {
			return fmt.Errorf("gave up after %v: %w", failing.Round(time.Second), err)
		}
		if !wait.Sleep(ctx, pause+rand.N(pause)) {
			return context.Cause(ctx)
		}
	}
}

func (b *bucket) unlessStalled(ctx context.Context, attempt func(ctx context.Context, moved func()) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	watchdog := time.AfterFunc(b.patience.stall, func() { stop(errStalled) })
	defer watchdog.Stop()
	err := attempt(ctx, func() { watchdog.Reset(b.patience.stall) })
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// followRegion turns to the bucket's region if a refusal names another, as AWS's command line does.
func (b *bucket) followRegion(err error) bool {
	options := b.client.Options()
	if status(err) == 0 {
		return false
	}
	refusal, _ := errors.AsType[*smithyhttp.ResponseError](err)
	region := refusal.Response.Header.Get("X-Amz-Bucket-Region")
	if region == "" || region == options.Region {
		return false
	}
	options.Region = region
	b.client = s3.New(options)
	return true
}

// mayPass adds to what the library would retry. S3 answers 409 while another attempt at the same upload is under way.
// Gateways have statuses of their own for a lost reply, from 499 up.
func mayPass(err error) bool {
	answer, cutUpload := status(err), retry.RetryableErrorCode{Codes: map[string]struct{}{"IncompleteBody": {}, "BadDigest": {}}}
	return errors.Is(err, errStalled) || errors.Is(err, errCut) || errors.Is(err, io.ErrUnexpectedEOF) ||
		slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, answer) ||
		answer >= statusClientClosed && answer != http.StatusNotImplemented ||
		append(retry.IsErrorRetryables{cutUpload}, retry.DefaultRetryables...).IsErrorRetryable(err) == aws.TrueTernary
}

const statusClientClosed = 499

// status is that of the answer that caused err, or zero if there was none.
func status(err error) int {
	if refusal, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return refusal.HTTPStatusCode()
	}
	return 0
}

// watched reports each read.
type watched struct {
	io.Reader
	moved func()
}

func (w watched) Read(p []byte) (int, error) {
	w.moved()
	return w.Reader.Read(p)
}
