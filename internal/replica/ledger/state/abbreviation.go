package state

import (
	"bytes"
	"hash/crc32"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	emptyKeySize  = len(wire.Encode(new(protocol.KeyRecord)))
)

// locateKeyRecord returns the bounds of the key record in the encoding of command, whose body is issue.
func locateKeyRecord(command *Command, issue *record.Issue, encodedSize int) (start, end int) {
	start = len(wire.Encode(&record.Record{Time: command.Time, Body: new(record.Issue)})) - emptyKeySize
	return start, start + emptyKeySize + encodedSize - len(encodeWithoutKey(command, issue))
}

func encodeWithoutKey(command *Command, issue *record.Issue) []byte {
	shortIssue, short := *issue, *command
	shortIssue.Key, short.Body = protocol.KeyRecord{}, &shortIssue
	shortIssue.Key.Hints = issue.Key.Hints
	return wire.Encode(&short)
}

// AbbreviateIssue returns the command with an empty key record, and the checksum of the omitted one. encoded is the
// command's encoding, and issue its body.
func AbbreviateIssue(command *Command, issue *record.Issue, encoded []byte) (abbreviated []byte, checksum uint32) {
	start, end := locateKeyRecord(command, issue, len(encoded))
	return encodeWithoutKey(command, issue), crc32.Checksum(encoded[start:end], checksumTable)
}

// ExpandIssue appends the encoding that AbbreviateIssue has shortened to prefix, which it does not modify, or returns
// nil. takeKey returns the encoded key record that this replica has signed with a signature, or nil.
//
// A valid verification determines the record. The checksum only guards against a fault of the local copy.
func ExpandIssue(prefix, abbreviated []byte, checksum uint32, takeKey func(signature.Signature) []byte) []byte {
	command, err := decodeCommand(abbreviated)
	issue, isIssue := command.Body.(*record.Issue)
	if err != nil || !isIssue {
		return nil
	}
	for _, approval := range issue.Verifications {
		if key := takeKey(approval.Signature); key != nil && crc32.Checksum(key, checksumTable) == checksum {
			start, end := locateKeyRecord(command, issue, len(abbreviated))
			return bytes.Join([][]byte{prefix, abbreviated[:start], key, abbreviated[end:]}, nil)
		}
	}
	return nil
}
