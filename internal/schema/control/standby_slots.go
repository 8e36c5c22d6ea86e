package control

import "fmt"

// FormatCanKeepSlots returns an SQL condition that holds on a standby on which an agent may create slots. Without feedback, the
// primary's VACUUM would invalidate them. Without a limit, they would fill the standby's disk once the agent has stopped.
func FormatCanKeepSlots(allowsUnlimitedSize bool) string {
	return fmt.Sprintf(
		"current_setting('hot_standby_feedback')::boolean AND (current_setting('max_slot_wal_keep_size') <> '-1' OR %t)",
		allowsUnlimitedSize)
}
