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

// commandsPerBatch is the number of announced commands whose replicas' signatures are verified together.
const commandsPerBatch = 64

// precomputed holds the results of the costly steps of a command, each with its inputs. Apply uses a result
// only if its own inputs are the same, so no result depends on when, or whether, it was precomputed.
type precomputed struct {
	// members is the draw of the command's own proof from pool.
	pool    *DrawPool
	members []record.EpochID
	// verificationDigest is that of the session at openIndex.
	openIndex          uint64
	verificationDigest protocol.Digest
	// provingAuthority, if set, has accepted the draw proof of an Open, or the verifications of verificationDigest.
	provingAuthority *protocol.Authority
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
	// verifyBatch completes the precomputed results of this command and its neighbors, in the same way.
	verifyBatch func()
}

// AnnounceCommands tells the machine that Apply will probably receive these slices, in this order. Each of the returned
// tasks does work in advance that Apply would otherwise do, and may run on any goroutine. view is the published one.
func (m *Machine) AnnounceCommands(view *View, commands [][]byte) (tasks []func()) {
	commands = slices.DeleteFunc(slices.Clone(commands), func(encoded []byte) bool {
		return len(encoded) == 0 || len(encoded) > maxAnnouncedSize
	})
	for batch := range slices.Chunk(commands, commandsPerBatch) {
		decoders := make([]func() (*Command, error), len(batch))
		verifyBatch := sync.OnceFunc(func() {
			var decoded []*Command
			for _, decode := range decoders {
				if command, err := decode(); err == nil {
					decoded = append(decoded, command)
				}
			}
			view.verifyIssues(decoded)
		})
		for index, encoded := range batch {
			decoders[index] = sync.OnceValues(func() (*Command, error) {
				command, err := decodeCommand(encoded)
				if err == nil {
					view.precomputeCommand(command, encoded)
				}
				return command, err
			})
			m.announced = append(m.announced, announcedCommand{encoded, decoders[index], verifyBatch})
			tasks = append(tasks, func() { _, _ = decoders[index]() })
		}
		tasks = append(tasks, verifyBatch)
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
	announced := m.announced[index]
	clear(m.announced[:index+1])
	m.announced = m.announced[index+1:]
	announced.verifyBatch()
	return announced.decode()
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
		if body.VerifyDraw(v) != nil {
			return
		}
		if command.precomputed.provingAuthority = v.GetAuthority(); log.OpensVault(body) && command.Owner != nil {
			v.precomputeOpen(body, command)
		}
	case *record.Issue:
		suffixSize := len(wire.Encode((*commandSuffix)(command)))
		command.precomputed.leaf = log.NewLeaf(encoded[:len(encoded)-suffixSize])
		v.precomputeIssue(body, command, encoded)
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

// precomputeIssue sets the verification digest. encoded is the command's encoding.
func (v *View) precomputeIssue(i *record.Issue, command *Command, encoded []byte) {
	_, _ = v.Rows.FindValue(table.PublicKeys.NewKey(i.Key.PublicKey))
	session, err := v.FindSession(i.SessionID)
	if err != nil {
		return
	}
	start, end := locateKeyRecord(command, i, len(encoded))
	digest, isKnown := v.checkedKeys.takeDigest(session.OpenIndex, encoded[start:end])
	if !isKnown {
		if digest, err = v.computeVerificationDigest(encoded[start:end], session); err != nil {
			return
		}
	}
	command.precomputed.openIndex, command.precomputed.verificationDigest = session.OpenIndex, digest
}

// verifyIssues sets the provingAuthority of each Issue among commands whose verifications are valid.
func (v *View) verifyIssues(commands []*Command) {
	issues := slices.DeleteFunc(commands, func(command *Command) bool { return command.precomputed.openIndex == 0 })
	var batch signature.Batch
	authority := v.GetAuthority()
	for _, command := range issues {
		for _, approval := range command.Body.(*record.Issue).Verifications {
			if approval.Signer < protocol.RefereeCount {
				batch.Add(authority.Referees[approval.Signer].Key, command.precomputed.verificationDigest, approval.Signature)
			}
		}
	}
	batch.VerifyAndCache()
	for _, command := range issues {
		if known := &command.precomputed; authority.VerifyReplicaApprovals(protocol.VerificationQuorum,
			known.verificationDigest, command.Body.(*record.Issue).Verifications) == nil {
			known.provingAuthority = authority
		}
	}
}
