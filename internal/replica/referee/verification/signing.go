package verification

import (
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// certificateBatchSize is the number of certificates whose signatures take 60% of the time of single ones. Larger
// batches gain little more. See journal/replica-cost.md.
const certificateBatchSize = 8

// signingTask is a draft that the verifier has admitted, and the response that is to carry its signature.
type signingTask struct {
	protocol.KeyBuild
	session  *verifiedSession
	response *message.KeyVerification
}

func (v *verifier) newSigningTask(
	s *verifiedSession, draft *protocol.KeyDraft, response *message.KeyVerification,
) *signingTask {
	build := protocol.KeyBuild{Session: s.Session, Draft: draft, Inputs: &s.inputs, VRFKey: v.GetVRFKey(s.OpenIndex)}
	return &signingTask{build, s, response}
}

// queueCertificate verifies a unanimous draft at once while there are idle cores. Otherwise it batches the drafts that
// arrive during another verification, so that it needs no timer.
func (v *verifier) queueCertificate(task *signingTask) {
	v.queuedCertificates = append(v.queuedCertificates, task)
	if !v.IsBusy() || v.certificateBatchCount == 0 || len(v.queuedCertificates) >= certificateBatchSize {
		v.startCertificateBatch()
	}
}

func (v *verifier) startCertificateBatch() {
	tasks := v.queuedCertificates
	if len(tasks) == 0 {
		return
	}
	v.queuedCertificates = nil
	v.certificateBatchCount++
	v.signDrafts(tasks, func() {
		v.certificateBatchCount--
		v.startCertificateBatch()
	})
}

// signDrafts verifies the drafts outside the loop, sends their responses, and then calls done.
func (v *verifier) signDrafts(tasks []*signingTask, done func()) {
	builds := make([]*protocol.KeyBuild, len(tasks))
	for index, task := range tasks {
		builds[index] = &task.KeyBuild
	}
	v.Offload(func() {
		protocol.BuildKeys(builds)
		for _, task := range tasks {
			if task.Err == nil {
				task.response.Signature = v.SigningKey.Sign(
					protocol.ComputeVerificationDigest(task.Session.Context, task.VRFKey.GetPublicKey(), task.Key.Record))
			}
		}
	}, func() {
		for _, task := range tasks {
			s := task.session
			s.isVerifying = false
			if task.Err == nil {
				s.signed = task.response
			} else {
				v.Logger.Debug("refused a key draft", "session", s.SessionID, "error", task.Err)
			}
			v.Send(s.runner, task.response)
			v.verifyDraft(s)
		}
		done()
	})
}
