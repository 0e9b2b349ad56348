//go:build !planted || production

package plant

// Bug names the planted bug, and this build has none.
const Bug = ""
