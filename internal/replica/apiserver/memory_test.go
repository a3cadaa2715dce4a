package apiserver_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/ledgertest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/state"
	"github.com/fuller-keyforge/keyforge/internal/spec/export"
	"github.com/fuller-keyforge/keyforge/internal/spec/export/exporttest"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

// issueGenerations gives the tenant's vault "v" a key with generationCount generations.
// issueGenerations returns the ledger before the last generation.
func (s *service) issueGenerations(tenant string, generationCount int) (earlier *ledger.View) {
	owner := log.Owner{Tenant: tenant, VaultID: "v"}
	f := s.fixture
	var shares []group.Scalar
	for range generationCount {
		earlier = s.cloneLedger()
		open := protocoltest.Require(f.GetView().GetOwnedVault(owner)).PlanOpen(
			protocol.KeyType{Curve: group.Ed25519})
		open.ProveDraw(f.Genesis.ClusterID, f.VRFKey)
		command := state.NewCommand(time.Now(), open)
		command.Owner = &owner
		opened := f.CommitCommand(command).Session
		session := f.LoadSession(protocoltest.Require(f.GetView().GetDescriptor(opened)), shares)
		key := session.IssueUnanimous()
		shares = session.DeriveShares(key)
		f.CommitCommand(ledgertest.NewIssueCommand(session, key, nil))
	}
	return earlier
}

// startUnreadCalls repeats a call over HTTP/2 without reading a response, until the replica refuses it for its memory.
// It returns the total size of the responses.
func (s *virtualService) startUnreadCalls(t *testing.T, tenant, procedure, body string) (totalSize int) {
	t.Helper()
	caller := s.newHTTPClient(tenant, true)
	_, complete := s.postJSON(caller, procedure, body)
	stalled := s.newHTTPClient(tenant, true)
	stalled.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10}
	for ; totalSize < 150<<20; totalSize += len(complete) {
		response, err := stalled.Post("https://"+s.endpoints[0]+procedure, "application/json", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = response.Body.Close() })
		if response.StatusCode == http.StatusOK {
			continue
		}
		var refused struct{ Code, Message string }
		if err := json.NewDecoder(response.Body).Decode(&refused); err != nil || refused.Code != "resource_exhausted" ||
			!strings.Contains(refused.Message, "share of this replica's memory") {
			t.Fatalf("after %d bytes the refusal is %+v with error %v, expected one for memory", totalSize, refused, err)
		}
		return totalSize
	}
	t.Fatalf("%d bytes of responses are unread, expected a refusal", totalSize)
	return totalSize
}

func TestUnreadResponsesOfAllCallersShareOneLimit(t *testing.T) {
	t.Parallel()
	lookups := strings.Join(slices.Repeat([]string{`{"vault_id": "v", "query": {"certificate": true}}`}, 64), ",")
	for procedure, body := range map[string]string{
		keyforgev1.KeyforgeServiceExportKeyProcedure: `{"vault_id": "v"}`,
		keyforgev1.KeyforgeServiceGetKeysProcedure:   `{"lookups": [` + lookups + `], "pin": {"certified": true}}`,
	} {
		t.Run(procedure, func(t *testing.T) {
			runVirtualService(t, func(t *testing.T, s *virtualService) {
				s.issueGenerations("alice", 60)
				s.issueGenerations("bob", 60)
				aliceSize := s.startUnreadCalls(t, "alice", procedure, body)
				bobSize := s.startUnreadCalls(t, "bob", procedure, body)
				if bobSize < 10<<20 || 2*bobSize > aliceSize {
					t.Errorf("bob holds %d bytes after alice took %d, expected from 10 MiB to half of that", bobSize, aliceSize)
				}
				s.addTenant("carol")
				for index, tenant := range []string{"alice", "carol"} {
					measureCreate(t, s.connectClient(t, tenant, s.endpoints[0]), fmt.Sprint(index))
				}
				time.Sleep(3 * time.Minute) // The write timeout drops the unread responses.
				if statusCode, text := s.postJSON(s.newHTTPClient("alice", true), procedure, body); statusCode != http.StatusOK {
					t.Errorf("a later call returned %d %s", statusCode, text)
				}
			})
		})
	}
}

func TestKeyFileIsTheSameInEveryForm(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.issueGenerations("alice", 9)
		streamed := protocoltest.Require(s.connectClient(t, "alice", s.endpoints...).ExportKey(t.Context(), "v"))
		file := protocoltest.Require(exporttest.ReadKey(bytes.NewReader(streamed)))
		var expected bytes.Buffer
		if err := export.WriteJSON(&expected, file); err != nil || len(file.Generations) != 9 {
			t.Fatalf("the file has %d generations and error %v, expected 9", len(file.Generations), err)
		}
		caller, request := s.newHTTPClient("alice", false), `{"vault_id": "v"}`
		_, downloaded := s.postJSON(caller, keyforgev1.KeyforgeServiceStreamKeyFileProcedure, request)
		_, body := s.postJSON(caller, keyforgev1.KeyforgeServiceExportKeyProcedure, request)
		var unary struct{ File string }
		if err := json.Unmarshal([]byte(body), &unary); err != nil {
			t.Fatal(err)
		}
		for name, actual := range map[string]string{"SDK": string(streamed), "download": downloaded, "unary": unary.File} {
			if actual != expected.String() {
				t.Errorf("the %s form differs from the encoding of the whole file", name)
			}
		}
	})
}

func TestKeyFileAboveTheSizeOfAResponseIsExported(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.issueGenerations("alice", 4400)
		file, err := s.connectClient(t, "alice", s.endpoints...).ExportKey(t.Context(), "v")
		if err != nil || len(file) <= 48<<20 || !json.Valid(file) {
			t.Fatalf("the file has %d bytes and error %v, expected valid JSON above 48 MiB", len(file), err)
		}
		statusCode, body := s.postJSON(s.newHTTPClient("alice", true), keyforgev1.KeyforgeServiceExportKeyProcedure,
			`{"vault_id": "v"}`)
		if statusCode != http.StatusBadRequest || !strings.Contains(body, "call StreamKeyFile") {
			t.Errorf("ExportKey returned %d %.200s, expected a refusal that names the stream", statusCode, body)
		}
	})
}
