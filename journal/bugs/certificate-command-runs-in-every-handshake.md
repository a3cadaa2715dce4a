# A certificate's command ran in every handshake

## Found by

A model that tested the command line with a script in place of an HSM.

## Symptom

A wrong PIN was tried 38 times in 10 s, which would lock a device, and the error was "referee unreachable". A device that needed 12 s never connected, whatever `--timeout` was.

## Cause

The command signed each TLS handshake. Its failure counted as a connection error, which the SDK repeats, and both sides end a handshake after 10 s.

## Fix

The command signs a leaf certificate for a temporary key, before the first dial, as a daemon's identity key does. Replicas of every release accept such a chain. All connections share the leaf for a day. A failure is final for the call, and stands for 10 s; a timeout does not. Loading a profile no longer runs `public-key`, because the certificate has that key.

| option | result |
|---|---|
| A handshake timeout of five minutes | Any unauthenticated peer could hold a replica's connection for that long, and a person would enter the PIN five times |
| Sign the leaf while the profile is loaded | Commands that never connect would prompt, and a proxy needs renewals anyway |
| Sign the leaf at the first dial (chosen) | One call of the device, outside every network timeout |

## Test

`TestRefusalOfACertificateCommandIsNotRepeated` and `TestCertificateCommandRunsOnceAndOutsideTheHandshakes` in `client` fail without the fix. `TestCertificateCommandIsRepeatedAfterItsTimeout` covers the retry.

## Cost

A dump of the process's memory holds a TLS key that is valid for up to four days: one of use, and three for differing clocks. It signs no record, and a revocation of the certificate covers it. Whoever could run the command could always have obtained a permanent leaf. Disabling the device stops new connections only at the next renewal.
