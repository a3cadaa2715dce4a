// Package chains has only tests: the implementations of Ethereum and Bitcoin accept what a real cluster signs.
package chains
