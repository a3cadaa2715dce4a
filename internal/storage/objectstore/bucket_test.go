package objectstore_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore"
	"github.com/fuller-keyforge/keyforge/internal/storage/objectstore/objectstoretest"
)

const location = "s3://" + objectstoretest.BucketName + "/cluster/archive"

func TestObjectsAreWrittenListedAndRead(t *testing.T) {
	t.Parallel()
	server, ctx := objectstoretest.StartServer(t), t.Context()
	bucket := protocoltest.Require(objectstore.Open(location, server.NewOptions(time.Minute)))
	if objects, err := bucket.ListObjects(ctx, "", 10); len(objects) > 0 || err != nil {
		t.Fatalf("the empty prefix lists %v with error %v", objects, err)
	}
	sibling := protocoltest.Require(objectstore.Open(location+"-2", server.NewOptions(time.Minute)))
	protocoltest.Require(0, sibling.WriteObject(ctx, "other", []byte("x")))
	for index := range 5 {
		protocoltest.Require(0, bucket.CreateObject(ctx, fmt.Sprint("object-", index), make([]byte, index+1)))
	}
	expected := []objectstore.Object{{Name: "object-2", Size: 3}, {Name: "object-3", Size: 4}}
	if objects, err := bucket.ListObjects(ctx, "object-1", 2); !slices.Equal(objects, expected) || err != nil {
		t.Errorf("listed %v with error %v, expected %v", objects, err, expected)
	}
	protocoltest.Require(0, bucket.WriteObject(ctx, "object-0", []byte("replaced")))
	if content, err := bucket.ReadObject(ctx, "object-0"); string(content) != "replaced" || err != nil {
		t.Errorf("read %q with error %v", content, err)
	}
	if _, err := bucket.ReadObject(ctx, "other"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent object has the error %v, expected fs.ErrNotExist", err)
	}
}

func TestLostResponseOfACreateIsNoConflict(t *testing.T) {
	t.Parallel()
	server, ctx := objectstoretest.StartServer(t), t.Context()
	bucket := protocoltest.Require(objectstore.Open(location, server.NewOptions(time.Minute)))
	var isDropped atomic.Bool
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if !isDropped.Swap(true) {
			forward.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(response, request)
	})
	if err := bucket.CreateObject(ctx, "page", []byte("first")); err != nil {
		t.Fatal(err)
	}
	if err := bucket.CreateObject(ctx, "page", []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second create has the error %v, expected fs.ErrExist", err)
	}
}

func TestOnlyTemporaryFailuresAreRepeated(t *testing.T) {
	t.Parallel()
	server, ctx := objectstoretest.StartServer(t), t.Context()
	bucket := protocoltest.Require(objectstore.Open(location, server.NewOptions(time.Minute)))
	protocoltest.Require(0, bucket.WriteObject(ctx, "page", []byte("content")))
	var requestCount atomic.Int32
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch requestCount.Add(1) {
		case 1:
			response.WriteHeader(http.StatusServiceUnavailable)
		case 2: // The body ends early.
			complete := httptest.NewRecorder()
			forward.ServeHTTP(complete, request)
			maps.Copy(response.Header(), complete.Header())
			_, _ = response.Write(complete.Body.Bytes()[:3])
		default:
			forward.ServeHTTP(response, request)
		}
	})
	if content, err := bucket.ReadObject(ctx, "page"); string(content) != "content" || requestCount.Load() != 3 {
		t.Errorf("read %q with error %v in %d requests, expected 3", content, err, requestCount.Load())
	}

	options := server.NewOptions(0)
	options.GetVariable = func(name string) string {
		return strings.Replace(server.GetVariables()[name], "secret", "wrong", 1)
	}
	_, err := protocoltest.Require(objectstore.Open(location, options)).ReadObject(ctx, "page")
	if err == nil || !strings.Contains(err.Error(), "status 403") || requestCount.Load() != 4 {
		t.Errorf("a wrong secret key has the error %v after %d requests, expected 403 after 4", err, requestCount.Load())
	}

	server.SetInterceptor(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	_, err = protocoltest.Require(objectstore.Open(location, server.NewOptions(time.Second))).ListObjects(ctx, "", 1)
	if !errors.Is(err, objectstore.ErrUnavailable) {
		t.Errorf("an outage has the error %v, expected ErrUnavailable", err)
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	t.Parallel()
	server := objectstoretest.StartServer(t)
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("another server than the endpoint has received a request")
	}))
	defer other.Close()
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, _ http.Handler) {
		http.Redirect(response, request, other.URL, http.StatusTemporaryRedirect)
	})
	_, err := protocoltest.Require(objectstore.Open(location, server.NewOptions(0))).ReadObject(t.Context(), "page")
	if err == nil || !strings.Contains(err.Error(), "status 307") {
		t.Errorf("the error is %v, expected status 307", err)
	}
}

// Open sends no request, so these settings reach no server.
func TestOpenHasNoDefaultEndpointOrCredentials(t *testing.T) {
	for _, test := range []struct{ location, variable, value, expected string }{
		{location, "AWS_ENDPOINT_URL", "", "needs AWS_ENDPOINT_URL"},
		{location, "AWS_ENDPOINT_URL", "127.0.0.1:1", "needs AWS_ENDPOINT_URL"},
		{location, "AWS_ENDPOINT_URL", "http://127.0.0.1:1/bucket", "needs AWS_ENDPOINT_URL"},
		{location, "AWS_ACCESS_KEY_ID", "", "needs AWS_ACCESS_KEY_ID"},
		{location, "AWS_SECRET_ACCESS_KEY", "", "needs AWS_ACCESS_KEY_ID"},
		{"s3:///prefix", "", "", "expected s3://BUCKET/PREFIX"},
		{"s3://a/prefix", "", "", "shorter than 3"},
		{"s3://user:password@bucket", "", "", "without a query or credentials"},
	} {
		variables := map[string]string{"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "id",
			"AWS_SECRET_ACCESS_KEY": "key"}
		variables[test.variable] = test.value
		_, err := objectstore.Open(test.location,
			objectstore.Options{GetVariable: func(name string) string { return variables[name] }})
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "password") {
			t.Errorf("%+v has the error %v", test, err)
		}
	}
}
