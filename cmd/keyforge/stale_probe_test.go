//go:build linux

package main

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func isLocalStatusRequest(request *http.Request) bool {
	if request.URL.Path != keyforgev1.KeyforgeServiceGetStatusProcedure {
		return false
	}
	body, _ := io.ReadAll(request.Body) // The caller may have canceled the request.
	request.Body = io.NopCloser(bytes.NewReader(body))
	return bytes.HasSuffix(body, protocoltest.Require(proto.Marshal(&keyforgev1.GetStatusRequest{Local: true})))
}

func TestStaleProbeDoesNotVoidAReplacementOfTheVRFKey(t *testing.T) {
	s := newShell(t)
	defer s.startServers("keyforge dev --dir cluster --operators 31 --coordinators 1")()
	proxy := s.startLossyProxy()
	// This leaves the state after a lost response: the change is committed, and the client has only its pending file.
	s.runScript(`cd cluster
		address=$(grep -m 1 ^listen coordinators/coordinator-1/config.toml | grep -o '127[0-9.:]*')
		grep -v ^endpoints client.toml > unreachable.toml
		echo "endpoints = [\"$address\"]" >> unreachable.toml
		if keyforge admin replace-vrf-key --profile unreachable.toml --timeout 1s 2> output; then exit 1; fi
		cp "$(sed -n "s/.*resubmits the signed change in //p" output)" saved.json
		grep -v ^checkpoint_file client.toml > other.toml
		keyforge admin submit saved.json --profile other.toml | grep "authority change 1"
		cp saved.json "$(sed -n "s/.*resubmits the signed change in //p" output)"`)
	proxy.hidesChanges.Store(true)
	s.runScript(`keyforge admin replace-vrf-key --profile cluster/client.toml | grep "ledger index .*authority change 2"`)
	if proxy.hiddenChangeCount.Load() == 0 {
		t.Fatal("no probe has missed the committed change")
	}
}
