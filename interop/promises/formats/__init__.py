"""Decoders and cryptography that follow docs/ and the RFCs, and share no code with the product."""
