package pgserver

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// BinVariable is the environment variable that names the directory of PostgreSQL's programs.
const BinVariable = "LAGPROOF_POSTGRES_BIN"

// unprivilegedID is the user and group ("nobody") that runs the servers of root, whom PostgreSQL refuses.
const unprivilegedID = 65534

// FindBinDirectory returns the directory of PostgreSQL's server programs: the value of BinVariable, else the
// directory that pg_config reports, else the newest version in Debian's layout.
func FindBinDirectory(ctx context.Context) (string, error) {
	candidates := []string{os.Getenv(BinVariable)}
	if candidates[0] == "" {
		candidates, _ = filepath.Glob("/usr/lib/postgresql/[1-9][0-9]/bin")
		if output, err := exec.CommandContext(ctx, "pg_config", "--bindir").Output(); err == nil {
			candidates = append(candidates, strings.TrimSpace(string(output)))
		}
	}
	for _, directory := range slices.Backward(candidates) {
		if _, err := os.Stat(filepath.Join(directory, "initdb")); err == nil {
			return filepath.Abs(directory)
		}
	}
	return "", fmt.Errorf("no initdb in %q: install a PostgreSQL 13 to 18 server, or set %s to its bin directory",
		candidates, BinVariable)
}

// withCommand passes use a command that runs program on the data directory.
//
// Under root the program runs unprivileged, and reaches its data directory through an inherited descriptor.
// The directories above the data directory can therefore stay private to root.
func (s *Server) withCommand(ctx context.Context, program string, arguments []string, use func(*exec.Cmd) error) error {
	command := exec.CommandContext(ctx, filepath.Join(s.config.BinDirectory, program), arguments...)
	command.Dir = "/"
	if os.Geteuid() == 0 {
		directory, err := os.Open(s.config.DataDirectory)
		if err != nil {
			return err
		}
		defer func() { _ = directory.Close() }()
		command.ExtraFiles = []*os.File{directory}
		command.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID},
		}
	}
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "PGDATA=" + s.getProgramDataPath(), "LC_ALL=C", "TZ=UTC"}
	return use(command)
}

// getProgramDataPath returns the path by which the commands of withCommand reach the data directory.
func (s *Server) getProgramDataPath() string {
	if os.Geteuid() == 0 {
		return "/proc/self/fd/3"
	}
	return s.config.DataDirectory
}

// runProgram runs program on the data directory to completion, with input as its standard input.
func (s *Server) runProgram(ctx context.Context, input, program string, arguments ...string) error {
	return s.withCommand(ctx, program, arguments, func(command *exec.Cmd) error {
		command.Stdin = strings.NewReader(input)
		command.Env = append(command.Env, "PGPASSWORD="+s.config.Password)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s on %s: %w: %s", program, s.config.DataDirectory, err, output)
		}
		return nil
	})
}

// setServerOwner gives path to the user that runs the server.
func setServerOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	return os.Chown(path, unprivilegedID, unprivilegedID)
}
