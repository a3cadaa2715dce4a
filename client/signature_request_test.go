package client

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fuller-keyforge/keyforge/internal/spec/protocol/protocoltest"
)

func newMessageRequest() *SignatureRequest {
	return &SignatureRequest{file: requestFile{Format: requestFormat, VaultID: "vault", Curve: Ed25519, Scheme: Schnorr,
		PublicKey: Hex(stubVaultKey.Public().(ed25519.PublicKey)), Message: Hex{1},
		Expiry: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}}
}

func TestRequestFileHasOneReading(t *testing.T) {
	content := string(newMessageRequest().Encode())
	protocoltest.Require(ParseSignatureRequest([]byte(content)))
	const message = `"message": "01"`
	for _, c := range []struct{ original, replacement, expectedText string }{
		{message, message + `, "message": "02"`, "appears twice"},
		{message, message + `, "Message": "02"`, "unknown field"},
		{message, message + `, "\u006dessage": "02"`, "unknown field"},
		{message, message + `, "meſſage": "02"`, "unknown field"},
		{message, `"MESSAGE": "02"`, "unknown field"},
		{`"vault"`, "\"vault\xff\"", "not UTF-8"},
		{`00:00:00Z`, `00:00:00+24:00`, "not an RFC 3339 time"},
	} {
		_, err := ParseSignatureRequest([]byte(strings.Replace(content, c.original, c.replacement, 1)))
		if !errors.Is(err, ErrInvalidArgument) || !strings.Contains(err.Error(), c.expectedText) {
			t.Errorf("the error for %s is %v, expected %q", c.replacement, err, c.expectedText)
		}
	}
}

func TestApprovalLeavesTheRequestFileReadable(t *testing.T) {
	request := newMessageRequest()
	request.file.Expiry = time.Now().Add(time.Hour)
	for index := range maxFileApprovalCount + 1 {
		approver := protocoltest.NewKey(fmt.Sprint("approver-", index)).GetSigner()
		request.file.Approvers = append(request.file.Approvers, Hex(approver.Public().(ed25519.PublicKey)))
		if err := request.Approve(approver); (err == nil) != (index < maxFileApprovalCount) {
			t.Errorf("the error of approval %d is %v", index+1, err)
		}
	}
	protocoltest.Require(ParseSignatureRequest(request.Encode()))
}
