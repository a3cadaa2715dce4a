package kvtest

// CloneDurable is Clone for only the synced commits.
func (m *Memory) CloneDurable() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return newMemoryAt(m.synced)
}
