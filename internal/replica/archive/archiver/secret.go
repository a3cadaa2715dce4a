package archiver

import (
	"context"
	"errors"
	"fmt"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/replica/archive"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// secretReport is what one replica has signed about the secret of archive.NewKey, and its protocol version.
type secretReport struct {
	isReported, isSet bool
	secret            protocol.Secret
	protocolVersion   protocol.Version
}

// secretReports holds each replica's latest report. A wrong secret would make the archive unreadable, so one replica's
// word does not suffice.
type secretReports struct {
	// expected is the secret in use, or nil.
	expected  *protocol.Secret
	byReplica [protocol.RefereeCount]secretReport
}

// addReport accepts an empty secret, which a replica has until it applies the selection of protocol version 6.
func (r *secretReports) addReport(replica uint8, response *keyforgev1.ReadArchivePageResponse) error {
	secret := response.GetArchiveSecret()
	report := secretReport{isReported: true, isSet: len(secret) > 0,
		protocolVersion: protocol.Version(response.GetProtocolVersion())}
	copy(report.secret[:], secret)
	if report.isSet && (len(secret) != len(report.secret) || r.expected != nil && report.secret != *r.expected) {
		return errors.New("the replica reports another secret for the archive")
	}
	r.byReplica[replica] = report
	return nil
}

// findConfirmedSecret returns the report of two replicas, or the zero value.
func (r *secretReports) findConfirmedSecret() (confirmed secretReport) {
	for replica, report := range r.byReplica {
		for _, other := range r.byReplica[:replica] {
			if report.isReported && report == other && !confirmed.isSet {
				confirmed = report
			}
		}
	}
	return confirmed
}

// FetchSecret returns the secret of archive.NewKey and the protocol version that two replicas report. The secret is nil
// before version 6. It uses Replicas, Genesis, Logger and Timeout, and waits without end if that is zero. If the only
// endpoint leads to one replica, that one decides.
func FetchSecret(ctx context.Context, options Options) (*protocol.Secret, protocol.Version, error) {
	if options.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, options.Timeout, fmt.Errorf("%w: no progress within %s: no two "+
			"replicas report the same secret for the archive", client.ErrUnavailable, options.Timeout))
		defer cancel()
	}
	options.Archive, options.Secret = archive.NewUnreplayed(options.Genesis, nil), nil
	f, linkCount := &New(options).fetcher, options.Replicas.GetLinkCount()
	if options.Timeout == 0 {
		f.logsFailures, f.commandBackoff = true, &commandBackoff{logger: options.Logger}
	}
	signers := make(map[uint8]bool)
	for responseCount := 1; ; responseCount++ {
		f.pageBytes = 1
		page, err := f.requestPage(ctx)
		if err != nil {
			return nil, 0, err
		}
		signers[page.replica] = true
		report := f.secrets.findConfirmedSecret()
		if options.Replicas.GetEndpointCount() == 1 && len(signers) == 1 && responseCount >= linkCount {
			report = f.secrets.byReplica[page.replica]
		}
		switch {
		case report.isSet:
			return &report.secret, report.protocolVersion, nil
		case report.isReported:
			return nil, report.protocolVersion, nil
		case responseCount >= linkCount:
			eventloop.SleepUnlessDone(ctx, pollInterval)
		}
	}
}
