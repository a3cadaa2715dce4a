package frost

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// buildLinearCommitments returns the commitments of the line through publicKey and the share with index 1.
func buildLinearCommitments(g group.Group, publicKey string, firstShare group.Scalar) vss.Commitments {
	constant := requireValue(g.DecodePublicPoint(decodeHex(publicKey)))
	return vss.Commitments{constant, g.NewPoint().Subtract(g.NewPoint().MultiplyBase(firstShare), constant)}
}

// The values are from RFC 9591, appendix E.1 (Connolly, Komlo, Goldberg and Wood).
func TestRFC9591Signature(t *testing.T) {
	g := group.Ed25519Group
	shares := []group.Scalar{
		decodeScalar(g, "929dcc590407aae7d388761cddb0c0db6f5627aea8e217f4a033f2ec83d93509"),
		decodeScalar(g, "d3cb090a075eb154e82fdb4b3cb507f110040905468bb9c46da8bdea643a9a02"),
	}
	signers, nonces := []Signer{{Index: 1}, {Index: 3}}, make([]SecretNonce, 2)
	for i, random := range []string{
		"0fd2e39e111cdc266f6c0f4d0fd45c947761f1f5d3cb583dfcb9bbaf8d4c9fec" +
			"69cd85f631d5f7f2721ed5e40519b1366f340a87c2f6856363dbdcda348a7501",
		"86d64a260059e495d0fb4fcc17ea3da7452391baa494d4b00321098ed2a0062f" +
			"13e6b25afb2eba51716a9a7d44130c0dbae0004a9ef8d7b5550c8a0e07c61775",
	} {
		nonces[i], signers[i].Nonce = commitNonce(g,
			rfc9591{}.deriveNonce((*nonceRandomness)(decodeHex(random)), shares[i]))
	}
	const publicKey = "15d21ccd7ee42959562fc8aa63224c8851fb3ec85a3faf66040d380fb9738673"
	key := requireValue(NewKey(g, buildLinearCommitments(g, publicKey, shares[0])))
	session := requireValue(NewSession(key, signers, []byte("test")))
	signature := requireValue(session.AggregatePartials([][]byte{
		requireValue(session.SignPartial(1, shares[0], nonces[0])),
		requireValue(session.SignPartial(3, shares[1], nonces[1])),
	}))
	const expected = "36282629c383bb820a88b71cae937d41f2f2adfcc3d02e55507e2fb9e2dd3cbe" +
		"bd9d2b0844e49ae0f3fa935161e1419aab7b47d21a37ebeae1f17d4987b3160b"
	if !bytes.Equal(signature, decodeHex(expected)) {
		t.Errorf("signature is %x, expected %s", signature, expected)
	}
}

// The values are from tweak case 4 of BIP 445, version 0.14.1 (CC0).
func TestBIP445TweakedPartial(t *testing.T) {
	g := group.Secp256k1Group
	share := decodeScalar(g, "53442fa9bd72eea0a42df6f2d2d76a2c0d3a3dfa2be2f820f41ade976b8259fb")
	var tweaks []Tweak
	for i, value := range []string{
		"e8f791ff9225a2af0102afff4a9a723d9612a682a25ebe79802b263cdfcd83bb",
		"ae2ea797cc0fe72ac5b97b97f3c6957d7e4199a167a58eb08bcaffda70ac0455",
		"f52ecbc565b3d8bea2dfd5b75a4f457e54369809322e4120831626f290fa87e0",
		"1969ad73cc177fa0b4fced6df1f7bf9907e665fde9ba196a74fed0a3cf5aef9d",
	} {
		tweaks = append(tweaks, Tweak{[32]byte(decodeHex(value)), i%2 == 0})
	}
	const publicKey = "02d772a09f5f675783d275ed9f6aaedb2eccbc74171b37ac23ae3bbd9d7ae2cdaa"
	key := requireValue(NewKey(g, buildLinearCommitments(g, publicKey, share), tweaks...))
	secret, public := commitNonce(g, nonceScalars{
		decodeScalar(g, "874a212d2df14b0e55d5e9b86b0b6530a83ba59785303e333ab9f6193289d4a3"),
		decodeScalar(g, "b5de529495ec16f25c1452c2732363c38623725eae7bbca47bd1ab43b3e21792"),
	})
	other := PublicNonce{Points: decodeHex("02fb84325e2e570263dd8c1772fd17e810c0e938eebfd0fa4af39fb58507a5d480" +
		"03fad5ddf645f8197f9336480f34d928c2f69b1c44d88a8b1c57e93206cbddf23d")}
	message := decodeHex("f95466d086770e689964664219266fe5ed215c92ae20bab5c9d79addddf3c0cf")
	session := requireValue(NewSession(key, []Signer{{1, public}, {2, other}}, message))
	const expected = "77e681415af27294a597da9ff580546b0c46b5d1587e0c3bbfbf01de51ae883e"
	if partial := requireValue(session.SignPartial(1, share, secret)); !bytes.Equal(partial, decodeHex(expected)) {
		t.Errorf("partial signature is %x, expected %s", partial, expected)
	}
}

// The reference implementation of BIP 445 computed the value, for the share 1 and 32 zero bytes of randomness.
func TestBIP445Nonce(t *testing.T) {
	nonce := bip445{}.deriveNonce(new(nonceRandomness), group.Secp256k1Group.NewScalar().SetUint64(1))
	const expected = "08fab6cb41024f5e7087c72de67a8aa0c696a2584603d666781f08e1285a6797"
	if binding := nonce.binding.Append(nil); !bytes.Equal(binding, decodeHex(expected)) {
		t.Errorf("binding nonce is %x, expected %s", binding, expected)
	}
}

// The values are from vectors 0, 6 and 9 of BIP 340 (Wuille, Nick and Ruffing).
func TestBIP340Verification(t *testing.T) {
	const publicKey = "dff1d77f2a671c5f36183726db2341be58feae1da2deced843240f7b502ba659"
	const message = "243f6a8885a308d313198a2e03707344a4093822299f31d0082efa98ec4e6c89"
	zero := strings.Repeat("00", 32)
	for _, c := range []struct{ name, publicKey, message, nonce, response string }{
		{"valid", "f9308a019258c31049344f85f89d5229b531c845836f99b08601f113bce036f9", zero,
			"e907831f80848d1069a5371b402410364bdf1c5f8307b0084c55f1ce2dca8215",
			"25f66a4a85ea8b71e482a74f382d2ce5ebeee8fdb2172f477df4900d310536c0"},
		{"odd nonce", publicKey, message,
			"fff97bd5755eeea420453a14355235d382f6472f8568a18b2f057a1460297556",
			"3cc27944640ac607cd107ae10923d9ef7a73c643e166be5ebeafa34b1ac553e2"},
		{"identity", publicKey, message, zero, "123dda8328af9c23a94c1feecfd123ba4fb73476f0d594dcb65c6425bd186051"},
	} {
		signature := decodeHex(c.nonce + c.response)
		isValid := VerifySignature(group.Secp256k1Group, decodeHex(c.publicKey), decodeHex(c.message), signature)
		if isValid != (c.name == "valid") {
			t.Errorf("%s: VerifySignature = %t", c.name, isValid)
		}
	}
}
