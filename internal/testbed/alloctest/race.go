//go:build race

package alloctest

// With the race detector, append(s, make(...)...) allocates twice, as in io.ReadAll and bytes.Buffer.
func init() { instrumentationFactor = 2 }
