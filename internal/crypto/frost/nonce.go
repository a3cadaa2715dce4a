package frost

import (
	"fmt"
	"io"

	"github.com/fuller-keyforge/keyforge/internal/crypto/group"
)

type (
	nonceRandomness [64]byte
	nonceScalars    struct{ hiding, binding group.Scalar }
	noncePoints     struct{ hiding, binding group.Point }
)

// PublicNonce is a signer's first-round message.
type PublicNonce struct {
	// Points holds the wire encodings of the hiding and binding points, GetNonceSize bytes.
	Points []byte
	// Hints is optional and untrusted. It saves two square roots and never changes a result.
	Hints []byte
}

// GetNonceSize returns the length in bytes of PublicNonce.Points.
func GetNonceSize(g group.Group) int { return 2 * g.GetPointSize() }

// CheckEncoding returns an error exactly if NewSession refuses the nonce.
func (n PublicNonce) CheckEncoding(g group.Group) error {
	_, err := n.decodePoints(g)
	return err
}

func (n PublicNonce) decodePoints(g group.Group) (noncePoints, error) {
	if len(n.Points) != GetNonceSize(g) {
		return noncePoints{}, fmt.Errorf("public nonce is %d bytes, expected %d", len(n.Points), GetNonceSize(g))
	}
	points, err := group.DecodeHintedPoints(g, n.Points, n.Hints)
	if err != nil {
		return noncePoints{}, fmt.Errorf("public nonce: %w", err)
	}
	return noncePoints{points[0], points[1]}, nil
}

// SecretNonce signs at most once, even if it is copied or used concurrently. It has no encoding.
type SecretNonce struct {
	// A channel delivers its one value once, and printing by reflection does not follow it.
	unused chan noncePair
}

type noncePair struct {
	curve  group.ID
	secret nonceScalars
	public noncePoints
}

// GenerateNonce draws a random nonce for the holder of share. Pass it to Session.SignPartial, or call EraseSecret.
// source must be cryptographically secure. Like crypto/rand.Read, GenerateNonce panics if that fails.
func GenerateNonce(source io.Reader, g group.Group, share group.Scalar) (SecretNonce, PublicNonce) {
	var random nonceRandomness
	if _, err := io.ReadFull(source, random[:]); err != nil {
		panic(fmt.Errorf("read the randomness of a nonce: %w", err))
	}
	defer clear(random[:])
	return commitNonce(g, ciphersuites[g.GetID()].deriveNonce(&random, share))
}

func commitNonce(g group.Group, secret nonceScalars) (SecretNonce, PublicNonce) {
	points := group.MultiplyBaseEach(g, []group.Scalar{secret.hiding, secret.binding})
	unused := make(chan noncePair, 1)
	unused <- noncePair{g.GetID(), secret, noncePoints{points[0], points[1]}}
	encoded, hints := group.AppendHintedPoints(nil, points)
	return SecretNonce{unused}, PublicNonce{encoded, hints}
}

// EraseSecret overwrites an unused nonce. It does nothing to a used one.
func (n SecretNonce) EraseSecret() {
	if pair, isUnused := n.takePair(); isUnused {
		pair.secret.eraseScalars()
	}
}

// Format implements fmt.Formatter.
func (SecretNonce) Format(state fmt.State, _ rune) { _, _ = state.Write([]byte("[redacted nonce]")) }

func (n SecretNonce) takePair() (pair noncePair, isUnused bool) {
	select {
	case pair = <-n.unused:
		return pair, true
	default:
		return pair, false
	}
}

func (s nonceScalars) eraseScalars() {
	s.hiding.SetUint64(0)
	s.binding.SetUint64(0)
}
