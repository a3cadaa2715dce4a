package state

import (
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/internal/table"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// These bound the memory of the commands that are announced and not applied.
const (
	maxAnnouncedCount = 1024
	maxAnnouncedSize  = 64 << 10
)

// precomputed holds the results of the costly steps of a command, each with its inputs. Apply uses a result
// only if its own inputs are the same, so no result depends on when, or whether, it was precomputed.
type precomputed struct {
	// members is the draw of the command's own proof from pool.
	pool    *DrawPool
	members []record.EpochID
	// verificationDigest is that of the session at openIndex.
	openIndex          uint64
	verificationDigest protocol.Digest
	// leaf is that of an Issue, which Apply stores unchanged.
	leaf *log.Leaf
	// validSignatures are those of a ConfirmShares.
	validSignatures *signature.Batch
	// isPruned is set for a record.PrunedEntry, whose proofs and signatures only its first application has checked.
	isPruned bool
}

// announcedCommand is a command that Raft has not committed yet.
type announcedCommand struct {
	encoded []byte
	// decode returns the command with its precomputed results. Its first caller does the work, and others wait for that.
	decode func() (*Command, error)
}

// AnnounceCommands tells the machine that Apply will probably receive these slices, in this order. Each of the returned
// tasks does work in advance that Apply would otherwise do, and may run on any goroutine. view is the published one.
func (m *Machine) AnnounceCommands(view *View, commands [][]byte) (tasks []func()) {
	for _, encoded := range commands {
		if len(encoded) == 0 || len(encoded) > maxAnnouncedSize {
			continue
		}
		decode := sync.OnceValues(func() (*Command, error) {
			command, err := decodeCommand(encoded)
			if err == nil {
				view.precomputeCommand(command, encoded)
			}
			return command, err
		})
		m.announced = append(m.announced, announcedCommand{encoded, decode})
		tasks = append(tasks, func() { _, _ = decode() })
	}
	m.announced = slices.Delete(m.announced, 0, max(len(m.announced)-maxAnnouncedCount, 0))
	return tasks
}

// takeCommand returns the decoded command, and forgets those that were announced before it.
func (m *Machine) takeCommand(encoded []byte) (*Command, error) {
	index := slices.IndexFunc(m.announced, func(announced announcedCommand) bool {
		return len(announced.encoded) == len(encoded) && &announced.encoded[0] == &encoded[0]
	})
	if index < 0 {
		return decodeCommand(encoded)
	}
	decode := m.announced[index].decode
	clear(m.announced[:index+1])
	m.announced = m.announced[index+1:]
	return decode()
}

func decodeCommand(encoded []byte) (*Command, error) {
	command := new(Command)
	return command, wire.Decode(encoded, command)
}

// precomputeCommand sets command.precomputed, fills the caches of package signature, and reads the rows that Apply will
// read. It ignores errors, which Apply meets again.
func (v *View) precomputeCommand(command *Command, encoded []byte) {
	if !v.Rules.WitnessesEntries { // Programs commit no session under earlier rules.
		return
	}
	switch body := command.Body.(type) {
	case *record.Open:
		if body.VerifyDraw(v) == nil && log.OpensVault(body) && command.Owner != nil {
			v.precomputeOpen(body, command)
		}
	case *record.Issue:
		suffixSize := len(wire.Encode((*commandSuffix)(command)))
		command.precomputed.leaf = log.NewLeaf(encoded[:len(encoded)-suffixSize])
		v.precomputeIssue(body, command)
	case *record.ConfirmShares:
		_, _ = prepareConfirmShares(v, body, command)
	case *record.PruneList:
		for _, stub := range body.Stubs {
			_, _, _ = v.ComputeStub(stub.Index)
		}
	}
}

func (v *View) precomputeOpen(o *record.Open, command *Command) {
	_, _ = v.GetOwnedVault(*command.Owner)
	_ = v.checkNewOwner(command.Owner)
	output, outputErr := o.DrawProof.ComputeOutput()
	if pool, err := v.Registry.getKeyPool(); err == nil && outputErr == nil {
		command.precomputed.pool, command.precomputed.members = pool, pool.rankCommittee(&output)
	}
}

func (v *View) precomputeIssue(i *record.Issue, command *Command) {
	_, _ = v.Rows.FindValue(table.PublicKeys.NewKey(i.Key.PublicKey))
	session, err := v.FindSession(i.SessionID)
	if err != nil {
		return
	}
	digest, err := v.computeVerificationDigest(i, session)
	if err != nil {
		return
	}
	command.precomputed.openIndex, command.precomputed.verificationDigest = session.OpenIndex, digest
	for _, approval := range i.Verifications {
		if approval.Signer < protocol.RefereeCount {
			signature.VerifyAndCache(v.GetAuthority().Referees[approval.Signer].Key, digest, approval.Signature)
		}
	}
}
