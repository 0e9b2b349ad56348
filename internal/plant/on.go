//go:build planted && !production

package plant

import "os"

// Bug names the planted bug, if there is one.
var Bug = os.Getenv(Variable)
