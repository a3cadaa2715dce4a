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
