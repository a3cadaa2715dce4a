// Verification of docs/cryptography.md, section "Verifiable encryption". Comments give its symbols.
import { bytesToNumberBE, numberToBytesBE } from '@noble/curves/utils.js';
import { concatBytes } from '@noble/hashes/utils.js';
import {
  type Curve, type Point, combinePoints, decodePoint, decodePoints, decodeScalars, deriveWeights,
  evaluateCommitments, expandDigest, hashTranscript, multiplyPoint, reduceDigest, scalarSize,
} from './curves.ts';
import { ByteReader, splitBlocks } from './encoding.ts';
import { catchRefusal, getElement } from './refusal.ts';

const chunkCount = 11;
const chunkBits = 24;
const rowCount = 16;
const columnCount = 8;
const responseSize = 6;
const slackBits = 9;
const linkChallengeSize = 16;
const linkResponseSize = 31;

export interface EncryptionStatement {
  label: Uint8Array;
  /** The curve of the commitments. If the keys are on another one, the encryption is across curves. */
  shareCurve: Curve;
  commitments: Point[];
  recipients: { index: number; key: Point }[];
}

const readIntegers = (bytes: Uint8Array, size: number) => splitBlocks(bytes, size).map((block) => bytesToNumberBE(block));

/** Returns H_0, H_1 and so on. */
function deriveGenerators(curve: Curve, generatorCount: number): Point[] {
  const generators: Point[] = [];
  for (let counter = 0; generators.length < generatorCount; counter++) {
    const candidate = hashTranscript(curve, 'pve/generator', numberToBytesBE(counter, 4)).subarray(0, curve.pointSize);
    const generator = catchRefusal(() => decodePoint(curve, candidate));
    if (generator) generators.push(generator);
  }
  return generators;
}

/** Splits `encryption` into S1..S5 and decodes them. */
function decodeEncryption(curve: Curve, shareCurve: Curve, recipientCount: number, encryption: Uint8Array) {
  const reader = new ByteReader(encryption, 'encryption');
  const linkCount = shareCurve === curve ? 0 : 1;
  const masksSize = rowCount * curve.pointSize;
  const rangeResponsesSize = rowCount * columnCount * responseSize;
  const sections = [
    reader.readFixed(chunkCount * (recipientCount + 1) * curve.pointSize),
    reader.readFixed(masksSize + linkCount * shareCurve.pointSize),
    reader.readFixed(rangeResponsesSize + linkCount * chunkCount * linkResponseSize),
    reader.readFixed((recipientCount + 2) * curve.pointSize),
    reader.readFixed((recipientCount + columnCount + 1 + linkCount) * scalarSize),
  ] as const;
  reader.requireEnd();
  const ciphertext = decodePoints(curve, sections[0]);
  const nonces = decodePoints(curve, sections[3]);
  const responses = decodeScalars(curve, sections[4]);
  return {
    sections,
    randomizers: ciphertext.slice(0, chunkCount), // R_j
    chunks: ciphertext.slice(chunkCount), // C_ij
    maskCommitments: decodePoints(curve, sections[1].subarray(0, masksSize)), // V_a
    linkCommitment: decodePoints(shareCurve, sections[1].subarray(masksSize)).at(0), // L
    rangeResponses: readIntegers(sections[2].subarray(0, rangeResponsesSize), responseSize), // w_ab
    linkResponses: readIntegers(sections[2].subarray(rangeResponsesSize), linkResponseSize), // y_j
    randomizerNonces: nonces.slice(0, recipientCount), // D_i
    maskNonce: getElement(nonces, recipientCount), // U
    plaintextNonce: getElement(nonces, recipientCount + 1), // T
    randomizerResponses: responses.slice(0, recipientCount), // z_i
    maskResponses: responses.slice(recipientCount), // h_b
  };
}

function deriveChallenges(curve: Curve, { label, shareCurve, commitments, recipients }: EncryptionStatement, sections: readonly Uint8Array[]) {
  const statementFields = [
    label,
    concatBytes(...commitments.map(shareCurve.encodePublic)),
    concatBytes(...recipients.map(({ index }) => numberToBytesBE(index, 2))),
    concatBytes(...recipients.map(({ key }) => curve.encodePublic(key))),
  ];
  const isCrossCurve = shareCurve !== curve;
  const domain = isCrossCurve ? 'pve/cross-curve' : 'pve';
  const hashSections = (count: number) => hashTranscript(curve, domain, ...statementFields, ...sections.slice(0, count));

  const bitsSize = rowCount * chunkCount * recipients.length;
  const challengeBytes = expandDigest(hashSections(2), bitsSize + linkChallengeSize * recipients.length);
  const challengeBits = challengeBytes.subarray(0, bitsSize); // E
  const weights = deriveWeights(hashSections(3), rowCount + columnCount + recipients.length);
  const rowWeights = weights.slice(0, rowCount); // u_a
  const columnWeights = weights.slice(rowCount, rowCount + columnCount); // v_b
  const shareWeights = isCrossCurve ? readIntegers(challengeBytes.subarray(bitsSize), linkChallengeSize) : weights.slice(rowCount + columnCount); // x_i
  const linkWeights = rowWeights.map((row) => row * getElement(weights, rowCount + columnCount)); // u_j·v_8
  const repetitionWeights = rowWeights.flatMap((row) => columnWeights.map((column) => row * column)); // u_a·v_b
  const chunkWeights = splitBlocks(challengeBits, rowCount).map((rows, position) => {
    const j = position % chunkCount;
    const factor = isCrossCurve ? getElement(linkWeights, j) : 1n << BigInt(chunkBits * j);
    const shareTerm = getElement(shareWeights, Math.floor(position / chunkCount)) * factor;
    const isSelected = (repetition: number) => (getElement(rows, Math.floor(repetition / columnCount)) >> repetition % columnCount) & 1;
    return repetitionWeights.reduce((sum, weight, repetition) => (isSelected(repetition) ? sum + weight : sum), shareTerm);
  }); // g_ij
  return {
    rowWeights, shareWeights, linkWeights, repetitionWeights, chunkWeights,
    generatorWeights: [...columnWeights, 0n, getElement(weights, rowCount + columnCount)], // the weight of each h_b
    challenge: reduceDigest(curve, hashSections(4)), // c
    equationWeights: deriveWeights(hashSections(5), recipients.length + 1), // λ_i
  };
}

function computeDotProduct(left: bigint[], right: bigint[]): bigint {
  return left.reduce((sum, value, i) => sum + value * getElement(right, i), 0n);
}

/** Reports whether `encryption` is valid for `statement`. */
export function verifyEncryption(curve: Curve, statement: EncryptionStatement, encryption: Uint8Array): boolean {
  const { shareCurve, commitments, recipients } = statement;
  const proof = catchRefusal(() => decodeEncryption(curve, shareCurve, recipients.length, encryption));
  if (!proof) return false;
  const largestSum = recipients.length * chunkCount * (2 ** chunkBits - 1); // M
  const responseLimit = 1n << BigInt(largestSum.toString(2).length + slackBits); // 2^K
  if (proof.rangeResponses.some((response) => response >= responseLimit)) return false;

  const { rowWeights, generatorWeights, shareWeights, linkWeights, repetitionWeights, chunkWeights, challenge, equationWeights } =
    deriveChallenges(curve, statement, proof.sections);
  const applyChallenge = (points: Point[], weights: bigint[]) => multiplyPoint(curve, combinePoints(curve, points, weights), challenge);

  const randomizerErrors = proof.randomizerNonces.map((nonce, i) =>
    applyChallenge(proof.randomizers, chunkWeights.slice(i * chunkCount))
      .add(nonce)
      .subtract(multiplyPoint(curve, curve.generator, getElement(proof.randomizerResponses, i))),
  ); // Q_i
  const maskError = applyChallenge(proof.maskCommitments, rowWeights)
    .add(proof.maskNonce)
    .subtract(combinePoints(curve, deriveGenerators(curve, proof.maskResponses.length), proof.maskResponses)); // Q_mask
  const publicShares = recipients.map(({ index }) => evaluateCommitments(shareCurve, commitments, index));
  const shareSum = combinePoints(shareCurve, publicShares, shareWeights);
  if (proof.linkCommitment) {
    const joined = proof.linkResponses.reduceRight((sum, response) => (sum << BigInt(chunkBits)) + response);
    if (!multiplyPoint(shareCurve, shareCurve.generator, joined).equals(proof.linkCommitment.add(shareSum))) return false;
  }
  const responseSum = computeDotProduct(repetitionWeights, proof.rangeResponses) + computeDotProduct(proof.linkResponses, linkWeights);
  const generatorCoefficient = computeDotProduct(proof.maskResponses, generatorWeights) - challenge * responseSum;
  const plaintextError = applyChallenge(proof.chunks, chunkWeights)
    .subtract(proof.linkCommitment ? curve.identity : multiplyPoint(curve, shareSum, challenge))
    .add(proof.plaintextNonce)
    .subtract(combinePoints(curve, recipients.map(({ key }) => key), proof.randomizerResponses))
    .add(multiplyPoint(curve, curve.generator, generatorCoefficient)); // Q_plain
  return combinePoints(curve, [...randomizerErrors, maskError], equationWeights).add(plaintextError).is0();
}
