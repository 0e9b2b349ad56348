package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"

	"github.com/theseus-mem/theseus/internal/textfile"
)

// bucket is a path in object storage that speaks S3. An object is durable once its upload has been answered.
// Its methods must not be called concurrently.
type bucket struct {
	client       *s3.Client
	name, prefix string
	patience     patience
	answered     bool    // any request, ever
	condition    *string // with which an upload replaces nothing; nil once the path is held (see hold)
}

// openBucket takes BUCKET/PATH. AWS's own library finds the endpoint, the region and the credentials.
func openBucket(ctx context.Context, path string) (*bucket, error) {
	name, prefix, _ := strings.Cut(path, "/")
	if prefix = strings.Trim(prefix, "/"); name == "" || prefix == "" {
		return nil, fmt.Errorf("%w, and s3://%s lacks a bucket or a path", ErrLocation, path)
	}
	settings, err := awsSettings(ctx)
	if err != nil {
		return nil, err
	}
	client := s3.NewFromConfig(settings, func(o *s3.Options) {
		o.Retryer, o.Logger = aws.NopRetryer{}, logging.Nop{} // see request
		o.UsePathStyle = o.BaseEndpoint != nil
		// Some other providers refuse AWS's newer checksums. An upload has its MD5, and a backup its own sums.
		o.RequestChecksumCalculation, o.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
		// This step signs an Accept-Encoding, which Google's storage and some proxies alter before the signature is checked.
		o.APIOptions = append(o.APIOptions, func(steps *middleware.Stack) error {
			_, err := steps.Finalize.Remove("DisableAcceptEncodingGzip")
			return err
		})
	})
	if address := client.Options().BaseEndpoint; address != nil {
		if endpoint, err := url.Parse(*address); err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
			return nil, fmt.Errorf("the endpoint of S3 is set to %q, which is no http or https URL", *address)
		}
	}
	return &bucket{client: client, name: name, prefix: prefix + "/", patience: usualPatience, condition: new("*")}, nil
}

// awsSettings fails unless they lead to credentials.
func awsSettings(ctx context.Context) (aws.Config, error) {
	// The library would pass over half a key, and act as whoever it finds next.
	if (os.Getenv("AWS_ACCESS_KEY_ID") == "") != (os.Getenv("AWS_SECRET_ACCESS_KEY") == "") {
		return aws.Config{}, errors.New("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set")
	}
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION"} {
		if value := os.Getenv(name); value != strings.TrimSpace(value) {
			return aws.Config{}, fmt.Errorf("%s has a space or a line ending at one end", name)
		}
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" { // it would pass over a marked file's first profile too
		for _, path := range []string{cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), config.DefaultSharedCredentialsFilename()), cmp.Or(os.Getenv("AWS_CONFIG_FILE"), config.DefaultSharedConfigFilename())} {
			saved, _ := os.ReadFile(path) // a missing file is no error
			if text, _ := io.ReadAll(textfile.NewReader(bytes.NewReader(saved))); !bytes.Equal(text, saved) {
				return aws.Config{}, fmt.Errorf("%s begins with a byte order mark, which AWS's library can't read; save it as plain UTF-8", path)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, usualPatience.stall)
	defer cancel()
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"))
	if err != nil {
		return settings, fmt.Errorf("the settings for S3: %w", err)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return settings, fmt.Errorf("no credentials for S3: %w", err)
	}
	return settings, nil
}

// first returns the first objects whose names start with prefix, up to so many. A page may be empty, and yet not the last.
func (b *bucket) first(ctx context.Context, prefix string, most int) (found []types.Object, err error) {
	query := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix), MaxKeys: new(int32(most))}
	for more := true; more && len(found) < most && err == nil; {
		err = b.request(ctx, func(ctx context.Context, _ func()) error {
			page, err := b.client.ListObjectsV2(ctx, query)
			if err != nil {
				return err
			}
			found, more = append(found, page.Contents...), aws.ToBool(page.IsTruncated)
			endless := more && len(found) < most && aws.ToString(page.NextContinuationToken) == aws.ToString(query.ContinuationToken)
			if page.Name == nil && page.IsTruncated == nil || endless { // the library takes any web page for an empty listing
				return errors.New("the endpoint answers, but not as S3 does")
			}
			query.ContinuationToken = page.NextContinuationToken
			return nil
		})
	}
	return found, err
}

func (b *bucket) claim(ctx context.Context) error {
	found, err := b.first(ctx, "", 1)
	if len(found) > 0 {
		return errTaken
	}
	return err
}

// write takes a file that is there already for its own if the bytes are the same, as after a lost reply.
func (b *bucket) write(ctx context.Context, file string, content []byte) error {
	sum := md5.Sum(content)
	err := b.request(ctx, func(ctx context.Context, moved func()) error {
		body := bytes.NewReader(content)
		_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &b.name, Key: new(b.prefix + file), IfNoneMatch: b.condition, ContentMD5: new(base64.StdEncoding.EncodeToString(sum[:])),
			Body: struct {
				io.Reader
				io.Seeker
			}{watched{body, moved}, body},
		})
		return err
	})
	if status(err) == http.StatusNotImplemented && b.condition != nil {
		if err := b.hold(ctx); err != nil {
			b.condition = new("*")
			return err
		}
		return b.write(ctx, file, content)
	}
	if status(err) != http.StatusPreconditionFailed {
		return err
	}
	// The listing needs no right to read. But an ETag is no MD5 under some kinds of encryption.
	if found, _ := b.first(ctx, file, 1); len(found) > 0 && aws.ToString(found[0].Key) == b.prefix+file && aws.ToString(found[0].ETag) == fmt.Sprintf(`"%x"`, sum) {
		return nil
	}
	stored, err := b.read(ctx, file)
	if err == nil && bytes.Equal(stored, content) {
		return nil
	}
	return fmt.Errorf("%s: %w: %w", file, fs.ErrExist, cmp.Or(err, errTaken))
}

// hold is for storage that refuses an upload with a condition. It writes a file with a random name, and then requires that to
// be the only one. Of two backups that do so, at least one sees the other's, so their parts can't mix.
func (b *bucket) hold(ctx context.Context) error {
	b.condition = nil
	own := "held-by-" + rand.Text()
	if err := b.write(ctx, own, []byte("This path has been taken by one backup.\n")); err != nil {
		return err
	}
	switch found, err := b.first(ctx, "", 2); {
	case err != nil:
		return err
	case slices.ContainsFunc(found, func(o types.Object) bool { return aws.ToString(o.Key) != b.prefix+own }):
		return errTaken
	case len(found) == 0:
		return errors.New("the storage takes no If-None-Match, and doesn't list a new object at once; back up to a folder, and upload that")
	}
	return nil
}

func (*bucket) commit() error { return nil }

func (b *bucket) read(ctx context.Context, file string) (content []byte, err error) {
	err = b.request(ctx, func(ctx context.Context, moved func()) error {
		object, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + file)})
		if err != nil {
			return err
		}
		defer object.Body.Close()
		if content, err = io.ReadAll(watched{object.Body, moved}); err != nil {
			return fmt.Errorf("%w: %w", errCut, err)
		}
		return nil
	})
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		return nil, fs.ErrNotExist
	}
	return content, err
}
