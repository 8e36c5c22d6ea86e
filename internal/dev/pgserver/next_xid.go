package pgserver

import (
	"context"
	"fmt"
	"path/filepath"
)

// A file of pg_xact has two bits for each transaction.
const (
	commitLogFileSize    = 256 << 10
	xidsPerCommitLogFile = 4 * commitLogFileSize
)

// SetNextXID makes a stopped server continue with the xid8 nextXID. Every row must have been frozen.
func (s *Server) SetNextXID(ctx context.Context, nextXID uint64) error {
	xid := uint32(nextXID)
	err := s.writeFile(filepath.Join("pg_xact", fmt.Sprintf("%04X", xid/xidsPerCommitLogFile)), string(make([]byte, commitLogFileSize)))
	if err != nil {
		return err
	}
	return s.runProgram(ctx, "", "pg_resetwal", fmt.Sprint("--epoch=", nextXID>>32), fmt.Sprint("--next-transaction-id=", xid),
		fmt.Sprint("--oldest-transaction-id=", xid), s.getProgramDataPath())
}
