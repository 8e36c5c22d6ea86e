package pgserver

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// RunScript runs the psql script at scriptPath in database as the superuser, and stops at its first error.
// Each of variables has the form NAME=VALUE.
func (s *Server) RunScript(ctx context.Context, database, scriptPath string, variables ...string) error {
	arguments := []string{
		"--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--file=" + scriptPath, "--host=" + s.getHost(),
		"--port=" + strconv.Itoa(s.config.Port), "--username=" + Superuser, "--dbname=" + database,
	}
	for _, variable := range variables {
		arguments = append(arguments, "--set="+variable)
	}
	command := exec.CommandContext(ctx, filepath.Join(s.config.BinDirectory, "psql"), arguments...)
	command.Env = append(os.Environ(), "PGPASSWORD="+s.config.Password, "PGCLIENTENCODING=UTF8")
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %s: %w: %s", scriptPath, err, strings.TrimSpace(errorOutput.String()))
	}
	return nil
}
