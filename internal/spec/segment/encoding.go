package segment

import (
	"bytes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/fuller-keyforge/keyforge/internal/crypto/signature"
	"github.com/fuller-keyforge/keyforge/internal/spec/protocol"
	"github.com/fuller-keyforge/keyforge/internal/spec/record"
)

const (
	nonceSize          = chacha20poly1305.NonceSizeX
	encryptionOverhead = nonceSize + chacha20poly1305.Overhead
)

// ErrTooFewPieces is wrapped by the error of Decode if fewer than Header.DataPieceCount distinct pieces are valid.
var ErrTooFewPieces = errors.New("too few pieces")

// Keys encrypts and decrypts a cluster's segments. It is safe for concurrent use.
type Keys struct {
	aead     cipher.AEAD
	nonceKey protocol.Secret
}

// DeriveKeys returns the keys of a secret that all replicas share.
func DeriveKeys(secret protocol.Secret) *Keys {
	encryptionKey := protocol.ComputeDigest("segment-encryption-key", secret[:])
	aead, err := chacha20poly1305.NewX(encryptionKey[:])
	if err != nil {
		panic(err)
	}
	return &Keys{aead: aead, nonceKey: protocol.Secret(protocol.ComputeDigest("segment-nonce-key", secret[:]))}
}

// Format implements fmt.Formatter, so that the keys are never printed.
func (*Keys) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, "segment keys") }

// Encoded is a segment that yields each of its pieces. It is not safe for concurrent use.
type Encoded struct {
	Header      Header
	witnessKeys []signature.PublicKey
	// data concatenates the data pieces.
	data []byte
	// shards holds the data pieces, and nil for each parity piece that was not kept.
	shards [][]byte
	paths  [][]tlog.Hash
}

// GetPiece returns the piece of the witness at index. The caller must not modify its Data. The first call for a piece
// that was not kept computes all of those again.
func (e *Encoded) GetPiece(index int) *Piece {
	if e.shards[index] == nil {
		if err := getCoder(&e.Header).Reconstruct(e.shards); err != nil {
			panic(fmt.Sprintf("computing the parity of %d data pieces: %v", e.Header.DataPieceCount, err))
		}
	}
	return &Piece{Index: uint8(index), WitnessKey: e.witnessKeys[index], Data: e.shards[index],
		Path: record.NewProof(e.paths[index])}
}

// Encode encrypts and erasure-codes 1 to MaxPlaintextSize bytes. It keeps the ClusterID, Term, Start and End of header,
// and sets the other fields. witnessKeys lists the set in order. The result is a deterministic function of the keys and
// the arguments.
func (k *Keys) Encode(header Header, quorum Quorum, witnessKeys []signature.PublicKey, plaintext []byte) *Encoded {
	return k.EncodeForWitnesses(header, quorum, witnessKeys, plaintext, protocol.NewIndexRange(quorum.WitnessCount))
}

// EncodeForWitnesses is Encode for a caller that expects to need only the pieces in kept, by their index plus 1.
func (k *Keys) EncodeForWitnesses(
	header Header, quorum Quorum, witnessKeys []signature.PublicKey, plaintext []byte, kept protocol.IndexSet,
) *Encoded {
	if len(plaintext) == 0 || len(plaintext) > MaxPlaintextSize || len(witnessKeys) != quorum.WitnessCount {
		panic(fmt.Sprintf("encoding %d bytes for %d witnesses, expected 1 to %d bytes for %d", len(plaintext),
			len(witnessKeys), MaxPlaintextSize, quorum.WitnessCount))
	}
	header.PlaintextSize = uint32(len(plaintext))
	header.PieceCount, header.DataPieceCount = uint8(quorum.WitnessCount), uint8(quorum.DataPieceCount)
	data := make([]byte, quorum.DataPieceCount*header.GetPieceSize())
	k.encrypt(data[:0], plaintext)
	return encodeDataPieces(header, witnessKeys, data, kept)
}

// GetDataPieces returns the padded ciphertext, from which ComputePieces derives every piece.
func (e *Encoded) GetDataPieces() []byte { return e.data }

// ComputePieces returns the segment of header, whose data pieces are concatenated in data. It needs no key.
func ComputePieces(header Header, witnessKeys []signature.PublicKey, data []byte) (*Encoded, error) {
	if err := header.Validate(); err != nil {
		return nil, err
	}
	if size := int(header.DataPieceCount) * header.GetPieceSize(); len(witnessKeys) != int(header.PieceCount) ||
		len(data) != size {
		return nil, fmt.Errorf("a segment has %d bytes for %d witnesses, expected %d bytes for %d", len(data),
			len(witnessKeys), size, header.PieceCount)
	}
	encoded := encodeDataPieces(header, witnessKeys, data, protocol.NewIndexRange(len(witnessKeys)))
	if encoded.Header != header {
		return nil, fmt.Errorf("the pieces of the segment from size %d to %d have the root %s, expected %s",
			header.Start.Size, header.End.Size, encoded.Header.PieceRoot, header.PieceRoot)
	}
	return encoded, nil
}

// encodeDataPieces sets the PieceRoot of header.
func encodeDataPieces(header Header, witnessKeys []signature.PublicKey, data []byte, kept protocol.IndexSet) *Encoded {
	pieceCount, dataPieceCount := int(header.PieceCount), int(header.DataPieceCount)
	encoded := &Encoded{Header: header, witnessKeys: witnessKeys, data: data, paths: make([][]tlog.Hash, pieceCount)}
	var dataHashes [][sha256.Size]byte
	if dataPieceCount == 1 {
		// The Reed-Solomon code of one data piece repeats it, so all pieces share one buffer.
		encoded.shards = slices.Repeat([][]byte{data}, pieceCount)
		dataHashes = slices.Repeat([][sha256.Size]byte{sha256.Sum256(data)}, pieceCount)
	} else {
		encoded.shards = make([][]byte, pieceCount)
		for index := range encoded.shards {
			if size := header.GetPieceSize(); index < dataPieceCount {
				encoded.shards[index] = data[index*size:][:size:size]
			} else if kept.Contains(protocol.Index(index + 1)) {
				encoded.shards[index] = make([]byte, size)
			}
		}
		dataHashes = encoded.computeParity()
	}
	leaves := make([]tlog.Hash, pieceCount)
	for index, dataHash := range dataHashes {
		leaves[index] = tlog.RecordHash(encodeLeaf(witnessKeys[index], dataHash))
	}
	encoded.Header.PieceRoot = protocol.Digest(buildTree(leaves, encoded.paths))
	return encoded
}

// stripeSize bytes of every piece fit in a core's cache together.
const stripeSize = 4 << 10

var stripeBuffers = sync.Pool{New: func() any { return new([MaxWitnessCount][stripeSize]byte) }}

// computeParity fills the parity pieces that are not nil, and returns the hash of every piece. The pieces are up to 35
// times the plaintext, so it hashes each stripe while that is in the cache.
func (e *Encoded) computeParity() [][sha256.Size]byte {
	scratch := stripeBuffers.Get().(*[MaxWitnessCount][stripeSize]byte)
	defer stripeBuffers.Put(scratch)
	hashers, stripes := make([]hash.Hash, len(e.shards)), make([][]byte, len(e.shards))
	for index := range hashers {
		hashers[index] = sha256.New()
	}
	for start, pieceSize := 0, e.Header.GetPieceSize(); start < pieceSize; start += stripeSize {
		size := min(stripeSize, pieceSize-start)
		for index, shard := range e.shards {
			if stripes[index] = scratch[index][:size]; shard != nil {
				stripes[index] = shard[start:][:size]
			}
		}
		if err := getCoder(&e.Header).Encode(stripes); err != nil {
			panic(fmt.Sprintf("encoding %d stripes of %d bytes: %v", len(stripes), size, err))
		}
		for index, stripe := range stripes {
			hashers[index].Write(stripe)
		}
	}
	hashes := make([][sha256.Size]byte, len(hashers))
	for index, hasher := range hashers {
		hasher.Sum(hashes[index][:0])
	}
	return hashes
}

// encrypt appends the nonce and the sealed plaintext to destination. Only equal plaintexts share a nonce.
func (k *Keys) encrypt(destination, plaintext []byte) []byte {
	mac := hmac.New(sha256.New, k.nonceKey[:])
	mac.Write(plaintext)
	nonce := mac.Sum(nil)[:nonceSize]
	return k.aead.Seal(append(destination, nonce...), nonce, plaintext, nil)
}

// Decode returns the plaintext of the segment of header. It verifies pieces, and ignores invalid and repeated ones.
func (k *Keys) Decode(header *Header, pieces []*Piece) ([]byte, error) {
	if err := header.Validate(); err != nil {
		return nil, err
	}
	shards, validCount := make([][]byte, header.PieceCount), 0
	for _, piece := range pieces {
		if validCount < int(header.DataPieceCount) && header.VerifyPiece(piece) == nil && shards[piece.Index] == nil {
			shards[piece.Index] = piece.Data
			validCount++
		}
	}
	if validCount < int(header.DataPieceCount) {
		return nil, fmt.Errorf("%w: %d valid pieces of the segment from size %d to %d, expected %d", ErrTooFewPieces,
			validCount, header.Start.Size, header.End.Size, header.DataPieceCount)
	}
	if err := getCoder(header).ReconstructData(shards); err != nil {
		return nil, fmt.Errorf("reconstructing the segment from size %d to %d: %w", header.Start.Size, header.End.Size, err)
	}
	ciphertext := bytes.Join(shards[:header.DataPieceCount], nil)[:header.getCiphertextSize()]
	sealed := ciphertext[nonceSize:]
	plaintext, err := k.aead.Open(sealed[:0], ciphertext[:nonceSize], sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("the segment from size %d to %d does not decrypt with this referee secret: %w",
			header.Start.Size, header.End.Size, err)
	}
	return plaintext, nil
}

// coders caches a reedsolomon.Encoder by its piece counts, because its construction inverts a matrix.
var coders sync.Map

func getCoder(header *Header) reedsolomon.Encoder {
	counts := [2]int{int(header.DataPieceCount), int(header.PieceCount - header.DataPieceCount)}
	if coder, found := coders.Load(counts); found {
		return coder.(reedsolomon.Encoder)
	}
	coder, err := reedsolomon.New(counts[0], counts[1], reedsolomon.WithMaxGoroutines(1),
		reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(fmt.Sprintf("no code has %d data pieces and %d parity pieces: %v", counts[0], counts[1], err))
	}
	coders.Store(counts, coder)
	return coder
}
