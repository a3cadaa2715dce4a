package dkg

// MaxMemberSessions bounds the sessions of one replica that a member holds without an outcome. It refuses further ones.
const MaxMemberSessions = 2048
