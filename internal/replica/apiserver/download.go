package apiserver

import (
	"io"
	"mime"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

type chunkMessage[T any] interface {
	*T
	GetChunk() []byte
}

// routeFileStream serves a method that streams a file: as the plain file to a request in plain JSON,
// and otherwise as a stream of messages, which is resumable if the request has an offset.
func routeFileStream[Request, Response any, Chunk chunkMessage[Response]](
	routes *http.ServeMux, procedure string, local localClient,
) {
	client := connect.NewClient[Request, Response](local, "https://localhost"+procedure)
	routes.HandleFunc(procedure, func(response http.ResponseWriter, request *http.Request) {
		mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")) // Connect refuses an invalid one.
		switch {
		case mediaType == "application/json" && request.Method == http.MethodPost:
			if err := downloadFile[Request, Response, Chunk](response, request, client); err != nil {
				_ = connect.NewErrorWriter().Write(response, request, err) // The client has disconnected.
			}
		case strings.HasPrefix(mediaType, "application/connect+") && request.Header.Get(apilink.StreamOffsetHeader) != "":
			local.serveResumableStream(response, request)
		default:
			local.handler.ServeHTTP(response, request)
		}
	})
}

// downloadFile returns an error only before the first byte. After it, a failure aborts the response.
func downloadFile[Request, Response any, Chunk chunkMessage[Response]](
	response http.ResponseWriter, request *http.Request, client *connect.Client[Request, Response],
) error {
	message := new(Request)
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = jsonCodec{}.Unmarshal(body, message)
	}
	if err != nil {
		return encodeRefusal(refusal.New(refusal.InvalidArgument, "request body: %v", err))
	}
	stream, err := client.CallServerStream(request.Context(), connect.NewRequest(message))
	if err != nil {
		return err
	}
	defer stream.Close()
	if !stream.Receive() {
		return stream.Err()
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	for hasChunk := true; hasChunk && err == nil; hasChunk = stream.Receive() {
		_, err = response.Write(Chunk(stream.Msg()).GetChunk())
	}
	if err != nil || stream.Err() != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}
