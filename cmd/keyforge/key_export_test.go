//go:build linux

package main

import (
	"io"
	"testing"
	"testing/iotest"
)

// keyFilePrefixSize exceeds one chunk of the stream, and is less than the file of one generation.
const keyFilePrefixSize = 40 << 10

func truncateBody(body io.ReadCloser) io.ReadCloser {
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(body, keyFilePrefixSize), iotest.ErrReader(io.ErrUnexpectedEOF)), body}
}

func TestKeyExportSurvivesTheLossOfItsReplica(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	proxy := s.startLossyProxy()
	s.runScript("keyforge key create vault --profile cluster/client.toml")
	proxy.truncatesKeyFile.Store(true)
	s.runScript(`keyforge key export vault --profile cluster/client.toml --timeout 30s > key.json
		keyforge-verify key key.json --genesis cluster/genesis.json`)
	if proxy.lostEndpoint.Load() == nil {
		t.Error("the proxy has truncated no key file")
	}
}
