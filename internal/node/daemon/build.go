package daemon

import (
	"slices"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/buildinfo"
	"github.com/fuller-keyforge/keyforge/internal/spec/message"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

var getBuildNotice = sync.OnceValue(func() *message.BuildNotice {
	version := buildinfo.GetVersion()
	return &message.BuildNotice{Version: version[:min(len(version), message.MaxBuildVersionSize)]}
})

// announceBuild follows each new link.
func (s *Process) announceBuild(peer signature.PublicKey) {
	if slices.ContainsFunc(s.Genesis.Referees, func(replica protocol.Party) bool { return replica.Key == peer }) {
		s.Sender.Send(peer, getBuildNotice())
	}
}
