package tablesql

import "fmt"

// FormatWrittenSince returns the condition that the row with the alias "stored" was written by transaction oldestXID or
// a later one. Freezing keeps the xmin of a row, so a row that is 2^32 transactions older can also meet it.
func FormatWrittenSince(oldestXID uint32) string {
	return fmt.Sprintf("pg_catalog.age(stored.xmin) BETWEEN 0 AND pg_catalog.age('%d'::pg_catalog.xid)", oldestXID)
}
