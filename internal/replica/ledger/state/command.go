package state

import (
	"time"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// Command is what replicas agree on: a record and the data that is stored beside the log.
type Command struct {
	record.Record
	// Owner accompanies an Open of generation 0.
	Owner *log.Owner
	// RecoveryData accompanies an Issue whose record has a recovery digest.
	RecoveryData *protocol.RecoveryData
	// CallerKey, unless zero, is the key of the certificate that requested the record. The leader does not propose the
	// command after that certificate's revocation. It is not encoded.
	CallerKey signature.PublicKey

	// isReplay waives Owner and RecoveryData, which a ledger export does not contain.
	isReplay bool
	// isRebuild is set, with isReplay, by Machine.Rebuild, whose caller has verified Owner, and may lack RecoveryData.
	isRebuild   bool
	precomputed precomputed
}

// NewCommand returns a command for body, with the proposer's current time.
func NewCommand(now time.Time, body record.Body) *Command {
	return &Command{Record: record.Record{Time: record.NewTimestamp(now), Body: body}}
}

// Transcode implements wire.Value.
func (m *Command) Transcode(c *wire.Codec) {
	m.Record.Transcode(c)
	(*commandSuffix)(m).Transcode(c)
}

// commandSuffix encodes what follows the record. The hints of an Issue reach its members, and are not stored.
type commandSuffix Command

func (m *commandSuffix) Transcode(c *wire.Codec) {
	wire.Optional(c, &m.Owner)
	wire.Optional(c, &m.RecoveryData)
	if issue, isIssue := m.Body.(*record.Issue); isIssue && c.HasSuffix(len(issue.Key.Hints) > 0) {
		if issue.Key.Hints.Transcode(c); len(issue.Key.Hints) == 0 {
			c.Fail("the command ends with an empty list of hints")
		}
	}
}
