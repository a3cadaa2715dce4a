package validity_test

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/validity"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
	"github.com/fuller-keyforge/keyforge/internal/storage/kv/kvtest"
)

func TestKeyOfAnotherCommitteeSizeIsRefused(t *testing.T) {
	cluster := protocoltest.NewCluster(4, 4, 3)
	session := cluster.NewSession(group.Ed25519)
	cluster.Genesis.CommitteeSize--
	if _, err := validity.VerifyKey(cluster.Genesis, session.Descriptor, session.IssueUnanimous()); err == nil {
		t.Fatal("a key with 4 members is accepted for committee size 3")
	}
}

func TestCertifiedAbortClosesOnlyItsOwnSession(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	aborted, open := f.OpenSession("aborted", group.Ed25519), f.OpenSession("open", group.Ed25519)
	index := f.CommitBody(&record.Abort{SessionID: aborted.SessionID}).Index
	log := ledgertest.CertifyView(f.GetView(), 3)
	for _, session := range []*protocoltest.Session{aborted, open} {
		claim := &record.OutcomeClaim{Index: index, Entry: protocoltest.Require(f.GetView().GetEntry(index)),
			Descriptor: session.Descriptor}
		_, err := validity.VerifyOutcomes(log.CertifiedCheckpoint, []*record.OutcomeClaim{claim},
			protocoltest.Require(log.ProveBatchInclusion([]uint64{index})), nil)
		if (err == nil) != (session == aborted) {
			t.Errorf("the error for the session with open index %d is %v", session.OpenIndex, err)
		}
	}
}

// Each record has the known headers' bytes among its endorsements, so the expanded entry is the certified one.
func TestOmittedHeadersMustBeThoseOfTheRecord(t *testing.T) {
	for name, changeRecord := range map[string]func(*protocol.KeyRecord){
		"nothing":     func(*protocol.KeyRecord) {},
		"a header":    func(r *protocol.KeyRecord) { r.Headers[1].BodyDigest[0] ^= 1 },
		"the dealers": func(r *protocol.KeyRecord) { r.Headers = r.Headers[1:] },
	} {
		f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
		session := f.OpenSession("vault", group.Ed25519)
		endorsed, forged := session.IssueUnanimous().Transcript, session.IssueUnanimous()
		embedded := new(record.OutcomeClaim{Omitted: new(record.OmittedHeaders)}).ExpandEntry(endorsed.Headers)
		for chunk := range slices.Chunk(embedded, len(signature.Signature{})) {
			forged.Endorsements = append(forged.Endorsements, signature.Signature{})
			copy(forged.Endorsements[len(forged.Endorsements)-1][:], chunk)
		}
		changeRecord(forged)
		entry := wire.Encode(&record.Record{Body: &record.Issue{SessionID: session.SessionID, Key: *forged}})
		signed := &record.Checkpoint{Size: 1, Root: protocol.Digest(tlog.RecordHash(entry))}
		signed.Approvals = ledgertest.SignAsReplicas(f.Genesis, signed.ComputeDigest(f.Genesis.ClusterID), 3)
		offset := bytes.LastIndex(entry, embedded)
		claim := &record.OutcomeClaim{Entry: slices.Delete(entry, offset, offset+len(embedded)),
			Omitted: &record.OmittedHeaders{Offset: uint32(offset)}}
		_, err := validity.VerifyOutcomes(protocoltest.Require(validity.VerifyCertifiedCheckpoint(f.Genesis, signed, 3)),
			[]*record.OutcomeClaim{claim}, nil,
			func(*record.OutcomeClaim) *validity.SeenHeaders {
				return &validity.SeenHeaders{Session: session.Session, Headers: endorsed.Headers, HasOwnHeader: true}
			})
		if (err == nil) != (name == "nothing") {
			t.Errorf("the error after a change of %s is %v", name, err)
		}
	}
}

// A replica can show a member that has not dealt the real headers under another descriptor with the same session ID.
func TestOmittedHeadersOfAMemberWithoutItsOwnMustNameItsDescriptor(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	session, absent := f.OpenSession("vault", group.Secp256k1), protocol.NewIndexRange(1)
	key, recoveryData := session.IssueDisputed(session.GetAllIndices()&^absent, absent)
	result := f.CommitIssue(session, key, recoveryData)
	log := ledgertest.CertifyView(f.GetView(), 3)
	expanders := result.Command.Body.(record.KeyBody).GetIssue().ListAcknowledgingMembers(4)
	if expected := session.GetAllIndices() &^ absent; expanders != expected {
		t.Errorf("the acknowledging members are %v, expected %v", expanders, expected)
	}
	forged := *session.Descriptor
	forged.VaultHash[0]++
	for descriptor, isValid := range map[*protocol.Descriptor]bool{session.Descriptor: true, &forged: false} {
		seen := &validity.SeenHeaders{Session: protocoltest.Require(protocol.NewSession(descriptor)), Headers: key.Headers}
		outcomes, err := validity.VerifyOutcomes(log.CertifiedCheckpoint,
			[]*record.OutcomeClaim{record.AbbreviateClaim(result.Index, &result.Command.Record)},
			protocoltest.Require(log.ProveBatchInclusion([]uint64{result.Index})),
			func(*record.OutcomeClaim) *validity.SeenHeaders { return seen })
		if (err == nil) != isValid {
			t.Fatalf("the error is %v, expected success to be %t", err, isValid)
		}
		if isValid && len(outcomes[0].GetOutcome().Record.Hints) != 3*group.HintSize {
			t.Error("the outcome lacks the hints of its 3 commitments")
		}
	}
}

// The member has dealt under the forged descriptor too, or has a header of the real session that the record lacks.
func TestOwnHeaderBindsAFullClaimOnlyToItsOwnDescriptor(t *testing.T) {
	f := ledgertest.NewFixture(ledgertest.NewCluster(4, 4, 3), kvtest.NewMemory())
	session, absent := f.OpenSession("vault", group.Ed25519), protocol.NewIndexRange(1)
	key, recoveryData := session.IssueDisputed(session.GetAllIndices()&^absent, absent)
	result := f.CommitIssue(session, key, recoveryData)
	log, forged := ledgertest.CertifyView(f.GetView(), 3), *session.Descriptor
	forged.VaultHash[0]++
	otherHeader := key.Headers[0]
	otherHeader.BodyDigest[0]++
	for name, c := range map[string]struct {
		claimed, dealt *protocol.Descriptor
		own            protocol.Header
		isBound        bool
	}{
		"recorded header":             {session.Descriptor, session.Descriptor, key.Headers[1], true},
		"unrecorded header":           {session.Descriptor, session.Descriptor, otherHeader, true},
		"forged descriptor":           {&forged, session.Descriptor, key.Headers[1], false},
		"header of forged descriptor": {&forged, &forged, otherHeader, false},
	} {
		seen := &validity.SeenHeaders{Session: protocoltest.Require(protocol.NewSession(c.dealt)),
			Headers: []protocol.Header{c.own}, HasOwnHeader: true}
		claim := &record.OutcomeClaim{Index: result.Index, Entry: wire.Encode(&result.Command.Record), Descriptor: c.claimed}
		outcomes, err := validity.VerifyOutcomes(log.CertifiedCheckpoint, []*record.OutcomeClaim{claim},
			protocoltest.Require(log.ProveBatchInclusion([]uint64{result.Index})),
			func(*record.OutcomeClaim) *validity.SeenHeaders { return seen })
		if err != nil || (outcomes[0] != nil) != c.isBound {
			t.Errorf("%s: the result is %v with error %v, expected an outcome: %t", name, outcomes, err, c.isBound)
		}
	}
}
