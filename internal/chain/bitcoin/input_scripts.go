package bitcoin

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	btcaddress "github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// checkInputScripts refuses scripts in an input's fields that cannot spend an output with spentScript.
func checkInputScripts(fields fieldMap, spentScript []byte) error {
	redeemScript, _ := fields.findValue(inputRedeemScript)
	witnessScript, _ := fields.findValue(inputWitnessScript)
	signatureScript, _ := fields.findValue(inputFinalScript)
	program, witnessHash := spentScript, sha256.Sum256(witnessScript)
	if len(redeemScript) > 0 {
		program = redeemScript
	}
	switch {
	case len(signatureScript) > 0 && txscript.IsWitnessProgram(spentScript):
		return errors.New("it has a signature script, and spends a native SegWit output")
	case len(redeemScript) > 0 && !isHashOfScript(spentScript, redeemScript):
		return errors.New("its redeem script is not that of the spent output")
	case len(witnessScript) > 0 && !txscript.IsPayToScriptHash(program) &&
		!bytes.Equal(program, slices.Concat([]byte{txscript.OP_0, txscript.OP_DATA_32}, witnessHash[:])):
		return errors.New("its witness script is not that of the spent output")
	}
	return nil
}

func isHashOfScript(spentScript, redeemScript []byte) bool {
	return txscript.IsPayToScriptHash(spentScript) && bytes.Equal(spentScript[2:22], btcaddress.Hash160(redeemScript))
}

// isOnlySignatureScript reports whether no other signature script spends an output with spentScript (BIP 141).
func isOnlySignatureScript(signatureScript, spentScript []byte) bool {
	if len(signatureScript) == 0 {
		return txscript.IsWitnessProgram(spentScript)
	}
	program := signatureScript[1:]
	return int(signatureScript[0]) == len(program) && txscript.IsWitnessProgram(program) &&
		isHashOfScript(spentScript, program)
}
