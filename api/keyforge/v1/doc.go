// Package keyforgev1 holds the messages and the ConnectRPC stubs of the Keyforge
// API. Applications normally use package client, which adds retries, failover
// and verification.
//
// After changing a .proto file, run `buf generate` in the api directory, with
// protoc-gen-go and protoc-gen-connect-go on PATH.
package keyforgev1
