package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucket is a path in object storage that speaks S3. An object is durable once its upload has been answered.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes BUCKET/PATH. The endpoint, the region and the credentials come from where AWS's own tools find them.
func openBucket(path string) (location, error) {
	name, prefix, _ := strings.Cut(path, "/")
	if prefix = strings.Trim(prefix, "/"); name == "" || prefix == "" {
		return nil, fmt.Errorf("%w, and s3://%s lacks a bucket or a path", ErrLocation, path)
	}
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, which is no http or https URL", address)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}),
		Secure: endpoint.Scheme == "https",
		Region: os.Getenv("AWS_REGION"),
	})
	return bucket{client, name, prefix + "/"}, err
}

func (b bucket) claim(ctx context.Context) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, MaxKeys: 1}) {
		return cmp.Or(object.Err, errTaken)
	}
	return ctx.Err()
}

func (b bucket) write(ctx context.Context, file string, content []byte) error {
	opts := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	opts.SetMatchETagExcept("*")
	_, err := b.client.PutObject(ctx, b.name, b.prefix+file, bytes.NewReader(content), int64(len(content)), opts)
	return err
}

func (bucket) commit() error { return nil }

func (b bucket) read(ctx context.Context, file string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+file, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}
