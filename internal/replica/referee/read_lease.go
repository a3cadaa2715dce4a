package referee

// CheckReadLease returns a *refusal.Error unless the witnesses have recently shown that no disaster recovery has
// replaced the replica's ledger. It must follow the read. It is safe outside a loop whose clock is.
func (n *Node) CheckReadLease() error {
	return n.witnessCondition.Load().CheckLease(n.options.Loop.Now())
}
