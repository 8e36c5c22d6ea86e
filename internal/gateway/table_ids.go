package gateway

import (
	"regexp"
	"strconv"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
)

// maxTableIDs bounds the entries of one session, since every temporary table has a new ID.
const maxTableIDs = 16384

var (
	errTableIDsChanged = protocol.NewFatalError(pgerrcode.AdminShutdown,
		"terminating connection because the primary changed and this session uses the object ID of a table "+
			"on the previous one; reconnect")
	objectIDPattern = regexp.MustCompile(`\b\d{5,10}\b`)
)

// tableIDs holds the table IDs of the RowDescription messages that a client has received. JDBC looks up column names
// by table ID and column number, caches them, and builds UPDATE statements from them. Both numbers differ between
// copies, so a session ends before it can apply an ID of one copy to another.
type tableIDs struct {
	origins map[uint32]*tableOrigin
	// overflow is the shared entry of all IDs beyond maxTableIDs.
	overflow *tableOrigin
}

type tableOrigin struct {
	// source is the copy that has described the ID, or nil if several have.
	source *upstream.Copy
	// isLookedUp is set once a catalog query of the client has contained the ID.
	isLookedUp bool
}

// newLateError returns cause for a response. The server has the statement by then, so the SQLSTATE must not suggest a retry.
func newLateError(cause *protocol.Error) error {
	return protocol.NewFatalError(pgerrcode.TransactionResolutionUnknown, "%s (the last statement may have committed)", cause.Message)
}

// getOrigin returns nil if the client has not received id.
func (t *tableIDs) getOrigin(id uint32) *tableOrigin {
	if origin := t.origins[id]; origin != nil || id < protocol.FirstUserObjectID {
		return origin
	}
	return t.overflow
}

// recordDescription fails if the client may have cached another meaning for an ID in description.
func (t *tableIDs) recordDescription(description *pgproto3.RowDescription, source *upstream.Copy) error {
	for _, field := range description.Fields {
		switch origin := t.getOrigin(field.TableOID); {
		case field.TableOID < protocol.FirstUserObjectID, origin != nil && origin.source == source:
		case origin != nil && origin.isLookedUp:
			return newLateError(errTableIDsChanged)
		case origin != nil:
			origin.source = nil
		case len(t.origins) == maxTableIDs:
			t.overflow = &tableOrigin{source: source}
		case t.origins == nil:
			t.origins = map[uint32]*tableOrigin{field.TableOID: {source: source}}
		default:
			t.origins[field.TableOID] = &tableOrigin{source: source}
		}
	}
	return nil
}

// recordLookup fails if the catalog query sql contains an ID that a copy other than source has described.
func (t *tableIDs) recordLookup(sql []byte, source *upstream.Copy) error {
	for _, digits := range objectIDPattern.FindAll(sql, -1) {
		id, _ := strconv.ParseUint(string(digits), 10, 32)
		if origin := t.getOrigin(uint32(id)); origin != nil {
			if origin.source != source {
				return errTableIDsChanged
			}
			origin.isLookedUp = true
		}
	}
	return nil
}
