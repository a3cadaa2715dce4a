// Package witnessmodel checks an abstract model of the witness protocol by visiting all of its states within small
// bounds. It shares no code with the product, so it checks the rules of docs/witnesses.md and not their
// implementation, which the simulation does.
package witnessmodel
