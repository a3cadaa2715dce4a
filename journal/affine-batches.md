# Affine batches for public secp256k1 points

## Problem

With 70% secp256k1, the library's general point addition was about 30% of all CPU time of a unanimous key: 36% of the operators' profile, 50% of the coordinators' and 14% of the replicas'. In disputes it was 29% of the replicas'. It takes 14 field multiplications. An affine addition takes 6, if many independent ones share an inversion.
