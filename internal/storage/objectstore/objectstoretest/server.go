// Package objectstoretest runs an S3-compatible server on loopback, for tests.
package objectstoretest

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
	"github.com/fuller-keyforge/keyforge/internal/testbed/slottest"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// BucketName names the server's only bucket.
	BucketName = "backups"
	// programVariable holds the path of SeaweedFS. Without it, a test is skipped unless weed is on the PATH.
	programVariable = "WEED_PROGRAM"
	region          = "us-east-1"
	startTimeout    = 2 * time.Minute
	accessKeyID     = "test-access-key"
	secretAccessKey = "test-secret-key"
)

// Interceptor replaces the handling of a request. forward passes it to the server.
type Interceptor func(response http.ResponseWriter, request *http.Request, forward http.Handler)

// Server is SeaweedFS behind a proxy that injects faults.
type Server struct {
	t testing.TB
	// client bypasses the proxy.
	client      *minio.Client
	endpoint    string
	interceptor atomic.Pointer[Interceptor]
}

// StartServer returns a server that stops with the test. It takes the last ports of the test's slot.
func StartServer(t testing.TB) *Server {
	program, err := exec.LookPath(cmp.Or(os.Getenv(programVariable), "weed"))
	if testing.Short() || err != nil && os.Getenv(programVariable) == "" {
		t.Skipf("starts SeaweedFS, which must be on the PATH or in %s", programVariable)
	}
	s := &Server{t: t}
	s.requireNoError(err)
	address, logPath := s.startProcess(program)
	s.client, err = minio.New(address, &minio.Options{Region: region, Transport: new(http.Transport), MaxRetries: 1,
		Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), BucketLookup: minio.BucketLookupPath})
	s.requireNoError(err)
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(50 * time.Millisecond) {
		if err := s.client.MakeBucket(t.Context(), BucketName, minio.MakeBucketOptions{}); err == nil {
			break
		} else if time.Now().After(deadline) {
			logged, _ := os.ReadFile(logPath)
			t.Fatalf("SeaweedFS has not started: %v\n%s", err, logged)
		}
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.Transport, proxy.ErrorLog = new(http.Transport), slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	front := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if intercept := s.interceptor.Load(); intercept != nil && *intercept != nil {
			(*intercept)(response, request, proxy)
		} else {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(front.Close)
	s.endpoint = front.URL
	return s
}

// startProcess binds every port to loopback, and disables the telemetry.
func (s *Server) startProcess(program string) (address, logPath string) {
	port, directory := slottest.Acquire(s.t).FirstPort+slottest.PortCount, s.t.TempDir()
	arguments := []string{"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=30", "-volume.minFreeSpace=100MiB", "-filer",
		"-s3", "-s3.iam=false", "-s3.port.iceberg=0"}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		port -= 2
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port),
			fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	logFile, err := os.Create(filepath.Join(directory, "server.log"))
	s.requireNoError(err)
	defer logFile.Close()
	process := exec.CommandContext(s.t.Context(), program, arguments...)
	process.Dir, process.Stderr = directory, logFile
	process.Env = []string{"HOME=" + directory, "AWS_ACCESS_KEY_ID=" + accessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + secretAccessKey}
	s.requireNoError(process.Start())
	s.t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
	return fmt.Sprint("127.0.0.1:", port), logFile.Name()
}

func (s *Server) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// DeleteObject removes the object with a key, which the product never does.
func (s *Server) DeleteObject(key string) {
	s.requireNoError(s.client.RemoveObject(s.t.Context(), BucketName, key, minio.RemoveObjectOptions{}))
}

// DownloadObjects returns a new directory with the objects under prefix, which ends with a slash.
func (s *Server) DownloadObjects(prefix string) (directory string) {
	directory = s.t.TempDir()
	for object := range s.client.ListObjectsIter(s.t.Context(), BucketName, minio.ListObjectsOptions{Prefix: prefix}) {
		s.requireNoError(object.Err)
		s.requireNoError(s.client.FGetObject(s.t.Context(), BucketName, object.Key,
			filepath.Join(directory, path.Base(object.Key)), minio.GetObjectOptions{}))
	}
	return directory
}

// UploadFiles stores each file under prefix.
func (s *Server) UploadFiles(prefix string, paths ...string) {
	for _, file := range paths {
		_, err := s.client.FPutObject(s.t.Context(), BucketName, prefix+filepath.Base(file), file, minio.PutObjectOptions{})
		s.requireNoError(err)
	}
}

// SetInterceptor handles later requests with intercept, or normally if that is nil.
func (s *Server) SetInterceptor(intercept Interceptor) { s.interceptor.Store(&intercept) }

// GetVariables returns the environment of a client.
func (s *Server) GetVariables() map[string]string {
	return map[string]string{"AWS_ENDPOINT_URL_S3": s.endpoint, "AWS_ACCESS_KEY_ID": accessKeyID,
		"AWS_SECRET_ACCESS_KEY": secretAccessKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": region}
}

// NewOptions returns options that ignore the environment of the process.
func (s *Server) NewOptions(retryTimeout time.Duration) objectstore.Options {
	return objectstore.Options{GetVariable: func(name string) string { return s.GetVariables()[name] },
		RetryTimeout: retryTimeout, Logger: slog.New(slog.DiscardHandler)}
}
