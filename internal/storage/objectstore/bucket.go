// Package objectstore reads and writes small objects under one prefix of an S3-compatible bucket. It contacts only the
// configured endpoint: it has no default endpoint, and asks no metadata service for credentials.
package objectstore

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires Content-MD5 for a bucket with Object Lock.
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// MaxObjectSize bounds the memory of a read.
	MaxObjectSize = 128 << 20
	// defaultRegion signs the requests to a server without regions. An empty region would cause a request for it.
	defaultRegion = "us-east-1"
	// absenceListLimit covers the names that differ from a numbered one only in its last character.
	absenceListLimit = 32
	// maxGatewayErrorCount is the number of status 404 responses without S3's document after which an unlisted object
	// counts as absent. Some proxies replace every such document.
	maxGatewayErrorCount = 4
)

// ErrUnavailable is wrapped once a request has made no progress for Options.RetryTimeout.
var ErrUnavailable = errors.New("the object storage is unavailable")

var (
	errObjectTooLarge = fmt.Errorf("the object has more than %d bytes", MaxObjectSize)
	errUnsorted       = errors.New("the server does not list objects in the order of their names, as S3 does")
)

// Options configures Open.
type Options struct {
	// GetVariable is os.Getenv.
	GetVariable func(name string) string
	// RetryTimeout bounds the time without progress of a request and its repetitions. Zero repeats it without end.
	RetryTimeout time.Duration
	Logger       *slog.Logger
}

// Bucket is a prefix in a bucket. It is safe for concurrent use.
type Bucket struct {
	*settings
	options   Options
	client    minio.Core
	transport *endpointTransport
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
	transport := newEndpointTransport(s.endpoint)
	client, err := minio.New(s.endpoint.Host, &minio.Options{Secure: s.endpoint.Scheme == "https", Region: s.region,
		Creds:     credentials.NewStaticV4(s.accessKeyID, s.secretAccessKey, s.sessionToken),
		Transport: transport, BucketLookup: minio.BucketLookupPath, MaxRetries: 1})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL: %w", err)
	}
	client.SetS3EnableDualstack(strings.Contains(s.endpoint.Host, ".dualstack."))
	return &Bucket{settings: s, options: options, client: minio.Core{Client: client}, transport: transport}, nil
}

// String returns the location.
func (b *Bucket) String() string { return scheme + b.bucket + "/" + strings.TrimSuffix(b.prefix, "/") }

// CheckPrefix fails for a prefix that some servers normalize in an object's name, but not in a listing.
func (b *Bucket) CheckPrefix() error {
	if absolute := "/" + strings.TrimSuffix(b.prefix, "/"); path.Clean(absolute) != absolute {
		return fmt.Errorf(`the prefix of %s has a segment that is empty, "." or ".."; use %s%s%s`, b, scheme, b.bucket,
			path.Clean(absolute))
	}
	return nil
}

// ListObjects returns the first limit names after startAfter, in byte order. A longer prefix counts as one object.
func (b *Bucket) ListObjects(ctx context.Context, startAfter string, limit int) (objects []Object, err error) {
	err = b.repeatRequest(ctx, "list", "", func(ctx context.Context) error {
		objects, err = b.sendListRequest(ctx, startAfter, limit)
		return err
	})
	return objects, err
}

func (b *Bucket) sendListRequest(ctx context.Context, startAfter string, limit int) ([]Object, error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix, MaxKeys: limit}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	var objects []Object
	previousName := ""
	for object := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		name := strings.TrimPrefix(object.Key, b.prefix)
		if name <= startAfter {
			continue
		}
		if !strings.HasSuffix(name, "/") { // The longer prefixes of each response follow its objects.
			if name < previousName {
				return nil, errUnsorted
			}
			previousName = name
		}
		if objects = append(objects, Object{name, object.Size}); len(objects) == limit {
			break
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, ctx.Err() // The iterator ends without an error once ctx does.
}

// ReadObject returns the content of an object, or an error that wraps fs.ErrNotExist.
func (b *Bucket) ReadObject(ctx context.Context, name string) (content []byte, err error) {
	gatewayErrorCount := 0
	err = b.repeatRequest(ctx, "read", name, func(ctx context.Context) error {
		body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			result := b.confirmAbsence(ctx, name, err)
			if errors.Is(result, fs.ErrNotExist) && isGatewayError(minio.ToErrorResponse(err)) {
				if gatewayErrorCount++; gatewayErrorCount < maxGatewayErrorCount {
					return err
				}
			}
			return result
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

// confirmAbsence replaces readErr by fs.ErrNotExist if the listing lacks the object too. A gateway can answer NoSuchKey
// for an object that exists, and S3 answers AccessDenied for an absent one unless the caller may list the whole bucket.
func (b *Bucket) confirmAbsence(ctx context.Context, name string, readErr error) error {
	if code := minio.ToErrorResponse(readErr).Code; code != minio.NoSuchKey && code != minio.AccessDenied {
		return readErr
	}
	// A policy may allow listings of exactly b.prefix, so name cannot be the listing's prefix.
	objects, err := b.sendListRequest(ctx, name[:len(name)-1], absenceListLimit)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(objects, func(object Object) bool { return object.Name == name }):
		return readErr
	}
	return fs.ErrNotExist
}

// WriteObject creates or replaces an object. It is durable once the call returns.
func (b *Bucket) WriteObject(ctx context.Context, name string, content []byte) error {
	return b.putObject(ctx, name, content, minio.PutObjectOptions{})
}

// CreateObject is WriteObject, but returns an error that wraps fs.ErrExist if the object has another content. A server
// that ignores conditional writes replaces it instead, and one that refuses them stores nothing.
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
	return b.repeatRequest(ctx, "write", name, func(ctx context.Context) error {
		_, err := b.client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(content), int64(len(content)),
			base64.StdEncoding.EncodeToString(md5Hash[:]), hex.EncodeToString(sha256Hash[:]), options)
		return err
	})
}
