package testbed

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/node/config"
	"github.com/fuller-keyforge/keyforge/internal/node/identity"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/testbed/load"
	"github.com/fuller-keyforge/keyforge/internal/testbed/report"
)

// enrollTenant enrolls a spending key that it derives from the certificate of profile, so that a later run against
// the same cluster has it too. That suits only a tenant without funds.
func enrollTenant(tenant *load.Tenant, profile string) error {
	connection := tenant.Service.(*client.Client)
	settings, err := config.LoadProfile(profile)
	if err != nil {
		return err
	}
	credentials, err := identity.LoadClientCredentials(settings.Certificate, settings.PrivateKey)
	if err != nil {
		return err
	}
	seed := protocol.ComputeDigest("testbed-spending-key", credentials.Certificate.PrivateKey.(ed25519.PrivateKey))
	credential := signature.NewPrivateKey(seed).GetSigner()
	ctx, cancel := context.WithTimeout(context.Background(), refereeTimeout)
	defer cancel()
	recoveryKey := signature.NewPrivateKey(protocol.ComputeDigest("testbed-recovery-key", seed[:])).GetSigner()
	status, err := connection.EnrollCredentials(ctx,
		client.Enrollment{SpendingKey: client.NewPrivateKey(credential), RecoveryKey: recoveryKey.Public()})
	if err != nil {
		return err
	}
	if status.GetPendingKey() != "" {
		_, err := connection.CancelEnrollment(ctx, nil)
		return errors.Join(err, fmt.Errorf(
			"tenant %s already has vaults or another spending key; a scenario with signatures needs a new tenant",
			status.GetTenant()))
	}
	if status.GetRecoveryKey() != "" {
		tenant.Service = enrolledClient{connection, credential}
	}
	tenant.SignMessage = func(ctx context.Context, key *client.Key, message []byte) error {
		if key.Scheme == client.ECDSA {
			var options client.SignOptions
			if message[0]%2 == 1 { // The message is random.
				options.Path = fmt.Sprint("m/0/", message[1])
			}
			_, err := connection.SignDigest(ctx, key.VaultID, message, credential, options)
			return err
		}
		_, err := connection.Sign(ctx, key.VaultID, message, credential,
			client.SignOptions{Taproot: key.Curve == client.Secp256k1})
		return err
	}
	return nil
}

// enrolledClient signs its reshare requests, as a tenant with a recovery key must.
type enrolledClient struct {
	*client.Client
	spendingKey crypto.Signer
}

// ReshareKey implements load.Service.
func (c enrolledClient) ReshareKey(ctx context.Context, vaultID string) (*client.Key, error) {
	return c.ReshareKeyWithSigner(ctx, vaultID, c.spendingKey)
}

// reportSignatures measures as reportRates does: a benchmark's window is that of its CPU measurement.
func (r *loadRun) reportSignatures(scheme string, figures *report.SignatureFigures) {
	var latencies []time.Duration
	end := r.scenario.GetDuration().ToDuration()
	for _, signed := range r.result.Signatures {
		switch {
		case signed.Scheme != scheme:
		case signed.Err != nil:
			figures.FailedSignatureCount++
			r.reportError(signed.Err)
			if errors.Is(signed.Err, client.ErrVerification) {
				r.report.AddViolations(signed.Err.Error())
			}
		case signed.Completed >= r.options.Warmup:
			latencies = append(latencies, signed.Completed-signed.Scheduled)
			if signed.Completed < end || !r.options.isBenchmark() {
				figures.SignatureCount++
				end = max(end, signed.Completed)
			}
		}
	}
	figures.SignatureLatency = report.ComputePercentiles(latencies)
	figures.SignaturesPerSecond = report.ComputeRatio(figures.SignatureCount, (end - r.options.Warmup).Seconds())
}
