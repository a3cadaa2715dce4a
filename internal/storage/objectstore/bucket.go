// Package objectstore reads and writes small objects under one prefix of an S3-compatible bucket. It contacts only the
// configured endpoint: it has no default endpoint, and asks no metadata service for credentials.
package objectstore

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires Content-MD5 for a bucket with Object Lock.
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
)

const (
	// MaxObjectSize bounds the memory of a read.
	MaxObjectSize = 128 << 20
	// defaultRegion signs the requests to a server without regions. An empty region would cause a request for it.
	defaultRegion = "us-east-1"
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// ErrUnavailable is wrapped once a request has failed for Options.RetryTimeout.
var ErrUnavailable = errors.New("the object storage is unavailable")

var errObjectTooLarge = fmt.Errorf("the object has more than %d bytes", MaxObjectSize)

// Options configures Open.
type Options struct {
	// GetVariable is os.Getenv.
	GetVariable func(name string) string
	// RetryTimeout is how long a request is repeated after network and server errors. Zero repeats it without end.
	RetryTimeout time.Duration
	Logger       *slog.Logger
}

// Bucket is a prefix in a bucket. It is safe for concurrent use.
type Bucket struct {
	*settings
	options Options
	client  minio.Core
}

// Object describes a stored object. Name omits the prefix.
type Object struct {
	Name string
	Size int64
}

// Open takes a location s3://BUCKET/PREFIX. It sends no request.
func Open(location string, options Options) (*Bucket, error) {
	s, err := parseSettings(location, options.GetVariable)
	if err != nil {
		return nil, err
	}
	err = errors.Join(s3utils.CheckValidBucketName(s.bucket), s3utils.CheckValidObjectNamePrefix(s.prefix))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	for _, region := range []string{s3utils.GetRegionFromURL(*s.endpoint), defaultRegion} {
		if s.region == "" {
			s.region = region
		}
	}
	client, err := minio.New(s.endpoint.Host, &minio.Options{Secure: s.endpoint.Scheme == "https", Region: s.region,
		Creds:     credentials.NewStaticV4(s.accessKeyID, s.secretAccessKey, s.sessionToken),
		Transport: newEndpointTransport(s.endpoint), BucketLookup: minio.BucketLookupPath, MaxRetries: 1})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(s.endpoint.Host, ".dualstack."))
	return &Bucket{s, options, minio.Core{Client: client}}, nil
}

// String returns the location.
func (b *Bucket) String() string { return scheme + b.bucket + "/" + strings.TrimSuffix(b.prefix, "/") }

// ListObjects returns the first limit names after startAfter, in byte order. A longer prefix counts as one object.
func (b *Bucket) ListObjects(ctx context.Context, startAfter string, limit int) (objects []Object, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix, MaxKeys: limit}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	err = b.repeatRequest(ctx, "list", "", func() error {
		objects = nil
		for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			if object.Err != nil {
				return object.Err
			}
			if name := strings.TrimPrefix(object.Key, b.prefix); name > startAfter {
				objects = append(objects, Object{name, object.Size})
			}
			if len(objects) == limit {
				break
			}
		}
		return ctx.Err() // The iterator ends without an error once ctx does.
	})
	if err == nil && !slices.IsSortedFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) }) {
		return nil, fmt.Errorf("%s does not list objects in the order of their names, as S3 does", b.endpoint.Host)
	}
	return objects, err
}

// ReadObject returns the content of an object, or an error that wraps fs.ErrNotExist.
func (b *Bucket) ReadObject(ctx context.Context, name string) (content []byte, err error) {
	err = b.repeatRequest(ctx, "read", name, func() error {
		body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		buffer := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), MaxObjectSize)+bytes.MinRead))
		if _, err := buffer.ReadFrom(io.LimitReader(body, MaxObjectSize+1)); err != nil {
			return err
		}
		if content = buffer.Bytes(); len(content) > MaxObjectSize {
			return errObjectTooLarge
		}
		return nil
	})
	return content, err
}

// WriteObject creates or replaces an object. It is durable once the call returns.
func (b *Bucket) WriteObject(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

// CreateObject is WriteObject, but returns an error that wraps fs.ErrExist if the object has another content. A server
// without conditional writes replaces it instead.
func (b *Bucket) CreateObject(ctx context.Context, name string, content []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := b.putObject(ctx, name, content, options)
	if errors.Is(err, fs.ErrExist) { // The response to an earlier attempt may have been lost.
		if stored, readErr := b.ReadObject(ctx, name); readErr != nil || bytes.Equal(stored, content) {
			return readErr
		}
	}
	return err
}

func (b *Bucket) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	md5Hash, sha256Hash := md5.Sum(content), sha256.Sum256(content) //nolint:gosec // See the import.
	options.DisableContentSha256 = true                             // This only disables the chunked signature.
	return b.repeatRequest(ctx, "write", name, func() error {
		_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(content), int64(len(content)),
			base64.StdEncoding.EncodeToString(md5Hash[:]), hex.EncodeToString(sha256Hash[:]), options)
		return err
	})
}

// repeatRequest calls send until it succeeds or fails permanently.
func (b *Bucket) repeatRequest(ctx context.Context, verb, name string, send func() error) error {
	var firstFailureTime time.Time
	for delay := minRetryDelay; ; delay = eventloop.ComputeBackoff(delay, minRetryDelay, maxRetryDelay) {
		err := send()
		if err == nil {
			return nil
		}
		isTemporary, err := classifyError(err)
		err = fmt.Errorf("%s %s%s/%s%s at %s: %w", verb, scheme, b.bucket, b.prefix, name, b.endpoint.Host, err)
		if !isTemporary || ctx.Err() != nil {
			return err
		}
		if firstFailureTime.IsZero() {
			firstFailureTime = time.Now()
			b.options.Logger.Warn("a request to the object storage has failed; retrying", "error", err)
		}
		if timeout := b.options.RetryTimeout; timeout > 0 && time.Since(firstFailureTime)+delay > timeout {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if !eventloop.SleepUnlessDone(ctx, delay) {
			return errors.Join(err, ctx.Err())
		}
	}
}

// classifyError reports whether a repetition may succeed, and maps the errors about an object to those of package fs.
func classifyError(err error) (isTemporary bool, _ error) {
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	_, isForeignHost := errors.AsType[*foreignHostError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case !isResponse:
		return !isForeignHost && !isUntrusted && !errors.Is(err, errObjectTooLarge) &&
			!errors.Is(err, http.ErrSchemeMismatch), err
	case response.Code == minio.NoSuchKey:
		return false, fs.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		return false, fs.ErrExist
	}
	isTemporary = response.StatusCode >= http.StatusInternalServerError &&
		response.StatusCode != http.StatusNotImplemented || response.StatusCode == http.StatusTooManyRequests ||
		response.StatusCode == http.StatusRequestTimeout || response.Code == "RequestTimeout" ||
		response.Code == "ConditionalRequestConflict"
	return isTemporary, fmt.Errorf("status %d, %s: %w", response.StatusCode, response.Code, err)
}
