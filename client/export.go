package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/node/eventloop"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
)

// maxFailoverTimeout keeps the failover of a stream within a caller's progress timeout.
const maxFailoverTimeout = 3 * time.Second

// ExportEvidence returns the self-contained evidence file of the verdict at ledgerIndex. Package verify checks it.
func (c *Client) ExportEvidence(ctx context.Context, ledgerIndex uint64) ([]byte, error) {
	response, err := invokePinned(ctx, c,
		func(service serviceClient, pin *keyforgev1.Pin) (*keyforgev1.ExportEvidenceResponse, error) {
			return refuseOutdatedExport(ctx, c, func(ctx context.Context) (*keyforgev1.ExportEvidenceResponse, error) {
				return service.ExportEvidence(ctx, &keyforgev1.ExportEvidenceRequest{LedgerIndex: ledgerIndex, Pin: pin})
			})
		})
	if err != nil {
		return nil, err
	}
	return []byte(response.GetFile()), nil
}

// ExportKey returns the self-contained file of the vault's key. Package verify checks it.
func (c *Client) ExportKey(ctx context.Context, vaultID string) ([]byte, error) {
	return c.ExportKeyWithProgress(ctx, vaultID, io.Discard)
}

// ExportKeyWithProgress is ExportKey, and also writes each received chunk to progress. After the loss of a replica,
// those chunks start again.
func (c *Client) ExportKeyWithProgress(ctx context.Context, vaultID string, progress io.Writer) ([]byte, error) {
	var file bytes.Buffer
	if err := c.repeatLostStream(ctx, func(ctx context.Context) (bool, error) {
		file.Reset()
		err := c.copyKeyFile(ctx, vaultID, io.MultiWriter(&file, progress))
		return file.Len() > 0, err
	}); err != nil {
		return nil, err
	}
	return file.Bytes(), nil
}

// repeatLostStream calls readStream again if its stream has started and cannot be resumed, so that another replica
// serves it. The timeout of a resumption starts once any replica responds, so an outage of the client's link restarts
// no stream.
func (c *Client) repeatLostStream(
	ctx context.Context, readStream func(context.Context) (hasStarted bool, err error),
) error {
	for timeout := time.Second; ; timeout = eventloop.ComputeBackoff(timeout, 0, maxFailoverTimeout) {
		hasStarted, err := readStream(context.WithValue(ctx, failoverWaitKey{}, func(ctx context.Context) {
			// A refusal is a response too.
			_, _ = invokeWithRetry(ctx, c.replicas, func(service serviceClient) (*keyforgev1.GetStatusResponse, error) {
				return service.GetStatus(ctx, &keyforgev1.GetStatusRequest{Local: true})
			})
			eventloop.SleepUnlessDone(ctx, timeout)
		}))
		if !hasStarted || !errors.Is(err, ErrUnavailable) || errors.Is(err, errExportPruned) ||
			getContextError(ctx) != nil {
			return err
		}
	}
}

// StreamKeyFile is ExportKey without a copy of the file in memory. Replicas write different bytes, so after the loss of
// its replica it starts again only if output can Seek and Truncate, as an *os.File of a regular file can. An error
// leaves a truncated file, which the checker refuses.
func (c *Client) StreamKeyFile(ctx context.Context, vaultID string, output io.Writer) error {
	return c.rewriteLostStream(ctx, output, func(ctx context.Context, output io.Writer) error {
		return c.copyKeyFile(ctx, vaultID, output)
	})
}

func (c *Client) copyKeyFile(ctx context.Context, vaultID string, output io.Writer) error {
	if err := protocol.ValidateVaultID(vaultID); err != nil {
		return newArgumentError(err)
	}
	return c.confirmMissingVault(ctx, vaultID, func(ctx context.Context) error {
		return copyChunks(ctx, c, output, func(ctx context.Context, service serviceClient,
			pin *keyforgev1.Pin) (*connect.ServerStreamForClient[keyforgev1.StreamKeyFileResponse], error) {
			return service.StreamKeyFile(ctx, &keyforgev1.StreamKeyFileRequest{VaultId: vaultID, Pin: pin})
		})
	})
}

// ExportLedger streams the whole ledger to output. Package verify checks it. If its replica is lost, another one
// completes the file or, if it has pruned entries meanwhile, starts again like StreamKeyFile. An error leaves a
// truncated file, which the checker refuses.
func (c *Client) ExportLedger(ctx context.Context, output io.Writer) error {
	return c.exportLedger(ctx, output, false)
}

// ExportLedgerWithRecoveryData is ExportLedger with all that operators need to derive their shares offline.
func (c *Client) ExportLedgerWithRecoveryData(ctx context.Context, output io.Writer) error {
	return c.exportLedger(ctx, output, true)
}

func (c *Client) exportLedger(ctx context.Context, output io.Writer, hasRecoveryData bool) error {
	rewindable := newRewindableOutput(output)
	if rewindable == nil {
		return c.spliceLedger(ctx, output, hasRecoveryData)
	}
	for {
		if err := c.spliceLedger(ctx, rewindable, hasRecoveryData); !errors.Is(err, errExportPruned) {
			return err
		} else if err := rewindable.removeWrittenBytes(); err != nil {
			return err
		}
	}
}

func (c *Client) spliceLedger(ctx context.Context, output io.Writer, hasRecoveryData bool) error {
	splicer := newLedgerSplicer(output)
	splicer.hasRecoveryData = hasRecoveryData
	openStream := func(ctx context.Context, service serviceClient,
		pin *keyforgev1.Pin) (*connect.ServerStreamForClient[keyforgev1.ExportLedgerResponse], error) {
		request := &keyforgev1.ExportLedgerRequest{Pin: pin, IncludeRecoveryData: splicer.hasRecoveryData}
		if splicer.hasRecoveryData { // A longer ledger may have released some of that data.
			request.RepeatedSize = splicer.entryCount
		}
		return service.ExportLedger(ctx, request)
	}
	if err := c.repeatLostStream(ctx, func(ctx context.Context) (bool, error) {
		splicer.startStream()
		err := copyChunks(ctx, c, splicer, openStream)
		return len(splicer.stream.header) > 0, err
	}); err != nil && !errors.Is(err, errExportComplete) {
		return err
	}
	return splicer.checkCompletion()
}

// BackUpReferee streams one replica's backup file, with every record that was certified before the call. It
// verifies nothing, needs an administrator's certificate, and fails over like StreamKeyFile.
func (c *Client) BackUpReferee(ctx context.Context, output io.Writer) error {
	return c.rewriteLostStream(ctx, output, func(ctx context.Context, output io.Writer) error {
		return copyChunks(ctx, c, output, func(ctx context.Context, service serviceClient,
			pin *keyforgev1.Pin) (*connect.ServerStreamForClient[keyforgev1.BackUpRefereeResponse], error) {
			return service.BackUpReferee(ctx, &keyforgev1.BackUpRefereeRequest{Pin: pin})
		})
	})
}

type chunkResponse[T any] interface {
	*T
	pinnedResponse
	GetChunk() []byte
}

// copyChunks writes the chunks of the stream that open starts to output.
func copyChunks[T any, Chunk chunkResponse[T]](
	ctx context.Context, c *Client, output io.Writer,
	open func(context.Context, serviceClient, *keyforgev1.Pin) (*connect.ServerStreamForClient[T], error),
) error {
	ctx, cancel := context.WithCancel(ctx) // Ends the stream on every path.
	defer cancel()
	var receiveNext func() (Chunk, error)
	message, err := invokePinned(ctx, c, func(service serviceClient, pin *keyforgev1.Pin) (Chunk, error) {
		return refuseOutdatedExport(ctx, c, func(ctx context.Context) (Chunk, error) {
			stream, err := open(ctx, service, pin)
			if err != nil {
				return nil, err
			}
			receiveNext = func() (Chunk, error) {
				if stream.Receive() {
					return stream.Msg(), nil
				}
				return nil, stream.Err()
			}
			return receiveNext()
		})
	})
	if err != nil {
		return err
	}
	for writtenSize := 0; message != nil; {
		if _, err := output.Write(message.GetChunk()); err != nil {
			return err
		}
		writtenSize += len(message.GetChunk())
		if message, err = receiveNext(); err != nil {
			if apilink.IsConnectionError(err) {
				err = fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			return fmt.Errorf("the export is incomplete after %d bytes; repeat it: %w", writtenSize, err)
		}
	}
	return nil
}
