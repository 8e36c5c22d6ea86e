package pgserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// StandbyName is the application name and the physical slot of a server's only standby.
const StandbyName = "standby"

// StartAsStandby replaces the data directory with a base backup of primary, starts the server, and waits
// until it is the synchronous standby of primary. From PostgreSQL 17 it also synchronizes failover slots.
func (s *Server) StartAsStandby(ctx context.Context, primary *Server) error {
	if err := s.Wipe(); err != nil {
		return err
	}
	if err := primary.recreateStandbySlot(ctx, StandbyName); err != nil {
		return err
	}
	source := primary.formatConnectionInfo()
	if err := s.receiveBaseBackup(ctx, source, "none"); err != nil {
		return err
	}
	if err := errors.Join(s.writeStandbySettings(ctx, primary, source), s.copyInheritedSlot(primary)); err != nil {
		return err
	}
	if err := s.Start(ctx); err != nil {
		return err
	}
	if err := primary.AlterSystem(ctx, "synchronous_standby_names", StandbyName); err != nil {
		return err
	}
	return primary.WaitUntil(ctx, "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"+
		" OR pg_is_in_recovery() AND application_name = '"+StandbyName+"')")
}

// StartAsClone replaces the data directory with a base backup of original, and starts the server as an independent
// primary. With shouldPromote it is a standby first, and therefore begins a new timeline.
func (s *Server) StartAsClone(ctx context.Context, original *Server, shouldPromote bool) error {
	if err := s.Wipe(); err != nil {
		return err
	}
	if err := s.receiveBaseBackup(ctx, original.formatConnectionInfo(), "stream"); err != nil {
		return err
	}
	err := errors.Join(s.writeFile("postgresql.auto.conf", ""), s.copyInheritedSlot(original))
	if err == nil && shouldPromote {
		err = s.writeFile("standby.signal", "")
	}
	if err == nil {
		err = s.Start(ctx)
	}
	if err != nil || !shouldPromote {
		return err
	}
	return s.Promote(ctx)
}

// StartAsFollower replaces the data directory with a base backup of upstream, and starts the server as its asynchronous
// standby. name is that of its connection and its slot.
func (s *Server) StartAsFollower(ctx context.Context, upstream *Server, name string) error {
	if err := s.Wipe(); err != nil {
		return err
	}
	if err := upstream.recreateStandbySlot(ctx, name); err != nil {
		return err
	}
	source := upstream.formatConnectionInfo()
	if err := s.receiveBaseBackup(ctx, source, "none"); err != nil {
		return err
	}
	source += fmt.Sprintf(" password=%s application_name=%s", upstream.config.Password, name)
	settings := fmt.Sprintf("primary_conninfo = %s\nprimary_slot_name = '%s'\n", quoteLiteral(source), name)
	err := errors.Join(s.writeFile("postgresql.auto.conf", settings), s.writeFile("standby.signal", ""), s.copyInheritedSlot(upstream))
	if err != nil {
		return err
	}
	return s.Start(ctx)
}

func (s *Server) formatConnectionInfo() string {
	return fmt.Sprintf("host=%s port=%d user=%s dbname=%s sslmode=disable",
		s.getHost(), s.config.Port, Superuser, MaintenanceDatabase)
}

func (s *Server) receiveBaseBackup(ctx context.Context, source, walMethod string) error {
	return s.runProgram(ctx, "", "pg_basebackup", "--pgdata="+s.getProgramDataPath(), "--dbname="+source,
		"--checkpoint=fast", "--wal-method="+walMethod, "--no-sync", "--no-manifest", "--no-verify-checksums")
}

// recreateStandbySlot replaces the physical slot, whose previous user may have let it become invalid.
func (s *Server) recreateStandbySlot(ctx context.Context, name string) error {
	slot := "FROM pg_replication_slots WHERE slot_name = '" + name + "'"
	if err := s.WaitUntil(ctx, "NOT EXISTS (SELECT "+slot+" AND active)"); err != nil {
		return err
	}
	_, err := s.RunSQL(ctx, MaintenanceDatabase, "SELECT pg_drop_replication_slot(slot_name) "+slot,
		"SELECT pg_create_physical_replication_slot('"+name+"', true)")
	return err
}

func (s *Server) writeStandbySettings(ctx context.Context, primary *Server, source string) error {
	source += fmt.Sprintf(" password=%s application_name=%s", primary.config.Password, StandbyName)
	// synchronous_standby_names takes effect at promotion, so that no commit is acknowledged from one disk.
	settings := fmt.Sprintf("primary_conninfo = %s\nprimary_slot_name = '%[2]s'\nsynchronous_standby_names = '%[2]s'\n",
		quoteLiteral(source), StandbyName)
	// The rebuild of the old primary forces a checkpoint, which would remove the WAL that a resync reads after a
	// failover.
	settings += "wal_keep_size = '64MB'\n"
	majorVersion, err := primary.RunSQL(ctx, MaintenanceDatabase, "SELECT current_setting('server_version_num')::int / 10000")
	switch {
	case err != nil:
		return err
	case majorVersion == "16":
		settings += "hot_standby_feedback = 'on'\n"
	case majorVersion > "16" && s.config.Settings["sync_replication_slots"] != "off":
		settings += "sync_replication_slots = 'on'\nhot_standby_feedback = 'on'\n"
	}
	if err := s.writeFile("postgresql.auto.conf", settings); err != nil {
		return err
	}
	return s.writeFile("standby.signal", "")
}

func (s *Server) copyInheritedSlot(primary *Server) error {
	if s.config.InheritedSlot == "" {
		return nil
	}
	slotDirectory := filepath.Join("pg_replslot", s.config.InheritedSlot)
	slotPath := filepath.Join(s.config.DataDirectory, slotDirectory)
	if err := errors.Join(os.Mkdir(slotPath, 0o700), setServerOwner(slotPath)); err != nil {
		return err
	}
	primaryFiles := os.DirFS(primary.config.DataDirectory)
	walNames, _ := fs.Glob(primaryFiles, "pg_wal/0*")
	for _, name := range append(walNames, filepath.Join(slotDirectory, "state")) {
		content, err := fs.ReadFile(primaryFiles, name)
		if err == nil {
			err = s.writeFile(name, string(content))
		}
		if err != nil {
			return fmt.Errorf("copy slot %s: %w", s.config.InheritedSlot, err)
		}
	}
	return nil
}

// Promote makes a running standby a primary. Its commits wait until it has a standby of its own, or until
// synchronous_standby_names is cleared.
func (s *Server) Promote(ctx context.Context) error {
	if _, err := s.RunSQL(ctx, MaintenanceDatabase, "SELECT pg_promote(false)"); err != nil {
		return err
	}
	return s.WaitUntil(ctx, "NOT pg_is_in_recovery()")
}
