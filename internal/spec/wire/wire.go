// Package wire is the canonical binary encoding of every signed, stored and transmitted structure.
// It also has the hexadecimal and JSON decoding that text files share.
//
// A structure describes its layout once, in a Transcode method that serves both directions.
// Integers are minimal unsigned LEB128. Byte strings and lists start with their length.
// Decoding refuses non-minimal integers and trailing bytes, so each value has exactly one encoding.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a structure with a canonical encoding.
type Value interface {
	// Transcode passes each field to the codec, in order. It must not modify the value while encoding.
	Transcode(c *Codec)
}

// Codec either appends fields to a buffer or consumes them from one.
// After the first decoding error, later fields are left unchanged.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
	// grow, if set, is the argument of AppendGrowing.
	grow Grower
}

// Grower returns a slice with the content of buffer, and capacity for count more bytes. It may reuse buffer elsewhere.
type Grower func(buffer []byte, count int) []byte

// encoders keep their buffers, so that Encode allocates once, whatever the size of the value.
var encoders = sync.Pool{New: func() any { return new(Codec) }}

// Encode returns the encoding of value. Length limits apply only to decoding.
func Encode(value Value) []byte {
	c := encoders.Get().(*Codec)
	defer encoders.Put(c)
	*c = Codec{buffer: c.buffer[:0]}
	value.Transcode(c)
	defer clear(c.buffer) // The value may be a secret.
	return append([]byte{}, c.buffer...)
}

// Append appends the encoding of value to destination.
func Append(destination []byte, value Value) []byte { return AppendGrowing(destination, value, nil) }

// AppendGrowing is Append in which grow, unless it is nil, provides the capacity for byte strings.
func AppendGrowing(destination []byte, value Value, grow Grower) []byte {
	c := Codec{buffer: destination, grow: grow}
	value.Transcode(&c)
	return c.buffer
}

// Decode fills value from data. Decoded byte slices alias data, which the caller must not modify afterwards.
func Decode(data []byte, value Value) error {
	c := Codec{buffer: data, decoding: true}
	value.Transcode(&c)
	if len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	if c.err != nil {
		return fmt.Errorf("decode %T: %w", value, c.err)
	}
	return nil
}

// IsDecoding reports whether fields are read from the buffer.
func (c *Codec) IsDecoding() bool { return c.decoding }

// HasSuffix reports whether fields follow that a later release has appended to a stored value. When encoding, that
// is isPresent.
func (c *Codec) HasSuffix(isPresent bool) bool {
	if c.decoding {
		return len(c.buffer) > 0
	}
	return isPresent
}

// Fail records a decoding error unless one is already recorded.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

func (c *Codec) consumeBytes(count int) []byte {
	if count > len(c.buffer) {
		c.Fail("truncated input: field needs %d bytes, %d remain", count, len(c.buffer))
	}
	if c.err != nil || count == 0 {
		return nil
	}
	field := c.buffer[:count:count]
	c.buffer = c.buffer[count:]
	return field
}

// Uint transcodes an unsigned integer.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 && c.err == nil { // Most integers have one byte.
		*field, c.buffer = T(c.buffer[0]), c.buffer[1:]
		return
	}
	value, size := binary.Uvarint(c.buffer)
	switch {
	case c.err != nil:
	case size == 0:
		c.Fail("truncated input: incomplete integer")
	case size < 0 || uint64(T(value)) != value:
		c.Fail("integer overflows %T", *field)
	case size > 1 && c.buffer[size-1] == 0:
		c.Fail("integer %d is not minimally encoded", value)
	default:
		*field = T(value)
		c.buffer = c.buffer[size:]
	}
}

// transcodeLength encodes length, or decodes one that fits both limit and the remaining input.
func (c *Codec) transcodeLength(length, limit int) int {
	value := uint64(length)
	Uint(c, &value)
	switch {
	case !c.decoding:
		return length
	case value > uint64(limit):
		c.Fail("length %d exceeds the limit of %d", value, limit)
	case value > uint64(len(c.buffer)):
		c.Fail("truncated input: length is %d, %d bytes remain", value, len(c.buffer))
	}
	if c.err != nil {
		return 0
	}
	return int(value)
}

// Bool transcodes a flag as the integer 0 or 1.
func (c *Codec) Bool(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	Uint(c, &value)
	if c.decoding {
		if value > 1 {
			c.Fail("flag is %d, expected 0 or 1", value)
		}
		*field = value == 1
	}
}

// Version transcodes a format version, and refuses any other than supported.
func (c *Codec) Version(supported uint8) {
	version := supported
	Uint(c, &version)
	if version != supported {
		c.Fail("format version is %d, this build reads %d", version, supported)
	}
}

// Fixed transcodes a byte array, without a length prefix.
func (c *Codec) Fixed(field []byte) {
	if c.decoding {
		copy(field, c.consumeBytes(len(field)))
	} else {
		c.buffer = append(c.buffer, field...)
	}
}

// Bytes transcodes a byte string of at most limit bytes. An empty string decodes to nil.
func (c *Codec) Bytes(field *[]byte, limit int) {
	if c.decoding {
		*field = c.consumeBytes(c.transcodeLength(0, limit))
		return
	}
	length := len(*field)
	c.buffer = binary.AppendUvarint(c.buffer, uint64(length))
	if c.grow != nil && length > cap(c.buffer)-len(c.buffer) {
		c.buffer = c.grow(c.buffer, length)
	}
	c.buffer = append(c.buffer, *field...)
}

// String transcodes text of at most limit bytes.
func (c *Codec) String(field *string, limit int) {
	length := c.transcodeLength(len(*field), limit)
	if c.decoding {
		*field = string(c.consumeBytes(length))
	} else {
		c.buffer = append(c.buffer, *field...)
	}
}

// Pointer constrains P to be *T and a Value.
type Pointer[T any] interface {
	*T
	Value
}

// initialListLength limits what a length prefix alone allocates. A longer list doubles as its elements decode.
const initialListLength = 256

// ListFunc transcodes at most limit elements, each of which must occupy at least one byte.
// An empty list decodes to nil.
func ListFunc[T any](c *Codec, field *[]T, limit int, transcodeElement func(*T, *Codec)) {
	length := c.transcodeLength(len(*field), limit)
	if c.decoding {
		*field = nil
		if length > 0 {
			*field = make([]T, min(length, initialListLength))
		}
	}
	for index := 0; index < length && c.err == nil; index++ {
		if index == len(*field) {
			*field = append(*field, make([]T, min(index, length-index))...)
		}
		transcodeElement(&(*field)[index], c)
	}
}

// List transcodes at most limit values.
func List[T any, P Pointer[T]](c *Codec, field *[]T, limit int) {
	ListFunc(c, field, limit, func(element *T, c *Codec) { P(element).Transcode(c) })
}

// Optional transcodes a presence flag and, if the pointer is not nil, its value.
func Optional[T any, P Pointer[T]](c *Codec, field *P) {
	present := *field != nil
	c.Bool(&present)
	if c.decoding {
		*field = nil
	}
	if present {
		Pointee(c, field)
	}
}

// Pointee transcodes the value of a pointer, which decoding allocates.
func Pointee[T any, P Pointer[T]](c *Codec, field *P) {
	if c.decoding {
		*field = new(T)
	}
	(*field).Transcode(c)
}
