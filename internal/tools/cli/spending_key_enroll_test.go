package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func TestFirstEnrollmentAdoptsNoLeftoverRecoveryKeySilently(t *testing.T) {
	var output bytes.Buffer
	call, path := &clientInvocation{stderr: &output}, filepath.Join(t.TempDir(), "spending.pem")
	unenrolled := &client.SpendingKeyStatus{Tenant: "custody"}
	protocoltest.Require(call.selectDefaultRecoveryKey(path, unenrolled))
	if _, err := call.selectDefaultRecoveryKey(path, unenrolled); err != nil ||
		!strings.Contains(output.String(), "Using the existing recovery key") {
		t.Errorf("a repetition returned %v and printed %q, expected a note", err, &output)
	}
	if err := os.Remove(path + recoveryKeySuffix); err != nil {
		t.Fatal(err)
	}
	if _, err := call.selectDefaultRecoveryKey(path, unenrolled); err == nil ||
		!strings.Contains(err.Error(), "without its private key") {
		t.Errorf("the error is %v, expected a refusal of the public key", err)
	}
	if key, err := call.selectDefaultRecoveryKey(path, &client.SpendingKeyStatus{RecoveryKey: "00"}); key == nil {
		t.Errorf("the error is %v, expected that an enrolled tenant can repeat the command", err)
	}
}
