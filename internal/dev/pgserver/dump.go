package pgserver

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// roleDefinitionPattern matches the statements of pg_dumpall that create a role or set its attributes.
var roleDefinitionPattern = regexp.MustCompile(`(?m)^(?:CREATE ROLE (\w+)|ALTER ROLE (\w+) WITH .*);$`)

// RestoreRoles copies the roles of original, except the attributes of Superuser and of existingRoles.
func (s *Server) RestoreRoles(ctx context.Context, original *Server, existingRoles ...string) error {
	const fileName = "roles.sql"
	err := s.runProgram(ctx, "", "pg_dumpall", "--roles-only", "--no-sync",
		"--file="+filepath.Join(s.getProgramDataPath(), fileName), "--dbname="+original.formatConnectionInfo())
	if err != nil {
		return err
	}
	scriptPath := filepath.Join(s.config.DataDirectory, fileName)
	script, err := os.ReadFile(scriptPath)
	if err = errors.Join(err, os.Remove(scriptPath)); err != nil {
		return err
	}
	input := roleDefinitionPattern.ReplaceAllStringFunc(string(script), func(statement string) string {
		match := roleDefinitionPattern.FindStringSubmatch(statement)
		if name := match[1] + match[2]; name == Superuser || slices.Contains(existingRoles, name) {
			return ""
		}
		return statement
	})
	return s.runProgram(ctx, input, "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1",
		"--dbname="+s.formatConnectionInfo()+" dbname="+MaintenanceDatabase)
}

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
