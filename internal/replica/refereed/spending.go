package refereed

import (
	"context"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/linkattestation"
	"github.com/fuller-keyforge/keyforge/internal/replica/referee/signingservice"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

func (b *backend) SignMessage(
	ctx context.Context, request *signingservice.SignRequest,
) (signingservice.Signature, error) {
	return waitForResult(ctx, b.loop, func(done func(signingservice.Signature, error)) func() {
		request.Done = done
		return b.node.SignMessage(request)
	})
}

func (b *backend) SubmitTenantRecord(
	ctx context.Context, callerKey signature.PublicKey, body record.Body,
) (uint64, error) {
	return waitForResult(ctx, b.loop, func(done func(uint64, error)) func() {
		b.node.SubmitTenantRecordAs(callerKey, body, done)
		return nil
	})
}

func (b *backend) AttestLink(
	ctx context.Context, tenant string, nonce protocol.Digest,
) (linkattestation.Result, error) {
	return waitForResult(ctx, b.loop, func(done func(linkattestation.Result, error)) func() {
		b.node.AttestLink(tenant, nonce, done)
		return nil
	})
}
