package signingservice_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/pool/operator"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/refereetest"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
	"github.com/fuller-keyforge/keyforge/internal/spec/segment"
)

// signAndCaptureAssignment signs under an authorization that outlasts a last resort.
func (f *fixture) signAndCaptureAssignment() (*record.SpendingRequest, *message.SigningAssignment) {
	body := f.changeRequest(f.newRequest(protocol.PurposeSign), func(authorization *protocol.Authorization) {
		authorization.Expiry += uint64((5 * time.Minute).Milliseconds())
	})
	f.Sent = nil
	f.RequireSuccess(f.WaitForCall(f.startSignature(body), time.Second))
	return body, refereetest.ListSent[*message.SigningAssignment](f.Cluster)[0]
}

// countNonces sends the request of assignment from a coordinator to every operator. A holder repeats the nonce of a run
// that it has joined, without verifying the request again.
func (f *fixture) countNonces(assignment *message.SigningAssignment) int {
	f.Sent = nil
	for _, holder := range f.Genesis.Operators {
		f.SendMessage(f.Genesis.Coordinators[0].Key, holder.SigningKey, &assignment.Request)
	}
	f.Loop.Advance(100 * time.Millisecond)
	return len(refereetest.ListSent[*message.NonceResponse](f.Cluster))
}

func TestHoldersEndAndRefuseEarlierRunsOnceTheyKnowOfTheLastResort(t *testing.T) {
	f := startEnrolledCluster(t, refereetest.Options{})
	body, kept := f.signAndCaptureAssignment()
	backup := f.TakeBackup()
	for index := range 10 { // The lost request gets a higher index than the last resort.
		f.RequireSuccess(f.SubmitAction(&record.AddAuditor{Party: ledgertest.NewParty(fmt.Sprint("auditor-", index))}))
	}
	_, lost := f.signAndCaptureAssignment()
	requireNonces := func(stage string, expectedCount int) {
		t.Helper()
		f.RequireEqual("the kept request's nonce count "+stage, f.countNonces(kept), expectedCount)
		f.RequireEqual("the lost request's nonce count "+stage, f.countNonces(lost), expectedCount)
	}
	f.RestoreBackup(backup)
	requireNonces("before the last resort", int(f.Genesis.CommitteeSize))

	f.AuthorizeRecovery(f.Replicas[0].GetView().ComputeCheckpoint())
	f.WaitUntil("every operator has the fence", 9*time.Second, func() bool { // The runs time out after 10 s.
		return !slices.ContainsFunc(f.Operators, func(n *operator.Node) bool { return n.GetLastResortTerm() == 0 })
	})
	requireNonces("after the fence", 0)
	f.WaitForLeader()
	f.Loop.Advance(segment.LeaseWait + 2*time.Second)
	f.ResetOperators()
	requireNonces("during the suspension", 0)
	f.AcceptLossAsTenant()
	requireNonces("after the suspension", 0)
	f.RequireRefusal(f.WaitForCall(f.startSignature(body), time.Second), refusal.Rejected)
	f.requireSignature(time.Second)
}
