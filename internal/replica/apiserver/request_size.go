package apiserver

import (
	"bytes"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	maxRequestSize = 64 << 10
	// maxHeaderSize is well below the 32 KiB that a waiting request holds.
	maxHeaderSize = 8 << 10
)

// limitRequestSize refuses an oversize body as an invalid argument. Connect would return
// resource_exhausted, which callers retry. No method has a request stream, so every body ends.
func limitRequestSize(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		size := request.ContentLength
		if size < 0 {
			body, err := io.ReadAll(io.LimitReader(request.Body, maxRequestSize+1))
			if err != nil {
				_ = errorWriter.Write(response, request, connect.NewError(connect.CodeUnavailable, err))
				return
			}
			request.Body, size = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		if size > maxRequestSize {
			refused := refusal.New(refusal.InvalidArgument, "the request exceeds the limit of %d bytes", maxRequestSize)
			_ = errorWriter.Write(response, request, encodeRefusal(refused)) // The client has disconnected.
			return
		}
		next.ServeHTTP(response, request)
	})
}
