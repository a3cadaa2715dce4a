package upgrade

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/fuller-keyforge/keyforge/internal/network/transport"
	"github.com/fuller-keyforge/keyforge/internal/node/authorityfile"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// probeCounts counts the replicas that have responded to one probe, by release.
type probeCounts struct {
	previousCount, currentCount int
	// selectedCount counts those of currentCount whose ledger is at protocol.LatestVersion.
	selectedCount int
	// failedAddresses are those of the other replicas.
	failedAddresses []string
}

// refereeProber probes the replicas at their configured addresses, with the node's key.
type refereeProber struct {
	prober transport.Prober
	// authority learns replaced keys from the handshakes. Only the running program writes the node's file.
	authority *protocol.AuthorityTracker
	referees  []config.Peer
}

func newRefereeProber(node *config.Node, referees []config.Peer) (*refereeProber, error) {
	genesis, err := config.LoadGenesis(node.Genesis)
	if err != nil {
		return nil, err
	}
	for _, referee := range referees {
		if protocol.FindPartyByName(genesis.Referees, referee.Name) < 0 {
			return nil, fmt.Errorf("the configuration names referee %q, which the genesis does not list", referee.Name)
		}
	}
	keys, err := node.GetKeyWrapper().ReadKeyFile(node.KeyFile)
	if err != nil {
		return nil, err
	}
	p := &refereeProber{authority: protocol.NewAuthorityTracker(genesis), referees: referees}
	if err := authorityfile.LoadChanges(p.authority, getNodeFilePath(node, ".authority")); err != nil {
		return nil, err
	}
	if p.prober.Identity, err = identity.New(keys.SigningKey); err != nil {
		return nil, err
	}
	p.prober.Identity.SetAuthority(p.authority)
	p.prober.ClusterID, p.prober.Dialer.SourceHost = genesis.ClusterID, node.SourceHost
	return p, nil
}

// probeReplicas returns once every replica has responded or timed out.
func (p *refereeProber) probeReplicas(ctx context.Context) (counts probeCounts) {
	var mutex sync.Mutex
	var probes sync.WaitGroup
	parties := p.authority.GetAuthority().Referees
	for _, referee := range p.referees {
		probes.Go(func() {
			version, err := p.prober.ProbeReplica(ctx,
				transport.Peer{Key: parties[protocol.FindPartyByName(parties, referee.Name)].Key, Address: referee.Address})
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, transport.ErrPreviousRelease) {
				counts.previousCount++
			} else if err == nil {
				counts.currentCount++
			} else {
				counts.failedAddresses = append(counts.failedAddresses, referee.Address)
			}
			if version >= protocol.LatestVersion {
				counts.selectedCount++
			}
		})
	}
	probes.Wait()
	return counts
}

// getNodeFilePath returns the path of a file that the node keeps beside its key file.
func getNodeFilePath(node *config.Node, suffix string) string {
	return filepath.Join(filepath.Dir(node.KeyFile), node.Name+suffix)
}
