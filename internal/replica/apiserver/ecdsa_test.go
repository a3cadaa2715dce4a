package apiserver_test

import (
	"bytes"
	"strings"
	"testing"

	keyforgev1 "github.com/fuller-keyforge/keyforge/api/keyforge/v1"
	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

func TestMalformedECDSARequestIsRefusedBeforeItsRecord(t *testing.T) {
	service, g := startService(t).openService(t, "alice"), group.Secp256k1Group
	one := g.NewScalar().SetUint64(1)
	newTweaks := func(values ...[]byte) (tweaks []*keyforgev1.Tweak) {
		for _, value := range values {
			tweaks = append(tweaks, &keyforgev1.Tweak{Value: value})
		}
		return tweaks
	}
	for expected, change := range map[string]func(*keyforgev1.SignRequest){
		"has 31 bytes, expected 32":   func(r *keyforgev1.SignRequest) { r.Digest = r.Digest[1:] },
		"message and digest are both": func(r *keyforgev1.SignRequest) { r.Message = r.Digest },
		"takes only hidden_tweaks":    func(r *keyforgev1.SignRequest) { r.Authorization.Tweaks = newTweaks(r.Digest) },
		"at most one tweak":           func(r *keyforgev1.SignRequest) { r.HiddenTweaks = newTweaks(r.Digest, r.Digest) },
		"must not be x-only": func(r *keyforgev1.SignRequest) {
			r.HiddenTweaks = []*keyforgev1.Tweak{{Value: r.Digest, XOnly: true}}
		},
		"the tweak:": func(r *keyforgev1.SignRequest) { r.HiddenTweaks = newTweaks(bytes.Repeat([]byte{0xff}, 32)) },
		"is the identity": func(r *keyforgev1.SignRequest) {
			r.HiddenTweaks = newTweaks(g.NewScalar().Negate(one).Append(nil))
		},
	} {
		request := &keyforgev1.SignRequest{Digest: one.Append(nil), Salt: make([]byte, 32),
			Authorization: &keyforgev1.Authorization{PublicKey: g.NewPoint().MultiplyBase(one).AppendPublic(nil)}}
		change(request)
		if _, err := service.Sign(t.Context(), request); getReason(err) != keyforgev1.Reason_REASON_INVALID_ARGUMENT ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected an invalid argument with %q", err, expected)
		}
	}
	for _, request := range []*keyforgev1.CreateKeyRequest{
		{VaultId: "v", Scheme: "ECDSA"}, {VaultId: "v", Scheme: "ecdsa", Curve: "ed25519"},
	} {
		if _, err := service.CreateKey(t.Context(), request); getReason(err) != keyforgev1.Reason_REASON_INVALID_ARGUMENT {
			t.Errorf("the error for %v is %v, expected an invalid argument", request, err)
		}
	}
}

func TestUnusableSchnorrTweakIsRefusedBeforeItsRecord(t *testing.T) {
	service := startService(t).openService(t, "alice")
	for _, c := range []struct {
		group        group.Group
		value        []byte
		expectedText string
	}{
		{group.Ed25519Group, make([]byte, 32), "tweaks need a secp256k1 key"},
		{group.Secp256k1Group, bytes.Repeat([]byte{0xff}, 32), "tweak 0"},
		{group.Secp256k1Group, group.Secp256k1Group.NewScalar().Negate(
			group.Secp256k1Group.NewScalar().SetUint64(1)).Append(nil), "to the identity"},
	} {
		for _, isHidden := range []bool{false, true} {
			request := newSignRequest(c.group.NewPoint().MultiplyBase(c.group.NewScalar().SetUint64(1)).AppendPublic(nil))
			if tweaks := []*keyforgev1.Tweak{{Value: c.value}}; isHidden {
				request.HiddenTweaks = tweaks
			} else {
				request.Authorization.Tweaks = tweaks
			}
			// The backend, which would record the request, refuses it for another reason.
			if _, err := service.Sign(t.Context(), request); getReason(err) != keyforgev1.Reason_REASON_INVALID_ARGUMENT ||
				!strings.Contains(err.Error(), c.expectedText) {
				t.Errorf("the error is %v, expected an invalid argument with %q", err, c.expectedText)
			}
		}
	}
}

func newSignRequest(publicKey []byte) *keyforgev1.SignRequest {
	signed := &keyforgev1.SpendingSignature{Key: make([]byte, 32), Value: make([]byte, 64)}
	return &keyforgev1.SignRequest{Salt: make([]byte, 32),
		Authorization: &keyforgev1.Authorization{PublicKey: publicKey, RequestId: make([]byte, 16), Signature: signed}}
}

func TestSignIsRefusedOnALedgerThatLacksItsPin(t *testing.T) {
	request := newSignRequest(make([]byte, 32))
	request.Pin = &keyforgev1.Pin{Size: 1, Root: make([]byte, 32)}
	_, err := startService(t).openService(t, "alice").Sign(t.Context(), request)
	if getReason(err) != keyforgev1.Reason_REASON_LEDGER_BEHIND {
		t.Errorf("the error is %v, expected REASON_LEDGER_BEHIND", err)
	}
}
