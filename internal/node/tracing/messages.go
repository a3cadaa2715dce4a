package tracing

import (
	"hash/crc32"
	"reflect"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxFieldDepth limits the search for a session ID in a message's nested structures.
const maxFieldDepth = 4

// sessionIDPaths caches findSessionIDPath by message type.
var sessionIDPaths sync.Map

// RecordMessage records an event of kind EventSent or EventReceived. It must be called inside the loop.
func (r *Recorder) RecordMessage(kind EventKind, peer signature.PublicKey, m message.Message) {
	if !r.IsActive() {
		return
	}
	now, value := r.loop.Now(), reflect.ValueOf(m).Elem()
	r.messageBuffer = message.Append(r.messageBuffer[:0], m)
	r.events = append(r.events, Event{Kind: kind, Time: now, SessionID: truncateSessionID(findSessionID(value)),
		MessageType: value.Type().Name(), PeerID: truncateKey(peer), Checksum: crc32.ChecksumIEEE(r.messageBuffer),
		Size: uint32(len(r.messageBuffer))})
}

// findSessionID returns the first session ID in a message outside lists, or zero.
func findSessionID(value reflect.Value) protocol.SessionID {
	path, isCached := sessionIDPaths.Load(value.Type())
	if !isCached {
		path = findSessionIDPath(value.Type(), maxFieldDepth)
		sessionIDPaths.Store(value.Type(), path)
	}
	indices, _ := path.([]int)
	if indices == nil {
		return protocol.SessionID{}
	}
	field, err := value.FieldByIndexErr(indices)
	if err != nil { // An optional field is absent.
		return protocol.SessionID{}
	}
	id, _ := reflect.TypeAssert[protocol.SessionID](field)
	return id
}

// findSessionIDPath returns the argument of reflect.Value.FieldByIndex for a structure's session ID, or nil.
func findSessionIDPath(structure reflect.Type, depth int) []int {
	if structure.Kind() == reflect.Pointer {
		structure = structure.Elem()
	}
	if structure.Kind() != reflect.Struct || depth == 0 {
		return nil
	}
	for field := range structure.Fields() {
		if field.IsExported() && field.Type == reflect.TypeFor[protocol.SessionID]() {
			return field.Index
		}
	}
	for field := range structure.Fields() { // A nested structure may be optional.
		if !field.IsExported() {
			continue
		}
		if path := findSessionIDPath(field.Type, depth-1); path != nil {
			return append([]int{field.Index[0]}, path...)
		}
	}
	return nil
}
