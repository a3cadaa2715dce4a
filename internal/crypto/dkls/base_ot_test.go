package dkls

import (
	"slices"
	"testing"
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

// A torsion component of T would appear in exactly the points whose choice is 1.
func TestSetupPointsHaveNoTorsionComponent(t *testing.T) {
	t.Parallel()
	for number := range byte(4) {
		for encoded := range slices.Chunk(buildSetup(Digest{number}, &Seed{}), otPointSize) {
			if _, err := otGroup.DecodePublicPoint(encoded); err != nil {
				t.Fatalf("pair %d: %v", number, err)
			}
		}
	}
}

// The sender knows no logarithm of T, so it can compute at most one key of such a column.
func TestRepeatedAndDegeneratePointsYieldDistinctKeys(t *testing.T) {
	t.Parallel()
	setup := slices.Repeat(deriveOffsetPoint(Digest{}).Append(nil), columnCount)
	receiver, _, err := answerSetup(Digest{}, &Seed{}, setup)
	if err != nil {
		t.Fatal(err)
	}
	distinct := make(map[block]bool)
	for _, key := range slices.Concat(receiver.keys[0][:], receiver.keys[1][:]) {
		distinct[key] = true
	}
	if len(distinct) != 2*columnCount {
		t.Errorf("the receiver has %d distinct keys, expected %d", len(distinct), 2*columnCount)
	}
}
