package proxy

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fuller-keyforge/keyforge/client"
)

const (
	maxSmallRequestSize = 64 << 10
	// maxLargeRequestSize is that of a request with a PSBT or with transactions.
	maxLargeRequestSize = client.MaxRequestFileSize + maxSmallRequestSize
	// maxDiscardedSize limits an oversize body that is read before its refusal.
	maxDiscardedSize = 1 << 20

	defaultPageSize = 100
	maxPageSize     = 1000
)

// readBody clears the read deadline only after a complete body, because net/http reads the rest of any other.
func readBody(writer http.ResponseWriter, request *http.Request, maxSize int64) ([]byte, error) {
	if request.ContentLength > maxSize {
		if request.ContentLength <= maxDiscardedSize { // A caller that is still writing would see only a broken pipe.
			_, _ = io.Copy(io.Discard, request.Body)
		}
		return nil, fmt.Errorf("%d bytes exceed this method's limit of %d", request.ContentLength, maxSize)
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxSize))
	if err != nil {
		return nil, err
	}
	return body, http.NewResponseController(writer).SetReadDeadline(time.Time{})
}

// decodeRequest refuses whatever could silently select another vault, key or default than the caller means: an unknown
// or repeated field, invalid UTF-8, and an empty string or null, as from an unset variable. An empty body has no
// fields.
func decodeRequest(body []byte, request any) error {
	if len(body) == 0 {
		return nil
	}
	if !utf8.Valid(body) {
		return errors.New("it is not UTF-8")
	}
	if err := checkFields(body); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return decoder.Decode(request)
}

func checkFields(body []byte) error {
	decoder, isSeen := json.NewDecoder(bytes.NewReader(body)), make(map[string]bool)
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return errors.New("expected a JSON object")
	}
	for decoder.More() {
		var value json.RawMessage
		token, err := decoder.Token()
		if err := cmp.Or(err, decoder.Decode(&value)); err != nil {
			return err
		}
		switch name := token.(string); {
		case strings.Trim(name, "abcdefghijklmnopqrstuvwxyz_") != "": // encoding/json ignores case.
			return fmt.Errorf("unknown field %.40q", name)
		case isSeen[name]:
			return fmt.Errorf("the field %.40s occurs twice", name)
		case isBlank(value) && (name != "after" || string(value) != `""`): // The next of an empty ListKeys is "".
			return fmt.Errorf("the field %.40s is empty or null; omit it for its default", name)
		default:
			isSeen[name] = true
		}
	}
	if _, err := decoder.Token(); err != nil {
		return fmt.Errorf("the object is incomplete: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more text follows the object")
	}
	return nil
}

// isBlank reports whether value is null, or a string of only white space.
func isBlank(value json.RawMessage) bool {
	var text string
	return (value[0] == '"' || value[0] == 'n') && json.Unmarshal(value, &text) == nil && strings.TrimSpace(text) == ""
}

// hexField has an optional prefix 0x. It is nil only if it is absent.
type hexField []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *hexField) UnmarshalText(text []byte) (err error) {
	if *h, err = hex.AppendDecode([]byte{}, bytes.TrimPrefix(text, []byte("0x"))); err != nil {
		return fmt.Errorf("%.40q is not an even number of hexadecimal digits", text)
	}
	return nil
}

// merkleRootField is a hexField that cannot be empty, which would select BIP 86.
type merkleRootField []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *merkleRootField) UnmarshalText(text []byte) error {
	if err := (*hexField)(r).UnmarshalText(text); err != nil || len(*r) > 0 {
		return err
	}
	return errors.New("merkle_root has no hexadecimal digits; omit it for BIP 86")
}

// requestIDField is 16 bytes in hex, or a UUID.
type requestIDField []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *requestIDField) UnmarshalText(text []byte) error {
	if (*hexField)(id).UnmarshalText(bytes.ReplaceAll(text, []byte("-"), nil)) != nil || len(*id) != client.RequestIDSize {
		return fmt.Errorf("request_id is %.40q, expected %d bytes in hex, or a UUID", text, client.RequestIDSize)
	}
	return nil
}

// paymentField is decoded as strictly as the request around it.
type paymentField client.Payment

// UnmarshalJSON implements json.Unmarshaler.
func (p *paymentField) UnmarshalJSON(text []byte) error {
	return decodeRequest(text, (*client.Payment)(p))
}

type vaultRequest struct {
	VaultID string `json:"vault_id"`
}

type pageRequest struct {
	PageSize *int `json:"page_size"`
}

func (r *pageRequest) getPageSize() (int, error) {
	if r.PageSize == nil {
		return defaultPageSize, nil
	} else if *r.PageSize < 1 || *r.PageSize > maxPageSize {
		return 0, newArgumentError("page_size is %d, expected 1 to %d", *r.PageSize, maxPageSize)
	}
	return *r.PageSize, nil
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}
