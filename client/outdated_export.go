package client

import (
	"context"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
)

// sizeComparisonTimeout is below the timeout of an archive page.
const sizeComparisonTimeout = time.Second

// refuseOutdatedExport returns the result of call, unless its replica has no read lease and another endpoint has
// certified more entries. Without a lease, a replica is either in an outage of the witnesses or a lost machine. The
// ledger of a recovery without loss is longer than any that a lost machine can certify. That of a last
// resort can be shorter, so only ledgers that contain the replica's latest last resort count.
func refuseOutdatedExport[Response any](
	ctx context.Context, c *Client, call func(context.Context) (Response, error),
) (zero Response, _ error) {
	callContext, info := connect.NewClientContext(ctx)
	response, err := call(callContext)
	if err != nil {
		return zero, err
	}
	header := info.ResponseHeader().Get(apilink.UnleasedSizeHeader)
	if header == "" {
		return response, nil
	}
	size, err := strconv.ParseUint(header, 10, 64)
	if err != nil {
		return zero, newVerificationError("the certified size of a replica without a read lease: %w", err)
	}
	loss, err := parseLossPrefix(info.ResponseHeader().Get(apilink.UnleasedLossHeader))
	if err != nil {
		return zero, newVerificationError("the last resort of a replica without a read lease: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, sizeComparisonTimeout)
	defer cancel()
	for other := range callEndpoints(ctx, c, func(ctx context.Context, service serviceClient) (*uint64, error) {
		checkpoint, err := c.pin.fetchCheckpoint(ctx, service, loss, true)
		if err != nil {
			return nil, err
		}
		return new(checkpoint.GetSize()), nil
	}) {
		if other.err == nil && *other.result > size {
			return zero, newVerificationError("a replica without a read lease has %d certified entries, and another "+
				"endpoint has %d; if it is a lost machine, stop it", size, *other.result)
		}
	}
	return response, nil
}

// parseLossPrefix returns the empty prefix if header, the value of apilink.UnleasedLossHeader, is empty.
func parseLossPrefix(header string) (prefix ledgerPrefix, err error) {
	if header == "" {
		return prefix, nil
	}
	size, root, _ := strings.Cut(header, " ")
	if prefix.Size, err = strconv.ParseUint(size, 10, 64); err != nil {
		return prefix, err
	}
	err = prefix.Root.UnmarshalText([]byte(root))
	return prefix, err
}
