package protocol

import (
	"crypto/sha512"
	"fmt"
	"slices"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/crypto/vss"
)

// EpochSecret is the random seed of all of an operator's keys for one epoch, other than its signing key.
type EpochSecret = Secret

// Keyring holds an operator's private keys for one epoch. It is safe for concurrent use.
type Keyring struct {
	clusterID  ClusterID
	signingKey *signature.PrivateKey
	secret     EpochSecret
	dealingKey Secret
	scalars    [purposeCount]group.Scalar
	public     EpochKeys
	pairKeys   pairKeyCache
}

// NewKeyring derives the keys of an epoch. The result is a deterministic function of the arguments.
func NewKeyring(clusterID ClusterID, signingKey *signature.PrivateKey, epoch uint32, secret EpochSecret) *Keyring {
	k := &Keyring{clusterID: clusterID, signingKey: signingKey, secret: secret, public: EpochKeys{Epoch: epoch}}
	k.dealingKey = k.DeriveKey("dealing")
	scalarSeed := k.DeriveKey("scalars")
	for purpose, g := range groupByPurpose {
		k.scalars[purpose] = deriveScalar(g.NewScalar(), "epoch-key", &scalarSeed, &Digest{}, byte(purpose), 0)
		k.public.Keys[purpose] = g.NewPoint().MultiplyBase(k.scalars[purpose]).Append(nil)
		label := k.public.computeProofLabel(clusterID, signingKey.GetPublicKey(), keyPurpose(purpose))
		k.public.Proofs[purpose] = vss.ProvePossession(g, label, k.scalars[purpose], k.public.Keys[purpose])
	}
	k.public.Signature = signingKey.Sign(k.public.computeDigest(clusterID, signingKey.GetPublicKey()))
	return k
}

// Format implements fmt.Formatter, so that the keys are never printed.
func (k *Keyring) Format(state fmt.State, _ rune) {
	_, _ = fmt.Fprintf(state, "keyring of epoch %d", k.public.Epoch)
}

// GetEpochKeys returns the public keys to register.
func (k *Keyring) GetEpochKeys() EpochKeys { return k.public }

// DeriveKey returns an independent secret key for purpose, which is lost when the epoch secret is erased.
func (k *Keyring) DeriveKey(purpose string) Secret {
	return Secret(ComputeDigest("derived-key", k.secret[:], k.clusterID[:], encodeInteger(k.public.Epoch),
		[]byte(purpose)))
}

// deriveScalar hashes fixed-size inputs to a uniform scalar, which it stores in dst. The input fits one SHA-512 block.
func deriveScalar(dst group.Scalar, tag string, key *Secret, context *Digest, first, second byte) group.Scalar {
	const prefix = "keyforge/v1/"
	input := append(make([]byte, 0, 128), byte(len(prefix)+len(tag)))
	input = append(append(input, prefix...), tag...)
	input = append(append(append(input, key[:]...), context[:]...), first, second)
	wide := sha512.Sum512(input)
	return group.SetReduced(dst, &wide)
}

// derivePad returns the scalar that encrypts dealer's share for member.
func (s *Session) derivePad(pairKey *Secret, dealer, member Index) group.Scalar {
	return s.storePad(s.Group.NewScalar(), pairKey, dealer, member)
}

// storePad is derivePad that stores the pad in dst.
func (s *Session) storePad(dst group.Scalar, pairKey *Secret, dealer, member Index) group.Scalar {
	return deriveScalar(dst, "pad", pairKey, &s.Context, byte(dealer), byte(member))
}

// participant is an operator at one index of a session.
type participant struct {
	Session *Session
	Index   Index
	keyring *Keyring
}

// newParticipant requires that committee names exactly the keys of this keyring, with the encryption key of one of
// encryptionCurves.
func (k *Keyring) newParticipant(
	session *Session, committee []Member, encryptionCurves ...group.ID,
) (participant, error) {
	index := FindIndex(committee, k.signingKey.GetPublicKey())
	isNamed := func(curve group.ID) bool { return k.public.isNamedBy(&committee[index-1], curve) }
	if index == 0 || session.ClusterID != k.clusterID || !slices.ContainsFunc(encryptionCurves, isNamed) {
		return participant{}, fmt.Errorf("session %s does not name this operator's keys of epoch %d", session.SessionID,
			k.public.Epoch)
	}
	return participant{Session: session, Index: index, keyring: k}, nil
}

// derivePads returns the pads that the participant shares with each operator of peers, by member index - 1.
func (p *participant) derivePads(peers []Member, isDealer bool) ([]group.Scalar, error) {
	pads := group.NewScalars(p.Session.Group, len(peers))
	for index := range peers {
		pairKey, err := p.keyring.pairKeys.getPairKey(p.keyring.scalars[purposeExchange], &peers[index])
		if err != nil {
			return nil, err
		}
		dealer, member := Index(index+1), p.Index
		if isDealer {
			dealer, member = member, dealer
		}
		p.Session.storePad(pads[index], &pairKey, dealer, member)
	}
	return pads, nil
}
