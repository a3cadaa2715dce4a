package cli

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fuller-keyforge/keyforge/client"
	"github.com/fuller-keyforge/keyforge/internal/vaultfile"
)

// formatVaultID quotes a vault ID unless it is one unambiguous word, so that it can neither control a
// terminal, nor split a column, nor be taken for a number or formula.
func formatVaultID(vaultID string) string {
	needsQuotes := func(character rune) bool {
		return !unicode.IsPrint(character) || strings.ContainsRune(` "\,;`, character)
	}
	if vaultfile.IsConvertible(vaultID) || strings.ContainsFunc(vaultID, needsQuotes) {
		return strconv.Quote(vaultID)
	}
	return vaultID
}

// printMessage prints message as JSON if --json is set, and the result of formatText otherwise.
func (c *clientInvocation) printMessage(message proto.Message, formatText func() string) error {
	if c.json {
		return printMessageLine(c.stdout, message)
	}
	_, err := io.WriteString(c.stdout, formatText())
	return err
}

// printKeyResult prints key, or returns err.
func (c *clientInvocation) printKeyResult(key *client.Key, err error) error {
	switch {
	case err != nil:
		return err
	case c.json:
		return printJSONLine(c.stdout, key)
	default:
		_, err := io.WriteString(c.stdout, formatKey(key))
		return err
	}
}

func formatKey(key *client.Key) string {
	var limitation string
	if key.Curve == client.Secp256k1 {
		limitation = "signs for     Taproot only; there is no ECDSA for Ethereum or older Bitcoin addresses\n"
	}
	return fmt.Sprintf(`vault         %s
curve         %s
public key    %s
threshold     %d of %d
qualified     %d dealers
generation    %d
ledger index  %d
session       %s
committee     %s
state         %s
pinned        %t
`, formatVaultID(key.VaultID), key.Curve, key.PublicKey, key.Threshold, len(key.Committee), len(key.Qualified),
		key.Generation, key.LedgerIndex, key.SessionID, strings.Join(key.Committee, " "), key.State, key.Pinned) +
		limitation
}

// newKeyRowPrinter returns a function that prints a key as one line, with one write.
func (c *clientInvocation) newKeyRowPrinter(useCSV bool) func(*client.Key) error {
	switch {
	case c.json:
		return func(key *client.Key) error { return printJSONLine(c.stdout, key) }
	case useCSV:
		writer := csv.NewWriter(c.stdout)
		header := [][]string{{"vault_id", "curve", "public_key", "state"}}
		return func(key *client.Key) error {
			//nolint:gocritic // header is dropped.
			rows := append(header, []string{vaultfile.MarkAsText(key.VaultID), key.Curve, key.PublicKey.String(), key.State})
			header = nil
			return writer.WriteAll(rows)
		}
	default:
		return func(key *client.Key) error {
			row := fmt.Sprintf("%-24s  %-9s  %s", formatVaultID(key.VaultID), key.Curve, key.PublicKey)
			if key.State != client.StateOpen {
				row += "  " + key.State
			}
			_, err := fmt.Fprintln(c.stdout, row)
			return err
		}
	}
}

func printJSONLine(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printMessageLine prints message as the JSON API does.
func printMessageLine(output io.Writer, message proto.Message) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return fmt.Errorf("encode %s: %w", proto.MessageName(message), err)
	}
	return printJSONLine(output, json.RawMessage(encoded))
}
