# An unsupported PEM file got only a parser's error

## Found by

A model that tested the clients.

## Symptom

An encrypted, secp256k1 or explicit-parameter key was refused with an ASN.1 error or "unknown elliptic curve".

## Cause

The readers returned the error of `crypto/x509`, and did not recognize an encrypted block.

## Fix

The error says that the file is encrypted, or names the accepted algorithms. It gives the OpenSSL command that converts the file.

## Test

`TestUnsupportedPEMKeysGetTheExpectedFormat`.

## Cost

None.
