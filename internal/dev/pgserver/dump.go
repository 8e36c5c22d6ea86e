package pgserver

import (
	"context"
	"errors"
	"os"
	"path/filepath"
)

// RestoreDump fills the empty database with a dump of the database of the same name on original.
func (s *Server) RestoreDump(ctx context.Context, original *Server, database string) error {
	const fileName = "seed.dump"
	dumpPath := filepath.Join(s.getProgramDataPath(), fileName)
	err := s.runProgram(ctx, "", "pg_dump", "--format=custom", "--compress=0", "--no-sync", "--file="+dumpPath,
		"--dbname="+original.formatConnectionInfo()+" dbname="+database)
	if err != nil {
		return err
	}
	err = s.runProgram(ctx, "", "pg_restore", "--exit-on-error", "--jobs=4",
		"--dbname="+s.formatConnectionInfo()+" dbname="+database, dumpPath)
	return errors.Join(err, os.Remove(filepath.Join(s.config.DataDirectory, fileName)))
}
