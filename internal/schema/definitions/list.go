package definitions

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/catalog"
	"lagproof.dev/lagproof/internal/schema/dump"
)

//go:embed definition_parts.sql
var definitionPartsSQL string

// archiveEntryPattern matches a line of pg_restore --list. The description after the IDs is equal on every copy.
var archiveEntryPattern = regexp.MustCompile(`(?m)^\d+; \d+ \d+ (.*)$`)

// localEntryPattern matches the descriptions of lagproof's triggers, which each copy creates by itself, and of schema
// public, which each has already.
var localEntryPattern = regexp.MustCompile(
	`^(TRIGGER .* lagproof_(fence|encoding)|EVENT TRIGGER - [!~]?lagproof_\w+|SCHEMA - public|(COMMENT|ACL) - SCHEMA "?public"?) `)

// definition is an object, or a part of one, with the script that creates it. Both can be in any encoding.
type definition struct {
	Key    []byte `json:"key"`
	Script []byte `json:"script"`
	// parentKey, if not empty, belongs to the object that this is a part of.
	parentKey string
	// archiveEntry, if not empty, is the line of pg_restore --list from which Script is yet to be made.
	archiveEntry string
}

// definitionList holds the definitions of one copy. It uses an archive of pg_dump, because no pattern can find the end
// of an entry in a script, whose function bodies may hold any text.
type definitionList struct {
	definitions            []definition
	pgRestore, archivePath string
}

func (s *service) withDefinitions(ctx context.Context, connection *pgx.Conn, use func(*definitionList) error) error {
	directory, err := os.MkdirTemp("", "lagproof-definitions-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	pgDump := s.environment.Config.Schema.PgDump
	list := &definitionList{
		pgRestore: filepath.Join(filepath.Dir(pgDump), "pg_restore"), archivePath: filepath.Join(directory, "archive"),
	}
	command, err := dump.NewPgDumpCommand(ctx, pgDump, connection, "--format=custom", "--file="+list.archivePath)
	if err != nil {
		return err
	}
	if _, err := readOutput(command); err != nil {
		return err
	}
	entries, err := readOutput(exec.CommandContext(ctx, list.pgRestore, "--list", list.archivePath))
	if err != nil {
		return err
	}
	for _, match := range archiveEntryPattern.FindAllStringSubmatch(entries, -1) {
		if !localEntryPattern.MatchString(match[1]) {
			list.definitions = append(list.definitions, definition{Key: []byte(match[1]), archiveEntry: match[0]})
		}
	}
	var key, parentKey, script string
	err = pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL quote_all_identifiers = on"}, func(transaction pgx.Tx) error {
		rows, _ := transaction.Query(ctx, catalog.ExpandSQL(definitionPartsSQL))
		_, err := pgx.ForEachRow(rows, []any{&key, &parentKey, &script, nil}, func() error {
			list.definitions = append(list.definitions, definition{Key: []byte(key), Script: []byte(script), parentKey: parentKey})
			return nil
		})
		return err
	})
	if err != nil {
		return fmt.Errorf("list the columns and enum labels: %w", err)
	}
	return use(list)
}

// listMissing returns the definitions that a copy with knownKeys lacks.
func (l *definitionList) listMissing(ctx context.Context, knownKeys [][]byte) (missing []definition, err error) {
	isKnown := map[string]bool{}
	for _, key := range knownKeys {
		isKnown[string(key)] = true
	}
	for _, next := range l.definitions {
		if isKnown[string(next.Key)] || next.archiveEntry == "" && !isKnown[next.parentKey] {
			continue
		}
		if next.archiveEntry != "" {
			command := exec.CommandContext(ctx, l.pgRestore, "--no-tablespaces", "--use-list=/dev/stdin", "--file=-", l.archivePath)
			command.Stdin = strings.NewReader(next.archiveEntry + "\n")
			script, err := readOutput(command)
			if err != nil {
				return nil, err
			}
			next.Script = []byte(dump.AdaptScript(script))
		}
		missing = append(missing, next)
	}
	return missing, nil
}

func readOutput(command *exec.Cmd) (string, error) {
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run %s (see schema.pg_dump): %w: %s", command.Path, err, bytes.TrimSpace(standardError.Bytes()))
	}
	return string(output), nil
}
