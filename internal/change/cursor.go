package change

// Cursor identifies the last transaction that a reader of a replication slot processed. If XID is zero it is only a
// location in the WAL. The zero Cursor is wherever the slot is.
type Cursor struct {
	CommitLSN LSN `json:"commit_lsn"`
	// CommitMicroseconds is the commit time since the Unix epoch.
	CommitMicroseconds int64  `json:"commit_microseconds"`
	XID                uint32 `json:"xid"`
}

// GetCursor returns the Cursor of a reader that has processed every fragment of the transaction.
func (t *Transaction) GetCursor() Cursor {
	return Cursor{CommitLSN: t.CommitLSN, CommitMicroseconds: t.CommitTime.UnixMicro(), XID: uint32(t.XID)}
}
