package protocol_test

import (
	"bytes"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// The target signs its input, so that it reaches the parser behind the signature check.
func FuzzSignedDealingIsAcceptedOrConvictsItsDealer(f *testing.F) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	var sessions []*protocoltest.Session
	for index, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		sessions = append(sessions, s)
		f.Add(uint8(index), s.Dealings[0].Header.Constant, s.Dealings[0].Body)
		f.Add(uint8(index), s.Dealings[0].Header.Constant, s.Dealings[1].Body)
	}
	f.Fuzz(func(t *testing.T, index uint8, constant, body []byte) {
		s := sessions[int(index)%len(sessions)]
		var dealing protocol.Dealing
		if wire.Decode(wire.Encode(s.SignDealing(1, constant, body)), &dealing) != nil {
			return
		}
		parsed, evidence := s.Receivers[1].CheckDealing(&dealing, s.Signed.ExchangeProofs)
		if (parsed == nil) == (evidence == nil) {
			t.Fatalf("the result is dealing %v and evidence %v, expected exactly one", parsed, evidence)
		}
		if evidence != nil {
			if verdict, err := evidence.Judge(); err != nil || verdict.Culprit.SigningKey != s.GetDealer(1).SigningKey {
				t.Fatalf("verdict %+v with error %v, expected one against dealer 1", verdict, err)
			}
		}
	})
}

func FuzzKeyRecordNeverVerifiesWithAnotherKey(f *testing.F) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	var sessions []*protocoltest.Session
	var records []*protocol.KeyRecord
	for _, curve := range protocoltest.Curves {
		s := cluster.NewSession(curve)
		for _, s := range []*protocoltest.Session{s, cluster.NewReshare(s, s.IssueUnanimous(), 0)} {
			disputed, _ := s.IssueDisputed(0b1111, 0b1000)
			sessions, records = append(sessions, s, s), append(records, s.IssueUnanimous(), disputed)
		}
	}
	for index, record := range records {
		f.Add(uint8(index), wire.Encode(record))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		s, expected := sessions[int(index)%len(sessions)], records[int(index)%len(records)]
		var record protocol.KeyRecord
		if wire.Decode(input, &record) != nil {
			return
		}
		err := s.VerifyKeyRecord(&record, cluster.Genesis.VRFKey)
		if err == nil && !bytes.Equal(record.PublicKey, expected.PublicKey) || err != nil && bytes.Equal(input,
			wire.Encode(expected)) {
			t.Fatalf("the record of key %x has error %v, and the issued key is %x", record.PublicKey, err, expected.PublicKey)
		}
	})
}
