package config

// Repair modes.
const (
	RepairModeAuto   = "auto"
	RepairModeManual = "manual"
)

// Repair configures the repair of mismatches.
type Repair struct {
	// Mode is auto to repair replicas without an operator, or manual to wait for the repair command.
	// A resync is automatic in both.
	Mode string `yaml:"mode" validate:"oneof=auto manual"`
	// Rate limits the uncompressed bytes per second that each copy receives. Zero is unlimited.
	Rate ByteSize `yaml:"rate"`
	// MaxConcurrency is the number of copies in the cluster that a large repair may write at one time.
	MaxConcurrency int `yaml:"max_concurrency" validate:"positive"`
	// MaxRewriteSize is the size of the largest table that repair rewrites, under an exclusive lock, to drop an
	// unreadable page.
	MaxRewriteSize ByteSize `yaml:"max_rewrite_size"`
}

func newDefaultRepair() Repair {
	return Repair{Mode: RepairModeAuto, MaxConcurrency: 8, MaxRewriteSize: 1 << 30}
}
