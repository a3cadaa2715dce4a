package apiserver

import (
	"context"
	"io"
	"strings"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/refusal"
)

const (
	// maxUnaryKeyFileSize keeps the largest response of ExportKey within one class's share of memoryBudget.
	maxUnaryKeyFileSize = 48 << 20
	// keyFileBytesPerMember is the usual size of one member's part of one generation.
	keyFileBytesPerMember = 2304
)

// prepareKeyFile returns the caller's vault, and a function that writes its file.
func (s *server) prepareKeyFile(
	ctx context.Context, vaultID string, pin *keyforgev1.Pin,
) (vault issuedVault, writeFile func(io.Writer) error, err error) {
	if vault, err = s.readVault(ctx, vaultID, pin); err != nil {
		return vault, nil, err
	}
	view, checkpoint, err := s.certifyExport(ctx, vault.view, findShownSize(vault.view, vault.Vault))
	return vault, func(output io.Writer) error {
		return export.WriteKey(output, view, vault.Vault, s.deriveSalt(vault.Owner), checkpoint)
	}, err
}

// StreamKeyFile implements keyforgev1.KeyforgeServiceHandler.
func (s *server) StreamKeyFile(
	ctx context.Context, request *keyforgev1.StreamKeyFileRequest,
	stream *connect.ServerStream[keyforgev1.StreamKeyFileResponse],
) error {
	vault, writeFile, err := s.prepareKeyFile(ctx, request.GetVaultId(), request.GetPin())
	if err != nil {
		return err
	}
	return writeFile(&chunkWriter{func(chunk []byte, proof *keyforgev1.LedgerProof) error {
		return stream.Send(&keyforgev1.StreamKeyFileResponse{Chunk: chunk, Ledger: proof})
	}, vault.proof})
}

// ExportKey implements keyforgev1.KeyforgeServiceHandler.
func (s *server) ExportKey(
	ctx context.Context, request *keyforgev1.ExportKeyRequest,
) (*keyforgev1.ExportKeyResponse, error) {
	vault, writeFile, err := s.prepareKeyFile(ctx, request.GetVaultId(), request.GetPin())
	if err != nil {
		return nil, err
	}
	// The estimate refuses a call before its work, and not halfway through.
	expectedSize := min(len(vault.Generations)*int(s.Genesis.CommitteeSize)*keyFileBytesPerMember, maxUnaryKeyFileSize)
	if err := reserveResponse(ctx, expectedSize); err != nil {
		return nil, err
	}
	file := &keyFileBuffer{ctx: ctx}
	file.content.Grow(expectedSize)
	err = writeFile(file)
	return &keyforgev1.ExportKeyResponse{File: file.content.String(), Ledger: vault.proof}, err
}

// keyFileBuffer charges its content to the call of ctx.
type keyFileBuffer struct {
	ctx     context.Context
	content strings.Builder
}

func (b *keyFileBuffer) Write(data []byte) (int, error) {
	size := b.content.Len() + len(data)
	if size > maxUnaryKeyFileSize {
		return 0, refusal.New(refusal.Rejected, "the key file exceeds the %d bytes of one ExportKey response; call "+
			"StreamKeyFile, as the current SDK and command line do", maxUnaryKeyFileSize)
	}
	if err := reserveResponse(b.ctx, size); err != nil {
		return 0, err
	}
	return b.content.Write(data)
}
