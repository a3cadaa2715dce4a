package referee

func (h host) IsQuorumRejoining() bool { return h.replica.IsQuorumRejoining() }
