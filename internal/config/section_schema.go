package config

import "time"

// Schema selects the objects that a migration covers, and controls how their definitions move.
type Schema struct {
	// Exclude lists tables whose rows are neither copied, fenced nor verified, such as public.cache or
	// "My Schema".cache. Targets get their definitions only. pg_catalog.pg_largeobject excludes large objects.
	// catalog.Selection has the other forms of an entry. After start, only lagproof selection reads the two lists.
	Exclude []string `yaml:"exclude"`
	// Include, unless it is empty, excludes every existing table that it does not list.
	Include []string `yaml:"include"`
	// AllowAllTablesPublications lets the migration start although a publication FOR ALL TABLES may be in use.
	// Its consumers then receive the changes of schema lagproof, on which a PostgreSQL subscriber stops.
	AllowAllTablesPublications bool `yaml:"allow_all_tables_publications"`
	// AllowPrivilegedFunctions lets a table's functions run as lagproof's role
	// if the table's owner cannot call them or cannot write every row.
	AllowPrivilegedFunctions bool `yaml:"allow_privileged_functions"`
	// AllowUnlimitedSlotSize lets the migration start although max_slot_wal_keep_size is -1, which some providers fix.
	// The primary's disk then fills if every log store stays down.
	AllowUnlimitedSlotSize bool `yaml:"allow_unlimited_slot_size"`
	// GuardDirectCommits makes the commit of a direct client wait for the synchronous standby even if that client
	// lowers synchronous_commit after its last write, so that a failover cannot lose the transaction. It is off because
	// its deferred trigger triples the processor time of a one-row transaction, and such a client gets the
	// same asynchronous commit without lagproof. Turn it on if a client does that and must not lose those commits.
	// See journal/decisions/fence-shortcut.md.
	GuardDirectCommits bool `yaml:"guard_direct_commits"`
	// PgDump is the pg_dump program on the agents. It must be at least as new as the server.
	PgDump string `yaml:"pg_dump"`
	// LockTimeout is the longest that the application's writes queue behind the first attempt of start or
	// uninstall to lock a table. The periodic schema comparison waits as long for one.
	LockTimeout time.Duration `yaml:"lock_timeout" validate:"positive"`
	// MaxLockTimeout is the limit up to which each failed attempt doubles LockTimeout.
	MaxLockTimeout time.Duration `yaml:"max_lock_timeout" validate:"positive"`
	// LockRetryTimeout is how long start and uninstall keep trying without locking any further table.
	LockRetryTimeout time.Duration `yaml:"lock_retry_timeout" validate:"positive"`
	// IndexWorkers is the number of indexes that a target builds at once after the initial copy.
	IndexWorkers int `yaml:"index_workers" validate:"positive"`
	// IndexMemory is the maintenance_work_mem of each of those builds.
	IndexMemory ByteSize `yaml:"index_memory" validate:"positive"`
}

func newDefaultSchema() Schema {
	return Schema{
		PgDump:           "pg_dump",
		LockTimeout:      50 * time.Millisecond,
		MaxLockTimeout:   5 * time.Second,
		LockRetryTimeout: time.Minute,
		IndexWorkers:     4,
		IndexMemory:      256 << 20,
	}
}
