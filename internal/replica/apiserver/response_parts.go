package apiserver

import (
	"bufio"
	"context"
	"iter"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"
)

// The concatenation of binary Protobuf messages decodes as their merge. So a large response whose data is shared among
// calls can be encoded part by part while it is sent. It then needs no memory that the caller's limits could refuse.

const (
	// responsePartsTimeout bounds the time for which a caller that does not read keeps the shared data in memory.
	responsePartsTimeout    = 10 * time.Second
	responsePartsBufferSize = 8 << 10
)

// responsePartsKey is the context key of a *responseParts.
type responsePartsKey struct{}

type responseParts = iter.Seq2[proto.Message, error]

// addResponseParts merges parts into response or, under sendResponseParts, has them sent after it.
func addResponseParts(ctx context.Context, response proto.Message, parts responseParts) error {
	if deferred, isDeferred := ctx.Value(responsePartsKey{}).(*responseParts); isDeferred {
		*deferred = parts
		return nil
	}
	for part, err := range parts {
		if err == nil {
			err = addResponsePart(ctx, part)
		}
		if err != nil {
			return err
		}
		proto.Merge(response, part)
	}
	return nil
}

// sendResponseParts serves addResponseParts for a unary call of the Connect protocol with the binary encoding.
func (s *server) sendResponseParts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Type") != "application/proto" {
			next.ServeHTTP(response, request)
			return
		}
		var parts responseParts
		next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), responsePartsKey{}, &parts)))
		if writer := response.(*deadlineWriter); parts != nil && !writer.hasErrorStatus {
			writer.deadline = time.Now().Add(responsePartsTimeout)
			if err := writeResponseParts(writer, parts); err != nil {
				s.Logger.Debug("a response is incomplete", "procedure", request.URL.Path, "error", err)
				panic(http.ErrAbortHandler) // The caller must not take the parts so far for the whole response.
			}
		}
	})
}

func writeResponseParts(writer *deadlineWriter, parts responseParts) error {
	buffered := bufio.NewWriterSize(writer, responsePartsBufferSize)
	for part, err := range parts {
		var encoded []byte
		if err == nil {
			encoded, err = proto.MarshalOptions{}.MarshalAppend(buffered.AvailableBuffer(), part)
		}
		if err == nil {
			_, err = buffered.Write(encoded)
		}
		if err != nil {
			return err
		}
	}
	return buffered.Flush()
}
