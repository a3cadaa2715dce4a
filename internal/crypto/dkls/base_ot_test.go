package dkls

import (
	"slices"
	"testing"

	ristretto "github.com/oasisprotocol/curve25519-voi/curve"
)

func TestSenderHasExactlyTheKeysOfItsChoices(t *testing.T) {
	t.Parallel()
	pairID, senderSeed, receiverSeed := Digest{1}, Seed{2}, Seed{3}
	setup := buildSetup(pairID, &senderSeed)
	receiver, reply, answerErr := answerSetup(pairID, &receiverSeed, setup)
	sender, finishErr := finishSetup(pairID, &senderSeed, setup, reply)
	if answerErr != nil || finishErr != nil {
		t.Fatal(answerErr, finishErr)
	}
	for column, key := range sender.keys {
		if choice := sender.choices.getBit(column); key != receiver.keys[choice][column] ||
			key == receiver.keys[1-choice][column] {
			t.Errorf("column %d: the sender's key is not that of choice %d alone", column, choice)
		}
	}
}

// A key needs the logarithm of P[n,z] + O(n, z), where the offset O depends on the other point of the column.
func TestSenderWithKnownLogarithmsOfBothPointsHasNoKey(t *testing.T) {
	t.Parallel()
	setup := slices.Repeat(ristretto.RISTRETTO_BASEPOINT_COMPRESSED[:], 2*columnCount)
	receiver, reply, answerErr := answerSetup(Digest{}, &Seed{}, setup)
	shared, decodeErr := decodeRistrettoPoint(reply)
	if answerErr != nil || decodeErr != nil {
		t.Fatal(answerErr, decodeErr)
	}
	for choice, keys := range receiver.keys {
		for column, key := range keys {
			if key == computeOTKey(receiver.id, column, byte(choice), shared) {
				t.Fatalf("the sender has computed key %d of column %d", choice, column)
			}
		}
	}
}

// A sender can repeat a point, and copy the Setup part of another pair. Neither may relate two keys.
func TestRepeatedPointsAndCopiedSetupsYieldDistinctKeys(t *testing.T) {
	t.Parallel()
	honest := buildSetup(Digest{}, &Seed{})
	var keys []block
	for _, setup := range [][]byte{honest, slices.Repeat(honest[:ristrettoPointSize], 2*columnCount),
		slices.Repeat(honest[:2*ristrettoPointSize], columnCount)} {
		for _, pairID := range []Digest{{}, {1}} {
			receiver, _, err := answerSetup(pairID, &Seed{}, setup)
			if err != nil {
				t.Fatal(err)
			}
			keys = slices.Concat(keys, receiver.keys[0][:], receiver.keys[1][:])
		}
	}
	isSeen := make(map[block]bool)
	for index, key := range keys {
		if isSeen[key] {
			t.Fatalf("key %d repeats an earlier one", index)
		}
		isSeen[key] = true
	}
}

func TestBaseOTsRefuseTheIdentityAndNonCanonicalPoints(t *testing.T) {
	t.Parallel()
	setup := buildSetup(Digest{}, &Seed{})
	highBit := slices.Clone(setup[:ristrettoPointSize])
	highBit[ristrettoPointSize-1] |= 0x80
	for name, point := range map[string][]byte{
		"the identity":             make([]byte, ristrettoPointSize),
		"a negative coordinate":    append([]byte{1}, make([]byte, ristrettoPointSize-1)...),
		"the field's modulus":      slices.Concat([]byte{0xed}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}),
		"a point with bit 255 set": highBit,
	} {
		if _, _, err := answerSetup(Digest{}, &Seed{}, slices.Concat(setup[ristrettoPointSize:], point)); err == nil {
			t.Errorf("accepted %s in a Setup part", name)
		}
		if _, err := finishSetup(Digest{}, &Seed{}, setup, point); err == nil {
			t.Errorf("accepted %s as a reply", name)
		}
	}
}
