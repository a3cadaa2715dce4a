package control

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

const maxErrorSize = 4 << 10

// Client calls the daemon that owns one data directory. It implements Service, keeps no connection
// between calls and is safe for concurrent use.
type Client struct {
	dataDirectory string
	httpClient    http.Client
}

// NewClient returns a client for the daemon of dataDirectory.
func NewClient(dataDirectory string) *Client {
	dialSocket := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return callWithSocketAddress(dataDirectory, func(address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", address)
		})
	}
	transport := &http.Transport{DialContext: dialSocket, DisableKeepAlives: true}
	return &Client{dataDirectory: dataDirectory, httpClient: http.Client{Transport: transport}}
}

// GetStatus implements Service.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return fetchValue[Status](ctx, c, http.MethodGet, statusPath)
}

// RotateEpoch implements Service.
func (c *Client) RotateEpoch(ctx context.Context) (*Status, error) {
	return fetchValue[Status](ctx, c, http.MethodPost, epochsPath)
}

// ReplayOutcomes implements Service.
func (c *Client) ReplayOutcomes(ctx context.Context) (*Status, error) {
	return fetchValue[Status](ctx, c, http.MethodPost, replayPath)
}

// ResetCheckpoint implements Service.
func (c *Client) ResetCheckpoint(ctx context.Context) (*Status, error) {
	return fetchValue[Status](ctx, c, http.MethodPost, resetPath)
}

// ExportShare implements Service.
func (c *Client) ExportShare(ctx context.Context, publicKey []byte, grant *protocol.Grant) (*Share, error) {
	path := sharesPath + "/" + hex.EncodeToString(publicKey)
	if grant != nil {
		path += "?grant=" + hex.EncodeToString(wire.Encode(grant))
	}
	return fetchValue[Share](ctx, c, http.MethodGet, path)
}

// ListShares implements Service.
func (c *Client) ListShares(ctx context.Context, visit func(Share) error) error {
	body, err := c.sendRequest(ctx, http.MethodGet, sharesPath)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; {
		var item listItem
		switch err := decoder.Decode(&item); {
		case err != nil:
			return fmt.Errorf("the share listing is truncated: %w", markInterruption(err))
		case item.Error != "":
			return errors.New(item.Error)
		case item.Share == nil:
			return nil
		}
		if err := visit(*item.Share); err != nil {
			return err
		}
	}
}

func fetchValue[T any](ctx context.Context, c *Client, method, path string) (*T, error) {
	body, err := c.sendRequest(ctx, method, path)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	value := new(T)
	if err := json.NewDecoder(body).Decode(value); err != nil {
		return nil, fmt.Errorf("decode the response to %s: %w", path, markInterruption(err))
	}
	return value, nil
}

// markInterruption wraps ErrUnavailable around the error of a connection that the daemon has closed, as in a restart.
func markInterruption(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) {
		return fmt.Errorf("%w: the daemon has closed the connection: %w", ErrUnavailable, err)
	}
	return err
}

// remoteError is an error of the daemon.
type remoteError struct {
	text   string
	status int
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return errorByStatus[e.status] }

func (c *Client) sendRequest(ctx context.Context, method, path string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://operator"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, fmt.Errorf(`%w with data_directory %s: start it with "keyforge operator run"`, ErrNotRunning,
			c.dataDirectory)
	}
	if requestErr, found := errors.AsType[*url.Error](err); found {
		return nil, fmt.Errorf("control socket in %s: %w", c.dataDirectory, markInterruption(requestErr.Err))
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	if err != nil {
		return nil, fmt.Errorf("read the response to %s: %w", path, err)
	}
	return nil, remoteError{text: strings.TrimSpace(string(text)), status: response.StatusCode}
}
