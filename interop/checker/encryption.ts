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
const generatorCount = columnCount + 1;
const responseSize = 6;
const slackBits = 9;

export interface EncryptionStatement {
  label: Uint8Array;
  commitments: Point[];
  recipients: { index: number; key: Point }[];
}

/** Returns H_0..H_8. */
function deriveGenerators(curve: Curve): Point[] {
  const generators: Point[] = [];
  for (let counter = 0; generators.length < generatorCount; counter++) {
    const candidate = hashTranscript(curve, 'pve/generator', numberToBytesBE(counter, 4)).subarray(0, curve.pointSize);
    const generator = catchRefusal(() => decodePoint(curve, candidate));
    if (generator) generators.push(generator);
  }
  return generators;
}

/** Splits `encryption` into S1..S5 and decodes them. */
function decodeEncryption(curve: Curve, recipientCount: number, encryption: Uint8Array) {
  const reader = new ByteReader(encryption, 'encryption');
  const sections = [
    reader.readFixed(chunkCount * (recipientCount + 1) * curve.pointSize),
    reader.readFixed(rowCount * curve.pointSize),
    reader.readFixed(rowCount * columnCount * responseSize),
    reader.readFixed((recipientCount + 2) * curve.pointSize),
    reader.readFixed((recipientCount + generatorCount) * scalarSize),
  ] as const;
  reader.requireEnd();
  const ciphertext = decodePoints(curve, sections[0]);
  const nonces = decodePoints(curve, sections[3]);
  const responses = decodeScalars(curve, sections[4]);
  return {
    sections,
    randomizers: ciphertext.slice(0, chunkCount), // R_j
    chunks: ciphertext.slice(chunkCount), // C_ij
    maskCommitments: decodePoints(curve, sections[1]), // V_a
    rangeResponses: splitBlocks(sections[2], responseSize).map((block) => bytesToNumberBE(block)), // w_ab
    randomizerNonces: nonces.slice(0, recipientCount), // D_i
    maskNonce: getElement(nonces, recipientCount), // U
    plaintextNonce: getElement(nonces, recipientCount + 1), // T
    randomizerResponses: responses.slice(0, recipientCount), // z_i
    maskResponses: responses.slice(recipientCount), // h_b
  };
}

function deriveChallenges(curve: Curve, { label, commitments, recipients }: EncryptionStatement, sections: readonly Uint8Array[]) {
  const statementFields = [
    label,
    concatBytes(...commitments.map(curve.encodePublic)),
    concatBytes(...recipients.map(({ index }) => numberToBytesBE(index, 2))),
    concatBytes(...recipients.map(({ key }) => curve.encodePublic(key))),
  ];
  const hashSections = (count: number) => hashTranscript(curve, 'pve', ...statementFields, ...sections.slice(0, count));

  const challengeBits = expandDigest(hashSections(2), rowCount * chunkCount * recipients.length); // E
  const weights = deriveWeights(hashSections(3), rowCount + columnCount + recipients.length);
  const rowWeights = weights.slice(0, rowCount); // u_a
  const columnWeights = weights.slice(rowCount, rowCount + columnCount); // v_b
  const shareWeights = weights.slice(rowCount + columnCount); // x_i
  const repetitionWeights = rowWeights.flatMap((row) => columnWeights.map((column) => row * column)); // u_a·v_b
  const chunkWeights = splitBlocks(challengeBits, rowCount).map((rows, position) => {
    const shareTerm = getElement(shareWeights, Math.floor(position / chunkCount)) << BigInt(chunkBits * (position % chunkCount));
    const isSelected = (repetition: number) => (getElement(rows, Math.floor(repetition / columnCount)) >> repetition % columnCount) & 1;
    return repetitionWeights.reduce((sum, weight, repetition) => (isSelected(repetition) ? sum + weight : sum), shareTerm);
  }); // g_ij
  return {
    rowWeights, columnWeights, shareWeights, repetitionWeights, chunkWeights,
    challenge: reduceDigest(curve, hashSections(4)), // c
    equationWeights: deriveWeights(hashSections(5), recipients.length + 1), // λ_i
  };
}

function computeDotProduct(left: bigint[], right: bigint[]): bigint {
  return left.reduce((sum, value, i) => sum + value * getElement(right, i), 0n);
}

/** Reports whether `encryption` is valid for `statement`. */
export function verifyEncryption(curve: Curve, statement: EncryptionStatement, encryption: Uint8Array): boolean {
  const { commitments, recipients } = statement;
  const proof = catchRefusal(() => decodeEncryption(curve, recipients.length, encryption));
  if (!proof) return false;
  const largestSum = recipients.length * chunkCount * (2 ** chunkBits - 1); // M
  const responseLimit = 1n << BigInt(largestSum.toString(2).length + slackBits); // 2^K
  if (proof.rangeResponses.some((response) => response >= responseLimit)) return false;

  const { rowWeights, columnWeights, shareWeights, repetitionWeights, chunkWeights, challenge, equationWeights } =
    deriveChallenges(curve, statement, proof.sections);
  const applyChallenge = (points: Point[], weights: bigint[]) => multiplyPoint(curve, combinePoints(curve, points, weights), challenge);

  const randomizerErrors = proof.randomizerNonces.map((nonce, i) =>
    applyChallenge(proof.randomizers, chunkWeights.slice(i * chunkCount))
      .add(nonce)
      .subtract(multiplyPoint(curve, curve.generator, getElement(proof.randomizerResponses, i))),
  ); // Q_i
  const maskError = applyChallenge(proof.maskCommitments, rowWeights)
    .add(proof.maskNonce)
    .subtract(combinePoints(curve, deriveGenerators(curve), proof.maskResponses)); // Q_mask
  const publicShares = recipients.map(({ index }) => evaluateCommitments(curve, commitments, index));
  const generatorCoefficient =
    computeDotProduct(columnWeights, proof.maskResponses) - challenge * computeDotProduct(repetitionWeights, proof.rangeResponses);
  const plaintextError = applyChallenge(proof.chunks, chunkWeights)
    .subtract(applyChallenge(publicShares, shareWeights))
    .add(proof.plaintextNonce)
    .subtract(combinePoints(curve, recipients.map(({ key }) => key), proof.randomizerResponses))
    .add(multiplyPoint(curve, curve.generator, generatorCoefficient)); // Q_plain
  return combinePoints(curve, [...randomizerErrors, maskError], equationWeights).add(plaintextError).is0();
}
