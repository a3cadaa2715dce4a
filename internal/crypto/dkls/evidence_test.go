package dkls

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fuller-keyforge/keyforge/internal/spec/wire"
)

// cheatCase is one way for the signer with index 1 to cheat in the fresh pass.
type cheatCase struct {
	name  string
	round Round
	// position is that of the altered byte in the part, or in the partial signature.
	position int
}

var cheatCases = []cheatCase{
	{"salt", RoundExtend, saltOffset},
	{"correction", RoundExtend, correctionsOffset + 5},
	{"hashed choices", RoundExtend, hashedChoicesOffset},
	{"hashed rows", RoundExtend, hashedRowsOffset},
	{"Q", RoundMultiply, productRowSize + 9},
	{"eta", RoundMultiply, etaOffset + 9},
	{"mu", RoundMultiply, muOffset},
	{"gamma of the nonce", RoundMultiply, gammaOffset + 9},
	{"gamma of the share", RoundMultiply, gammaOffset + scalarSize + 9},
	{"C", RoundMultiply, commitmentsOffset},
	{"C'", RoundMultiply, commitmentsOffset + pointSize},
	{"u", RoundSign, 9},
	{"w", RoundSign, scalarSize + 9},
	{"challenge", RoundSign, proofOffset + 9},
	{"response", RoundSign, proofOffset + scalarSize + 9},
}

// buildEvidence returns the evidence of the cheat, and the same with the signer's honest message.
func (c cheatCase) buildEvidence(tb testing.TB) (r *attemptRun, evidence, framing *Evidence) {
	r = newCommittee(tb, 3, 2, 1).startAttempt(PassFresh).advanceToRound(c.round)
	honest := r.requestAnswer(0)
	if c.round != RoundSign {
		evidence = r.forwardFlippedBit(c.position).requestAnswer(1).Evidence[0]
	} else {
		altered := *honest.Envelope
		altered.Broadcast = flipBit(altered.Broadcast, c.position)
		r.forwardAnswers([]*Answer{{Envelope: r.signEnvelope(altered)}, r.requestAnswer(1)})
		if _, err := r.CombinePartials(r.verified); (err == nil) != (c.position >= proofOffset) {
			tb.Errorf("the error of the combination is %v", err)
		}
		if _, err := r.JudgePartial(r.verified[1]); err != nil {
			tb.Errorf("the honest partial signature is faulty: %v", err)
		}
		evidence, _ = r.JudgePartial(r.verified[0])
	}
	if evidence == nil {
		tb.Fatal("the cheat yields no evidence")
	}
	framing = new(*evidence)
	if framing.Envelope = *honest.Envelope; c.round != RoundSign {
		framing.Part = honest.Parts[1]
	}
	return r, evidence, framing
}

func requireRefusal(t *testing.T, evidence *Evidence, expectedText string) {
	t.Helper()
	if err := evidence.Verify(); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the error is %v, expected %q", err, expectedText)
	}
}

func TestEachCheatConvictsItsAuthorAndTheHonestMessageNobody(t *testing.T) {
	t.Parallel()
	for _, c := range cheatCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, evidence, framing := c.buildEvidence(t)
			var decoded Evidence
			r.requireNoError(wire.Decode(wire.Encode(evidence), &decoded))
			r.requireNoError(decoded.Verify())
			if decoded.GetAccusedKey() != r.Committee[0] {
				t.Errorf("the evidence accuses %s, expected %s", decoded.GetAccusedKey(), r.Committee[0])
			}
			requireRefusal(t, framing, "is valid")
			if status := r.getPeerStatus(2, 1); c.round != RoundSign && status != (PeerStatus{HasFailedCheck: true}) {
				t.Errorf("the status is %+v after the seed was opened, expected no setup", status)
			}
		})
	}
}

// A sender that uses another share or nonce passes the check of μ.
func TestConsistentProductOfAnotherInputConvicts(t *testing.T) {
	t.Parallel()
	for input := range inputCount {
		r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh).advanceToRound(RoundMultiply)
		r.members[0].secrets.inputs[input].l0 ^= 1
		r.forwardAnswers(r.collectAnswers())
		if evidence := r.requestAnswer(1).Evidence; len(evidence) != 1 || evidence[0].GetAccusedKey() != r.Committee[0] {
			t.Errorf("another input %d does not convict", input)
		}
	}
}

func TestMemberHasEvidenceAgainstEachPeerThatCheatsInOneStep(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 3, 3, 1).startAttempt(PassFresh).advanceToRound(RoundExtend)
	answers := r.collectAnswers()
	for author := range 2 {
		answers[author] = r.replacePart(answers[author], author, 2, flipBit(answers[author].Parts[2], saltOffset))
	}
	r.forwardAnswers(answers)
	if evidence := r.requestAnswer(2).Evidence; len(evidence) != 2 || evidence[1].GetAccusedKey() != r.Committee[1] {
		t.Errorf("the answer has %d pieces of evidence, expected one against each peer", len(evidence))
	}
}

// With two peers, the products' equations are checked as one sum. Each error passes the check of μ.
func TestErrorsThatCancelDoNotPassTheBatchedCheck(t *testing.T) {
	t.Parallel()
	// Each case adds G to the commitment of the first author and component, and subtracts it from the second.
	for _, c := range [][2][2]int{{{0, 0}, {1, 0}}, {{0, 0}, {0, 1}}, {{0, 1}, {1, 1}}} {
		r := newCommittee(t, 3, 3, 1).startAttempt(PassFresh).advanceToRound(RoundMultiply)
		answers, shift := r.collectAnswers(), curve.NewPoint().MultiplyBase(curve.NewScalar().SetUint64(1))
		for _, target := range c {
			part := slices.Clone(answers[target[0]].Parts[2])
			encoded := part[commitmentsOffset+target[1]*pointSize:][:pointSize]
			commitment, err := curve.DecodePoint(encoded)
			r.requireNoError(err)
			commitment.Add(commitment, shift).Append(encoded[:0])
			answers[target[0]] = r.replacePart(answers[target[0]], target[0], 2, part)
			shift.Negate(shift)
		}
		r.forwardAnswers(answers)
		if evidence := r.requestAnswer(2).Evidence; len(evidence) != 1+c[1][0] {
			t.Errorf("case %v yields %d pieces of evidence", c, len(evidence))
		}
	}
}

func TestBatchedCheckAcceptsExactlyTheValidProducts(t *testing.T) {
	t.Parallel()
	r := newCachedCommittee(t).startAttempt(PassCached).advanceToRound(RoundAccept)
	member := r.members[0]
	r.requireNoError(member.acceptEnvelopes(r.requests[0]))
	member.step = r.GetStep()
	var products []*receivedProduct
	for _, round := range member.listPairRounds(r.requests[0], &Seed{}) {
		r.requireNoError(round.prepareCheck())
		products = append(products, round.product)
	}
	if !areProductsValid(products, &Seed{}) {
		t.Error("refused the honest products")
	}
	if products[1].hasValidMu = false; areProductsValid(products, &Seed{}) {
		t.Error("accepted a wrong μ")
	}
}

// A wrong ψ passes every pair's check. Only its author's proof fails.
func TestWrongPsiConvictsOnlyItsAuthor(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 3, 3, 1).startAttempt(PassFresh).advanceToRound(RoundAccept)
	honest := r.members[0].receiving
	answers := r.collectAnswers()
	psi := answers[0].Parts[1]
	answers[0] = r.replacePart(answers[0], 0, 1, flipBit(psi, 9))
	r.forwardAnswers(answers)
	copy(honest[1].view[inputCount*pointSize:], psi) // The cheater's own software would refuse to sign otherwise.
	answers = r.collectAnswers()
	r.forwardAnswers(answers)
	if _, err := r.CombinePartials(r.verified); err == nil {
		t.Fatal("the partial signatures combine")
	}
	if evidence, err := r.JudgePartial(r.verified[0]); evidence != nil || err == nil {
		t.Errorf("the error for a signer with another view is %v, expected one without evidence", err)
	}
	envelope, viewDigest := *answers[0].Envelope, r.computeViewDigest(encodeView(r.nonces, 0, r.getPair))
	envelope.Broadcast = slices.Concat(envelope.Broadcast[:viewDigestOffset], viewDigest[:],
		envelope.Broadcast[proofOffset:])
	answers[0] = &Answer{Envelope: r.signEnvelope(envelope)}
	r.forwardAnswers(answers)
	for offset, answer := range r.verified {
		if evidence, err := r.JudgePartial(answer); (evidence != nil) != (offset == 0) || (err != nil) != (offset == 0) {
			t.Errorf("the signer at offset %d has error %v", offset, err)
		}
	}
}

// Changing an input of an honest message's check makes that check fail, so only the bindings protect its author.
func TestEvidenceWithAnyAlteredByteConvictsNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []cheatCase{cheatCases[0], cheatCases[4], cheatCases[11]} {
		_, evidence, framing := c.buildEvidence(t)
		for name, original := range map[string]*Evidence{"cheat": evidence, "framing": framing} {
			t.Run(fmt.Sprint(c.round, "/", name), func(t *testing.T) {
				t.Parallel()
				encoded := wire.Encode(original)
				// The fields up to the accuser are refused cheaply. After them, each field has at least one position.
				positions, headerSize := []int{}, len(encoded)-len(original.Setup)-len(original.Part)-len(Seed{})-4
				for position := range encoded {
					if position < headerSize || position%4093 == 0 || position < headerSize+48 && position%8 == 0 ||
						position >= len(encoded)-(multiplySize-etaOffset) && position%scalarSize == 0 {
						positions = append(positions, position)
					}
				}
				for _, position := range positions {
					var altered Evidence
					if wire.Decode(flipBit(encoded, position), &altered) == nil && altered.Verify() == nil {
						t.Errorf("the evidence convicts after a change of byte %d of %d", position, len(encoded))
					}
				}
			})
		}
	}
}

func TestMisroutedPartConvictsNobody(t *testing.T) {
	t.Parallel()
	for _, round := range []Round{RoundExtend, RoundMultiply} {
		r := newCommittee(t, 3, 3, 1).startAttempt(PassFresh).advanceToRound(round)
		honest := r.requestAnswer(0)
		framing := *r.forwardFlippedBit(saltOffset).requestAnswer(1).Evidence[0]
		framing.Envelope, framing.Part = *honest.Envelope, honest.Parts[2]
		requireRefusal(t, &framing, "did not sign")
		for accuser, expectedText := range []string{"not another signer", "not another signer", "", "did not sign",
			"not another signer"} {
			framing.Accuser = uint8(accuser)
			requireRefusal(t, &framing, expectedText)
		}
	}
}

func TestOpeningForTheCachedPassConvictsNobody(t *testing.T) {
	t.Parallel()
	_, evidence, _ := cheatCases[0].buildEvidence(t)
	for _, round := range []Round{RoundExtend, RoundMultiply} {
		r := newCachedCommittee(t).startAttempt(PassCached).advanceToRound(round).forwardFlippedBit(saltOffset)
		requireRefusal(t, &Evidence{Context: *r.session.Context, Attempt: *r.Attempt, Envelope: r.requests[1].Envelopes[0],
			Accuser: 2,
			Seed:    evidence.Seed, Part: r.requests[1].Parts[0]}, "evidence of nothing")
	}
}

// An accuser that sent something else than its seed yields must not convict the peer that answered it.
func TestAccuserMustOpenWhatItSent(t *testing.T) {
	t.Parallel()
	r := newCommittee(t, 2, 2, 1).startAttempt(PassFresh).advanceToRound(RoundSetup)
	seedAnswers := r.collectAnswers()
	seed := r.members[0].secrets.peers[1].senderSeed
	setup := seedAnswers[0].Parts[1]
	r.forwardAlteredPart(func([]byte) []byte { return slices.Concat(setup[64:], setup[:64]) })
	answer := r.requestAnswer(1)
	requireRefusal(t, &Evidence{Context: *r.session.Context, Attempt: *r.Attempt, Envelope: *answer.Envelope, Accuser: 1,
		Seed: seed,
		Part: answer.Parts[0]}, "did not sign")
}

func FuzzEvidence(f *testing.F) {
	isCheat := make(map[string]bool)
	for _, c := range []cheatCase{cheatCases[0], cheatCases[4], cheatCases[11]} {
		_, evidence, framing := c.buildEvidence(f)
		isCheat[string(wire.Encode(evidence))] = true
		f.Add(wire.Encode(evidence))
		f.Add(wire.Encode(framing))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var evidence Evidence
		if wire.Decode(encoded, &evidence) != nil {
			return
		}
		if !slices.Equal(wire.Encode(&evidence), encoded) {
			t.Fatal("the evidence has two encodings")
		}
		if isConvicted := evidence.Verify() == nil; isConvicted != isCheat[string(encoded)] {
			t.Fatalf("convicted is %v", isConvicted)
		}
	})
}

// FuzzSignedPart lets a peer sign any change of its part. Its recipient must then continue, name it or convict it, and
// the coordinator must agree.
func FuzzSignedPart(f *testing.F) {
	for round := range byte(RoundSign - 1) {
		f.Add(round, true, uint32(40), []byte{1})
		f.Add(round, false, uint32(0), slices.Repeat([]byte{0xff}, 32))
	}
	f.Fuzz(func(t *testing.T, roundOffset byte, isFresh bool, position uint32, content []byte) {
		c, pass, round := newCommittee(t, 2, 2, 1), PassFresh, Round(roundOffset%4+1)
		if !isFresh && round != RoundSetup {
			pass = PassCached
			c.startAttempt(PassFresh).advanceToRound(RoundSign)
		}
		r := c.startAttempt(pass).advanceToRound(round).forwardAlteredPart(func(part []byte) []byte {
			copy(part[int(position%uint32(len(part))):], content)
			return part
		})
		answer, encodingErr := r.requestAnswer(1), CheckPartEncoding(Step{pass, round}, r.requests[1].Parts[0])
		switch {
		case (answer.UndecodableAuthor == 1) != (encodingErr != nil):
			t.Fatalf("the recipient names signer %d, and the coordinator's error is %v", answer.UndecodableAuthor, encodingErr)
		case answer.Evidence != nil && (pass == PassCached || answer.Evidence[0].GetAccusedKey() != r.Committee[0]):
			t.Fatal("the recipient has evidence against itself, or in the cached pass")
		case answer.Envelope != nil:
			_, err := r.VerifyAnswer(1, answer.Envelope, answer.Parts)
			r.requireNoError(err)
		}
	})
}

func FuzzPartEncoding(f *testing.F) {
	for round, size := range partSizes {
		f.Add(byte(PassFresh), byte(round), make([]byte, size))
	}
	f.Fuzz(func(t *testing.T, pass, round byte, part []byte) {
		err := CheckPartEncoding(Step{Pass(pass), Round(round)}, part)
		if Round(round) == RoundMultiply && err == nil && len(part) > 1 && len(part) != multiplySize {
			t.Fatalf("a Multiply part of %d bytes decodes", len(part))
		}
	})
}
