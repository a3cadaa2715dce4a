package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/testbed/knownissue"
)

// pipeListener accepts in-memory connections, which allow virtual time.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }
func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func openMockBucket(t *testing.T, retryTimeout time.Duration, handle http.HandlerFunc) *Bucket {
	variables := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "id",
		"AWS_SECRET_ACCESS_KEY": "key"}
	bucket := protocoltest.Require(Open("s3://backups/archive", Options{RetryTimeout: retryTimeout,
		GetVariable: func(name string) string { return variables[name] }, Logger: slog.New(slog.DiscardHandler)}))
	listener, server := make(pipeListener), &http.Server{Handler: handle, ReadHeaderTimeout: time.Hour}
	bucket.transport.inner.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		listener <- serverEnd
		return clientEnd, nil
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return bucket
}

func sendErrorCode(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

// sendListing puts the names that end with a slash last, as S3 does.
func sendListing(response http.ResponseWriter, names ...string) {
	var objects, prefixes string
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			prefixes += "<CommonPrefixes><Prefix>archive/" + name + "</Prefix></CommonPrefixes>"
		} else {
			objects += "<Contents><Key>archive/" + name + "</Key></Contents>"
		}
	}
	fmt.Fprintf(response, "<ListBucketResult>%s%s</ListBucketResult>", objects, prefixes)
}

func sendObject(response http.ResponseWriter, content string) {
	response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	fmt.Fprint(response, content)
}

func TestListingMergesLongerPrefixesAndRefusesUnsortedObjects(t *testing.T) {
	names := []string{"config/", "head.json", "other/", "pages-1"}
	bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("start-after") {
			sendListing(response, "c", "b")
		} else {
			sendListing(response, names...)
		}
	})
	objects, err := bucket.ListObjects(t.Context(), "", 10)
	if !slices.EqualFunc(objects, names, func(object Object, name string) bool { return object.Name == name }) {
		t.Errorf("listed %v with error %v, expected %v", objects, err, names)
	}
	if _, err := bucket.ListObjects(t.Context(), "a", 10); err == nil || !strings.Contains(err.Error(), "in the order") {
		t.Errorf("an unsorted listing has the error %v", err)
	}
}

func TestStatus404OfAGatewayIsRepeated(t *testing.T) {
	for name, sendFailure := range map[string]func(http.ResponseWriter){
		"without a code": func(response http.ResponseWriter) { response.WriteHeader(http.StatusNotFound) },
		"with a code":    func(response http.ResponseWriter) { sendErrorCode(response, http.StatusNotFound, "NoSuchKey") },
	} {
		var remainingFailureCount atomic.Int32
		bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
			switch {
			case remainingFailureCount.Add(-1) >= 0:
				sendFailure(response)
			case request.URL.Query().Has("list-type"):
				sendListing(response, "page")
			default:
				sendObject(response, "content")
			}
		})
		for _, failureCount := range []int32{1, 3} {
			remainingFailureCount.Store(failureCount)
			if content, err := bucket.ReadObject(t.Context(), "page"); string(content) != "content" {
				t.Errorf("after %d failures %s, read %q with error %v", failureCount, name, content, err)
			}
		}
		remainingFailureCount.Store(1)
		if err := bucket.WriteObject(t.Context(), "page", nil); err != nil {
			t.Errorf("after a failure %s, the write has the error %v", name, err)
		}
	}
}

func TestAccessDeniedMeansAbsenceOnlyForAnUnlistedObject(t *testing.T) {
	bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			sendListing(response, "page")
		} else {
			sendErrorCode(response, http.StatusForbidden, "AccessDenied")
		}
	})
	if _, err := bucket.ReadObject(t.Context(), "pa"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an unlisted object has the error %v, expected fs.ErrNotExist", err)
	}
	if _, err := bucket.ReadObject(t.Context(), "page"); err == nil || !strings.Contains(err.Error(), "status 403") {
		t.Errorf("a listed object has the error %v, expected status 403", err)
	}
}

func TestRetryTimeoutBoundsTheWaitForAStalledServer(t *testing.T) {
	for _, timeout := range []time.Duration{3 * time.Second, 30 * time.Second, 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			bucket := openMockBucket(t, timeout, func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				<-request.Context().Done()
			})
			startTime := time.Now()
			err := bucket.WriteObject(t.Context(), "page", []byte("content"))
			if duration := time.Since(startTime); !errors.Is(err, ErrUnavailable) || duration != timeout {
				t.Errorf("the error is %v after %s, expected ErrUnavailable after %s", err, duration, timeout)
			}
		})
	}
}

func TestSlowUploadCompletes(t *testing.T) {
	const chunkSize = 32 << 10
	for name, test := range map[string]struct{ retryTimeout, chunkDuration, responseDelay time.Duration }{
		"with visible progress":       {retryTimeout: 3 * time.Second, chunkDuration: time.Second},
		"from the buffers of a relay": {responseDelay: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := openMockBucket(t, test.retryTimeout, func(_ http.ResponseWriter, request *http.Request) {
				for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, chunkSize) {
					eventloop.SleepUnlessDone(request.Context(), test.chunkDuration)
				}
				eventloop.SleepUnlessDone(request.Context(), test.responseDelay)
			})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			startTime := time.Now()
			if err := bucket.WriteObject(ctx, "page", make([]byte, 60*chunkSize)); err != nil ||
				time.Since(startTime) < time.Minute {
				t.Errorf("the upload %s ended after %s with error %v", name, time.Since(startTime), err)
			}
		})
	}
}

func TestAbsenceIsConfirmedWithExactlyTheBucketsPrefix(t *testing.T) {
	bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("prefix") == "archive/" {
			sendListing(response, "page-10", "page-12", "page-20")
		} else {
			sendErrorCode(response, http.StatusForbidden, "AccessDenied")
		}
	})
	for name, isAbsent := range map[string]bool{"page-11": true, "page-12": false, "page-20": false, "page-21": true} {
		if _, err := bucket.ReadObject(t.Context(), name); err == nil || errors.Is(err, fs.ErrNotExist) != isAbsent {
			t.Errorf("%s has the error %v, expected absence: %v", name, err, isAbsent)
		}
	}
}

func TestStatus404OfAGatewayIsRepeatedForAnUnlistedObject(t *testing.T) {
	var remainingFailureCount atomic.Int32
	bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Query().Has("list-type"):
			sendListing(response)
		case remainingFailureCount.Add(-1) >= 0:
			response.WriteHeader(http.StatusNotFound)
		default:
			sendObject(response, "content")
		}
	})
	remainingFailureCount.Store(2)
	if content, err := bucket.ReadObject(t.Context(), "page"); string(content) != "content" {
		t.Errorf("after 2 failures, read %q with error %v", content, err)
	}
	remainingFailureCount.Store(1000) // A proxy replaces the document of every status 404.
	if _, err := bucket.ReadObject(t.Context(), "page"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a permanent status 404 has the error %v, expected fs.ErrNotExist", err)
	}
}

// Archives use CreateObject only below protocol version 7.
func TestKnownIssueServerThatRefusesConditionalWritesStoresNothing(t *testing.T) {
	bucket := openMockBucket(t, time.Minute, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case request.Header.Get("If-None-Match") != "":
			sendErrorCode(response, http.StatusNotImplemented, "NotImplemented")
		case request.URL.Query().Has("list-type"):
			sendListing(response)
		case request.Method != http.MethodPut:
			sendErrorCode(response, http.StatusNotFound, "NoSuchKey")
		}
	})
	if err := bucket.WriteObject(t.Context(), "other", []byte("content")); err != nil {
		t.Fatalf("an unconditional write has the error %v", err)
	}
	knownissue.Bug{Name: "bucket-without-conditional-writes-takes-no-backup"}.ExpectFailure(t, func() error {
		return bucket.CreateObject(t.Context(), "page", []byte("content"))
	})
}

// Archives use CreateObject only below protocol version 7.
func TestKnownIssueLateUploadReplacesAnObjectWithoutConditionalWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored atomic.Value
		handle := func(response http.ResponseWriter, request *http.Request) {
			content, _ := io.ReadAll(request.Body)
			switch {
			case request.Method == http.MethodPut:
				if string(content) == "first" {
					time.Sleep(time.Minute)
				}
				stored.Store(string(content))
			case request.URL.Query().Has("list-type"):
				sendListing(response)
			default:
				sendErrorCode(response, http.StatusNotFound, "NoSuchKey")
			}
		}
		firstErr := openMockBucket(t, time.Second, handle).CreateObject(t.Context(), "page", []byte("first"))
		secondErr := openMockBucket(t, time.Second, handle).CreateObject(t.Context(), "page", []byte("second"))
		time.Sleep(2 * time.Minute)
		if !errors.Is(firstErr, ErrUnavailable) || secondErr != nil {
			t.Fatalf("the creates have the errors %v and %v, expected a timeout and none", firstErr, secondErr)
		}
		knownissue.Bug{Name: "late-upload-damages-bucket"}.ExpectFailure(t, func() error {
			if content := stored.Load(); content != "second" {
				return fmt.Errorf("the object holds %q, expected the acknowledged content", content)
			}
			return nil
		})
	})
}
