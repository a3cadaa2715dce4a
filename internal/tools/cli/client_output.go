package cli

import (
	"cmp"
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
	"github.com/fuller-keyforge/keyforge/internal/tools/vaultfile"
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
	if key.Scheme == client.ECDSA {
		limitation = "signs for     Ethereum and other EVM chains, Tron, and Bitcoin except Taproot\n"
	} else if key.Curve == client.Secp256k1 {
		limitation = "signs for     Taproot only; Ethereum and older Bitcoin addresses need --scheme ecdsa\n"
	}
	return fmt.Sprintf(`vault         %s
curve         %s
scheme        %s
public key    %s
threshold     %d of %d
qualified     %d dealers
generation    %d
ledger index  %d
session       %s
committee     %s
state         %s
pinned        %t
`, formatVaultID(key.VaultID), key.Curve, key.Scheme, key.PublicKey, key.Threshold, len(key.Committee),
		len(key.Qualified), key.Generation, key.LedgerIndex, key.SessionID, strings.Join(key.Committee, " "), key.State,
		key.Pinned) + limitation
}

// keyRow is a key in a listing. Address is nil unless the listing has addresses.
type keyRow struct {
	*client.Key
	Address *string `json:"address,omitempty"`
}

// newKeyRowPrinter returns a function that prints a key as one line, with one write. deriveAddress may be nil.
func (c *clientInvocation) newKeyRowPrinter(useCSV bool, deriveAddress addressDeriver) func(*client.Key) error {
	writer, header := csv.NewWriter(c.stdout), []string{"vault_id", "curve", "public_key", "state", "address"}
	return func(key *client.Key) error {
		row, cells := keyRow{Key: key},
			[]string{vaultfile.MarkAsText(key.VaultID), key.Curve, key.PublicKey.String(), key.State}
		if deriveAddress != nil {
			derived, err := deriveAddress(key)
			if err != nil {
				return err
			}
			row.Address, cells = &derived, append(cells, derived)
		}
		cells = append(cells, key.Scheme) // The columns of earlier releases keep their indices.
		switch {
		case c.json:
			return printJSONLine(c.stdout, row)
		case !useCSV:
			_, err := fmt.Fprintln(c.stdout, row.formatText())
			return err
		case header != nil:
			rows := [][]string{append(header[:len(cells)-1], "scheme"), cells}
			header = nil
			return writer.WriteAll(rows)
		}
		return writer.WriteAll([][]string{cells})
	}
}

func (r keyRow) formatText() string {
	text := fmt.Sprintf("%-24s  %-9s  %s", formatVaultID(r.VaultID), r.Curve, r.PublicKey)
	if r.Address != nil {
		text += "  " + cmp.Or(*r.Address, "-")
	}
	text += formatSchemeSuffix(r.Scheme)
	if r.State != client.StateOpen {
		text += "  " + r.State
	}
	return text
}

// formatSchemeSuffix returns a further column for any scheme but the default.
func formatSchemeSuffix(scheme string) string {
	if scheme == client.Schnorr {
		return ""
	}
	return "  " + scheme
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
