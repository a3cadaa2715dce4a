package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
)

// GenerationVisitor receives the generations of a key file in order. header lacks Generations and may lack PinOpening.
type GenerationVisitor func(header *KeyFile, generation *KeyGeneration) error

// ScanKey parses a key file of any size, and returns it without Generations. In a file above MaxKeyFileSize, only
// pin_opening may follow the generations, and that limit applies to each generation.
func ScanKey(input io.Reader, visit GenerationVisitor) (*KeyFile, error) {
	prefix, err := io.ReadAll(io.LimitReader(input, MaxKeyFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(prefix) > MaxKeyFileSize {
		limited := &io.LimitedReader{R: io.MultiReader(bytes.NewReader(prefix), input), N: MaxKeyFileSize}
		file, err := (&keyScanner{input: limited, decoder: json.NewDecoder(limited), visit: visit}).scanFile()
		if err != nil && limited.N == 0 {
			return nil, fmt.Errorf("a generation or the other fields exceed the limit of %d bytes", MaxKeyFileSize)
		}
		return file, err
	}
	file := new(KeyFile)
	if err := decodeStrictJSON(prefix, KeyFormat, file); err != nil {
		return nil, err
	}
	generations := file.Generations
	file.Generations = nil
	for index := range generations {
		if err := visit(file, &generations[index]); err != nil {
			return nil, err
		}
	}
	return file, nil
}

// keyScanner holds one generation of a key file at a time.
type keyScanner struct {
	input   *io.LimitedReader
	decoder *json.Decoder
	visit   GenerationVisitor
	// envelope holds the fields so far, each with a leading comma, except for the generations.
	envelope []byte
	header   *KeyFile
}

func (s *keyScanner) scanFile() (*KeyFile, error) {
	if err := s.scanContainer('{', s.scanField); err != nil {
		return nil, err
	}
	if _, err := s.decoder.Token(); !errors.Is(err, io.EOF) || s.input.N == 0 {
		return nil, errors.New("data follows the top-level value")
	}
	file, err := s.decodeEnvelope()
	if err != nil || s.header == nil {
		return file, err
	}
	if s.header.PinOpening = file.PinOpening; !reflect.DeepEqual(s.header, file) {
		return nil, errors.New(`a field other than "pin_opening" follows the generations`)
	}
	return file, nil
}

// scanContainer calls scanElement for each element of the object or array that opening starts.
func (s *keyScanner) scanContainer(opening json.Delim, scanElement func() error) error {
	token, err := s.decoder.Token()
	if err == nil && token != opening {
		return fmt.Errorf("the file is not valid JSON of format %s: expected %v at byte %d", KeyFormat, opening,
			s.decoder.InputOffset())
	}
	for err == nil && s.decoder.More() {
		err = scanElement()
	}
	if err == nil {
		_, err = s.decoder.Token()
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (s *keyScanner) scanField() error {
	name, err := s.decoder.Token()
	if err != nil {
		return err
	}
	if name == "generations" && s.header == nil {
		if s.header, err = s.decodeEnvelope(); err != nil {
			return fmt.Errorf("before the generations of a file above %d bytes: %w", MaxKeyFileSize, err)
		}
		return s.scanContainer('[', s.scanGeneration)
	}
	var value json.RawMessage
	encodedName, _ := json.Marshal(name) // It is a string.
	err = s.decoder.Decode(&value)
	s.envelope = fmt.Appendf(s.envelope, ",%s:%s", encodedName, value)
	return err
}

func (s *keyScanner) scanGeneration() error {
	var text json.RawMessage
	if err := s.decoder.Decode(&text); err != nil {
		return err
	}
	s.input.N = MaxKeyFileSize
	var generation KeyGeneration
	if err := decodeStrictJSON(text, "", &generation); err != nil {
		return fmt.Errorf("the generation before byte %d: %w", s.decoder.InputOffset(), err)
	}
	return s.visit(s.header, &generation)
}

func (s *keyScanner) decodeEnvelope() (*KeyFile, error) {
	file := new(KeyFile)
	err := decodeStrictJSON(fmt.Appendf(nil, `{"generations":[]%s}`, s.envelope), KeyFormat, file)
	file.Generations = nil
	return file, err
}
