package dispatch

import "github.com/fuller-keyforge/keyforge/internal/crypto/signature"

// signedRecordBytes holds at least half a second of the records that a replica signs at 1,000 keys a second.
const signedRecordBytes = 4 << 20

// SignedRecords holds the encoded key records that this replica has signed lately, by signature, so that the leader
// need not send them back. The zero value is empty.
type SignedRecords struct {
	// Once signedRecordBytes have been added to current, it replaces previous.
	current, previous map[signature.Signature][]byte
	addedBytes        int
}

func (s *SignedRecords) addRecord(signed signature.Signature, encoded []byte) {
	if s.current == nil || s.addedBytes >= signedRecordBytes {
		s.previous, s.current, s.addedBytes = s.current, make(map[signature.Signature][]byte), 0
	}
	s.current[signed] = encoded
	s.addedBytes += len(encoded)
}

// TakeRecord removes and returns the record with the signature signed, or returns nil.
func (s *SignedRecords) TakeRecord(signed signature.Signature) []byte {
	encoded, isFound := s.current[signed]
	if !isFound {
		encoded = s.previous[signed]
	}
	delete(s.current, signed)
	delete(s.previous, signed)
	return encoded
}
