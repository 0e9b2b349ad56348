//go:build !linux

package hangup

// GaveUp needs Linux. Elsewhere every caller is taken to be waiting.
func GaveUp(fd int, secure bool) bool { return false }
