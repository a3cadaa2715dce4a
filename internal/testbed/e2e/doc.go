// Package e2e tests clusters of real processes. It has no code besides its tests.
package e2e
