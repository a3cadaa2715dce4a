package inventory

import (
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/machine"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

// StartNotifier starts the leader's machine that sends the transcript of a disputed session to its members while the
// key record commits. With it they can complete their shares if every replica is lost before the outcome reaches them.
func StartNotifier(c *Context) {
	machine.HandleEvent(c, func(proposed machine.Proposed) {
		issue, isIssue := proposed.Body.(*record.Issue)
		if !isIssue || issue.Key.Dispute == nil {
			return
		}
		// This is not offloaded, so that the notices are sent before the record can commit.
		if err := sendNotices(c, issue); err != nil {
			c.Logger.Warn("cannot send a transcript to its members", "session", issue.SessionID, "error", err)
		}
	})
}

func sendNotices(c *Context, issue *record.Issue) error {
	opened, err := c.GetView().FindSession(issue.SessionID)
	if err != nil {
		return err
	}
	descriptor, err := c.GetView().GetDescriptor(opened)
	if err != nil {
		return err
	}
	session, err := protocol.NewSession(descriptor)
	if err != nil {
		return err
	}
	if err := session.ValidateTranscript(&issue.Key.Transcript); err != nil {
		return err
	}
	transcript, err := session.RemoveOffset(&issue.Key)
	if err != nil {
		return err
	}
	for index, excerpt := range session.ListExcerpts(&transcript) {
		c.Send(session.Members[index].SigningKey, &message.TranscriptNotice{SessionID: issue.SessionID, Excerpt: excerpt})
	}
	return nil
}
