package server

import (
	"os"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// machine is by default the kernel's id for this boot. Containers on one host share that, though each has a host name of its own.
// Machines that were made from one image don't, though they may share /etc/machine-id.
func (c Config) machine() placement.Machine {
	name := c.Machine
	if name == "" {
		boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		if name = string(boot); err != nil {
			name, _ = os.Hostname() // if that fails too, the machine is unknown
		}
	}
	if name == "" {
		return 0
	}
	return max(placement.Machine(quorum.HashName(name)), 1)
}
