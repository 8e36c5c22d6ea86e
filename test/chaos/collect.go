package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/dev/devcluster"
	"lagproof.dev/lagproof/test/chaos/history"
	"lagproof.dev/lagproof/test/harness"
	"lagproof.dev/lagproof/test/oracle"
)

const historyFileName = "history.json"

// collectHistory adds the mismatches, the logged verdicts and the WAL of every copy. It kills the agents first,
// so that no copy advances while another is read.
func (r *run) collectHistory(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	var list harness.MismatchList
	if err := r.runJSONCommand(ctx, &list, "mismatches"); err != nil && r.history.HasConverged {
		return err
	}
	r.history.Mismatches = list.Mismatches
	for _, shard := range r.endpoints.Shards {
		for _, endpoints := range shard.Copies {
			if err := r.runDev(ctx, "fault", "kill", endpoints.Node, onlyProcessOption); err != nil {
				return err
			}
		}
	}
	reportedCount := len(r.history.Verdicts)
	for node, content := range harness.ReadNodeLogs(r.directory) {
		addNodeLog(&r.history, node, findShardName(r.endpoints, node), content)
		for name, message := range coveredMessages {
			r.coverage[name] += bytes.Count(content, []byte(`"msg":"`+message))
		}
	}
	if r.history.HasConverged && len(r.history.Verdicts) == reportedCount {
		return errors.New(`no node logged a line with "msg":"verdict"`)
	}
	if r.schedule.isPeakLoad {
		return nil
	}
	var group errgroup.Group
	for _, shard := range r.endpoints.Shards {
		for site := range shard.Copies {
			group.Go(func() error { return r.recordDisks(ctx, shard, site) })
		}
	}
	return group.Wait()
}

// coveredMessages has, by a key of the coverage, the prefix of a log message that shows that a run has reached a path.
var coveredMessages = map[string]string{
	"large transactions written before their commit": "committed a large transaction that was written in advance",
	"such writes that were rolled back":              "a large transaction is not written before its commit",
	"gaps that the log filled":                       "starting a new log generation with the rows",
	"gaps that needed a resync":                      "starting a new log generation; every copy",
	"adoptions":                                      "adopted the database",
	"interrupted index builds":                       "an index build was interrupted",
}

const indexDeletionMessage = "deleting the digest index"

// alarmMessages are the prefixes of the log messages that become a history.Alarm.
var alarmMessages = []string{indexDeletionMessage, "the scrub found storage damage", "lagproof.position has a gap"}

// findShardName returns the shard of the agent named node, or "" if node is no agent.
func findShardName(endpoints devcluster.Endpoints, node string) string {
	for _, shard := range endpoints.Shards {
		for _, copyEndpoints := range shard.Copies {
			if copyEndpoints.Node == node {
				return shard.Name
			}
		}
	}
	return ""
}

// addNodeLog adds the verdicts and alarms in a node's log to record. An alarm's log entry names no shard, so it is
// attributed to nodeShard.
func addNodeLog(record *history.History, node, nodeShard string, content []byte) {
	for line := range bytes.Lines(content) {
		var entry struct {
			Operation, Error    string
			Time                time.Time
			Msg, Shard, Verdict string
			Position            int64
		}
		switch {
		case json.Unmarshal(line, &entry) != nil:
		case entry.Msg == "verdict":
			record.Verdicts = append(record.Verdicts, history.Verdict{
				Shard: entry.Shard, Position: entry.Position, Verdict: entry.Verdict, Origin: node, At: entry.Time,
			})
		case slices.ContainsFunc(alarmMessages, func(prefix string) bool {
			return strings.HasPrefix(entry.Msg, prefix)
		}):
			record.Alarms = append(record.Alarms, history.Alarm{
				Shard: nodeShard, Node: node, Message: entry.Msg, At: entry.Time,
			})
		case entry.Operation == "maintain the digest index" && len(record.Alarms) > 0:
			last := &record.Alarms[len(record.Alarms)-1]
			if last.Node == node && last.Cause == "" && strings.HasPrefix(last.Message, indexDeletionMessage) {
				last.Cause = entry.Error
			}
		}
	}
}

// compareStoredRows checks the last match against the tables themselves, and the rebuilt rows against the stored ones.
func (r *run) compareStoredRows(ctx context.Context) error {
	var differences []error
	for _, shard := range r.endpoints.Shards {
		sourceDSN := shard.Copies[devcluster.SourceSite].DSN
		for _, site := range devcluster.Sites[1:] {
			if err := oracle.CompareTables(ctx, sourceDSN, shard.Copies[site].DSN); err != nil {
				differences = append(differences, fmt.Errorf("%s at %s, after the last match: %w",
					shard.Name, site, err))
			}
		}
		if r.schedule.setupSQL != "" {
			differences = append(differences, compareIndexes(ctx, shard))
		}
		if r.schedule.isPeakLoad {
			continue
		}
		connection, err := pgx.Connect(ctx, sourceDSN)
		if err != nil {
			return err
		}
		_, stored, err := history.ReadSnapshot(ctx, connection)
		differences = append(differences, err, connection.Close(ctx))
		var rebuilt history.Digest
		for _, disk := range r.history.Disks {
			if disk.Shard == shard.Name && disk.Site == devcluster.SourceSite {
				rebuilt = disk.Commits[len(disk.Commits)-1].Digest
			}
		}
		if rebuilt != stored {
			differences = append(differences,
				fmt.Errorf("the stored rows of %s differ from those that its WAL describes", shard.Name))
		}
	}
	return errors.Join(differences...)
}

func compareIndexes(ctx context.Context, shard devcluster.ShardEndpoints) error {
	const indexesSQL = `SELECT string_agg(definition, '; ' ORDER BY definition)
		FROM pg_index JOIN pg_class ON pg_class.oid = indrelid,
			format('%s (valid: %s)', pg_get_indexdef(indexrelid), indisvalid) AS definition
		WHERE relnamespace = 'public'::regnamespace`
	definitions := make([]string, len(devcluster.Sites))
	for index, site := range devcluster.Sites {
		if err := queryRow(ctx, shard.Copies[site].DSN, indexesSQL, &definitions[index]); err != nil {
			return err
		}
		if definitions[index] != definitions[0] {
			return fmt.Errorf("%s at %s has the indexes %s; expected %s", shard.Name, site, definitions[index], definitions[0])
		}
	}
	return nil
}

func saveHistory(path string, record *history.History) error {
	content, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
