package apiserver_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/network/apilink"
	"github.com/fuller-keyforge/keyforge/internal/network/nettest"
	"github.com/fuller-keyforge/keyforge/internal/replica/ledger/log"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

func TestBackupSurvivesPausesAndBrokenConnections(t *testing.T) {
	for _, isBalanced := range []bool{false, true} {
		runVirtualService(t, func(t *testing.T, s *virtualService) {
			endpoints := s.endpoints
			if isBalanced {
				endpoints = []string{balancerAddress}
			}
			conditions := nettest.Conditions{Delay: 10 * time.Millisecond, BytesPerSecond: 2_500_000}
			s.setConditions(conditions)
			time.AfterFunc(100*time.Millisecond, func() {
				conditions.PauseEnd = time.Now().Add(2500 * time.Millisecond)
				s.setConditions(conditions)
			})
			time.AfterFunc(2700*time.Millisecond, s.replicas[0].ResetConnections)
			time.AfterFunc(3500*time.Millisecond, s.replicas[0].DropConnections)
			var actual, expected bytes.Buffer
			administrator := s.connectClient(t, s.getAdministratorName(), endpoints...)
			if err := administrator.BackUpReferee(t.Context(), &actual); err != nil {
				t.Fatal(err)
			}
			err := writeSeededBackup(&expected, [32]byte(actual.Bytes()))
			if err != nil || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
				t.Errorf("the %d received bytes are not one snapshot of %d bytes (error %v)", actual.Len(), backupSize, err)
			}
		})
	}
}

func TestResumptionIsRepeatedWhileTheCallerIsOverloaded(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.setConditions(nettest.Conditions{BytesPerSecond: 2_500_000})
		output, input := io.Pipe()
		administrator := s.connectClient(t, s.getAdministratorName(), s.endpoints[0])
		go func() { input.CloseWithError(administrator.BackUpReferee(t.Context(), input)) }()
		time.Sleep(time.Second)
		s.replicas[0].ResetConnections() // The client resumes only once output is read.
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for range 16 { // Requests with unfinished bodies use up the quota of bulk requests.
			body, bodyWriter := io.Pipe()
			context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
			caller := s.newHTTPClient(s.getAdministratorName(), true)
			defer caller.CloseIdleConnections()
			request := protocoltest.Require(http.NewRequestWithContext(ctx, http.MethodPost,
				"https://"+s.endpoints[0]+keyforgev1.KeyforgeServiceBackUpRefereeProcedure, body))
			request.Header.Set("Content-Type", "application/json")
			go func() {
				if response, err := caller.Do(request); err == nil {
					_ = response.Body.Close()
				}
			}()
		}
		time.Sleep(time.Second)
		if size, err := io.Copy(io.Discard, output); err != nil || size < backupSize || ctx.Err() == nil {
			t.Errorf("received %d bytes and error %v, expected the whole backup after the other requests end (%v)", size,
				err, ctx.Err())
		}
	})
}

func TestBackupFailsIfItsReplicaIsLost(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		s.setConditions(nettest.Conditions{BytesPerSecond: 2_500_000})
		time.AfterFunc(time.Second, func() { _ = s.replicas[0].Close() })
		err := s.connectClient(t, s.getAdministratorName(), balancerAddress).BackUpReferee(t.Context(), io.Discard)
		requireError(t, err, client.ErrUnavailable, "incomplete")
	})
}

// requestExport reads a resumable ledger export from offset. An empty id starts one.
func (s *virtualService) requestExport(
	t *testing.T, name, id, offset string, expectedStatus int,
) (responseID string, body []byte) {
	t.Helper()
	request := protocoltest.Require(http.NewRequestWithContext(t.Context(), http.MethodPost,
		"https://"+s.endpoints[0]+keyforgev1.KeyforgeServiceExportLedgerProcedure, bytes.NewReader(make([]byte, 5))))
	request.Header = http.Header{"Content-Type": {"application/connect+proto"}, apilink.StreamIDHeader: {id},
		apilink.StreamOffsetHeader: {offset}}
	caller := s.newHTTPClient(name, true)
	defer caller.CloseIdleConnections()
	response, err := caller.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != expectedStatus {
		t.Fatalf("%s got status %d at offset %s, expected %d", name, response.StatusCode, offset, expectedStatus)
	}
	return response.Header.Get(apilink.StreamIDHeader), protocoltest.Require(io.ReadAll(response.Body))
}

func TestOnlyItsCallerResumesAStreamWithinItsRetention(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		id, complete := s.requestExport(t, "alice", "", "0", http.StatusOK)
		if _, rest := s.requestExport(t, "alice", id, "100", http.StatusOK); !bytes.Equal(rest, complete[100:]) {
			t.Error("the resumed export differs from the first response")
		}
		s.requestExport(t, "bob", id, "100", http.StatusGone)
		s.requestExport(t, "alice", id, "999999999", http.StatusGone)
		s.requestExport(t, "alice", id, "-1", http.StatusBadRequest)
		var newestID string
		for range 16 {
			newestID, _ = s.requestExport(t, "alice", "", "0", http.StatusOK)
		}
		s.requestExport(t, "alice", id, "100", http.StatusGone)
		s.requestExport(t, "alice", newestID, "100", http.StatusOK)
		time.Sleep(apilink.StreamRetention + time.Second)
		s.requestExport(t, "alice", newestID, "100", http.StatusGone)
	})
}

// postJSON returns status 0 if the connection fails.
func (s *virtualService) postJSON(caller *http.Client, procedure, body string) (statusCode int, responseBody string) {
	response, err := caller.Post("https://"+s.endpoints[0]+procedure, "application/json", strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(protocoltest.Require(io.ReadAll(response.Body)))
}

func TestPlainJSONRequestDownloadsTheFile(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		var exported strings.Builder
		if err := s.connectClient(t, "alice", s.endpoints...).ExportLedger(t.Context(), &exported); err != nil {
			t.Fatal(err)
		}
		for _, test := range []struct {
			procedure, request, expectedText string
			expectedStatus                   int
		}{
			{keyforgev1.KeyforgeServiceExportLedgerProcedure, "{}", exported.String(), http.StatusOK},
			{keyforgev1.KeyforgeServiceExportLedgerProcedure, `{"x": 1}`, "invalid_argument", http.StatusBadRequest},
			{keyforgev1.KeyforgeServiceBackUpRefereeProcedure, "{}", "permission_denied", http.StatusForbidden},
		} {
			for _, useHTTP2 := range []bool{false, true} {
				statusCode, body := s.postJSON(s.newHTTPClient("alice", useHTTP2), test.procedure, test.request)
				if statusCode != test.expectedStatus || !strings.Contains(body, test.expectedText) ||
					statusCode == http.StatusOK && body != test.expectedText {
					t.Errorf("%s returned %d %.200q, expected %d %.200q", test.procedure, statusCode, body, test.expectedStatus,
						test.expectedText)
				}
			}
		}
	})
}

func TestCallMayWaitLongerThanTheWriteTimeout(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		administrator := s.connectClient(t, s.getAdministratorName(), s.endpoints...)
		nonce := protocoltest.Require(administrator.GetReplicaStatus(ctx, 0)).GetRecoveryNonce()
		signed := s.fixture.SignAction(&record.RecoverLedger{RestartTerm: 1, Size: 1, Nonces: []uint64{nonce}})
		request, start := &keyforgev1.RecoverReplicaRequest{Authorization: wire.Encode(signed)}, time.Now()
		if err := administrator.ValidateRecovery(ctx, 0, request); err != nil || time.Since(start) < 4*time.Minute {
			t.Errorf("the call ended after %v with error %v, expected success after 4m0s", time.Since(start), err)
		}
	})
}

// TCP carries about 50 KB/s at a round trip of 150 ms with 5% loss. This fixture's keys are smaller too.
func TestListingMakesSteadyProgressOnAThinLink(t *testing.T) {
	runVirtualService(t, func(t *testing.T, s *virtualService) {
		const keyCount = 150
		for number := range keyCount {
			s.issueKey(log.Owner{Tenant: "alice", VaultID: fmt.Sprint(number)}, fmt.Sprint(number), group.Ed25519)
		}
		s.setConditions(nettest.Conditions{Delay: 75 * time.Millisecond, BytesPerSecond: 10_000})
		listedCount, progressTime := 0, time.Now()
		for _, err := range s.connectClient(t, "alice", s.endpoints...).ListKeys(t.Context(), "") {
			if delay := time.Since(progressTime); err != nil || delay > 5*time.Second {
				t.Fatalf("key %d took %s with error %v, expected at most 5s", listedCount, delay, err)
			}
			listedCount, progressTime = listedCount+1, time.Now()
		}
		if listedCount != keyCount {
			t.Errorf("listed %d keys, expected %d", listedCount, keyCount)
		}
	})
}
