package change

// XID is a transaction ID that does not wrap around. Its low half is PostgreSQL's 32-bit ID, and its high half is that
// ID's epoch plus one. A high half of zero means that the epoch is unknown, as in a physical WAL record or in data that
// was stored before version 4 of the protocol.
type XID uint64

// NewXID converts PostgreSQL's 64-bit transaction ID, an xid8.
func NewXID(fullXID uint64) XID { return XID(fullXID + 1<<32) }

// HasEpoch reports whether the epoch is known.
func (x XID) HasEpoch() bool { return x>>32 != 0 }

// Widen returns the xid8. Without an epoch, that is the one nearest to the xid8 reference, so it is right only within
// 2^31 transactions. The result is negative for an ID that would precede the first epoch.
func (x XID) Widen(reference uint64) int64 {
	if x.HasEpoch() {
		return int64(x - 1<<32)
	}
	return int64(reference) + int64(int32(uint32(x)-uint32(reference)))
}
