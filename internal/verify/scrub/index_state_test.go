package scrub

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/readiness"
	"lagproof.dev/lagproof/internal/topology"
)

func TestOnlyAnIndexBuiltOnTheCurrentStorageIsEvidence(t *testing.T) {
	now := time.Now()
	defineIndex := func(name string, fileNode uint32) indexDefinition {
		return indexDefinition{indexFile: indexFile{OID: 1, FileNode: fileNode}, Name: name}
	}
	server := serverStorage{Identity: "server", ValidFrom: now.Add(-time.Hour)}
	unchecked := readiness.Condition{Name: "scrub:replica"}
	var state indexState
	state.replaceIndexes([]indexDefinition{defineIndex("existing", 1)}, now.Add(-time.Minute))
	state.replaceIndexes([]indexDefinition{defineIndex("existing", 1), defineIndex("built", 2)}, now)

	conditions := state.listConditions(server, time.Hour, unchecked)
	require.Len(t, conditions, 1)
	require.Equal(t, "the scrub has yet to check 1 index, such as existing", conditions[0].Message)
	require.Equal(t, "scrub:replica", conditions[0].Name)
	require.Contains(t, state.listConditions(server, time.Second, unchecked)[0].Message, "2 indexes")
	require.Contains(
		t, state.listConditions(serverStorage{Identity: "restarted", ValidFrom: now}, time.Hour, unchecked)[0].Message,
		"2 indexes",
	)

	formerPrimary := state
	formerPrimary.ListedAsPrimaryAt = now.Add(-time.Minute)
	require.Empty(t, formerPrimary.listConditions(server, time.Hour, unchecked))
	require.Len(t, formerPrimary.listConditions(server, time.Second, unchecked), 1)
	require.Len(t, formerPrimary.listConditions(serverStorage{Identity: "restarted", ValidFrom: now}, time.Hour, unchecked), 1)

	state.Indexes[0].limitation, state.Indexes[1].IsDamaged = "of its type", true
	conditions = state.listConditions(server, time.Hour, unchecked)
	require.Equal(t, "index:existing", conditions[0].Name)
	require.Empty(t, conditions[1].Name, "damage cannot be accepted")
}

func TestCheckOfAnEarlierReleaseIsNoEvidence(t *testing.T) {
	t.Parallel()
	var state indexState
	require.NoError(t, json.Unmarshal([]byte(`{"listed_at": "2025-01-01T00:00:00Z", "indexes": [
		{"oid": 1, "file_node": 1, "verified_at": "2025-01-01T00:00:00Z"},
		{"oid": 2, "file_node": 2, "verified_at": "2025-01-01T00:00:00Z"}]}`), &state))
	definitions := []indexDefinition{
		{indexFile: indexFile{OID: 1, FileNode: 1}, AccessMethod: "btree"},
		{indexFile: indexFile{OID: 2, FileNode: 2}, AccessMethod: "gin"},
	}
	require.True(t, state.replaceIndexes(definitions, time.Now()))
	require.Zero(t, state.Indexes[0].VerifiedAt)
	require.NotZero(t, state.Indexes[1].VerifiedAt, "that of a build")

	state.Indexes[0].VerifiedAt = time.Now()
	require.False(t, state.replaceIndexes(definitions, time.Now()))
	require.NotZero(t, state.Indexes[0].VerifiedAt)
}

func TestRestartCanBeAcceptedOnlyWithChecksumsAndUntilTheNextOne(t *testing.T) {
	t.Parallel()
	service := newTestScheduler(time.Now()).service
	service.env.Node.Site = "replica"
	require.Empty(t, service.describeRestart(serverStorage{Identity: "first"}).Name)

	condition := service.describeRestart(serverStorage{Identity: "first", hasChecksums: true})
	var state topology.State
	state.AddAcceptance(topology.Acceptance{Name: "scrub:replica"}, condition)
	require.True(t, state.IsConditionAccepted(condition))
	require.False(t, state.IsConditionAccepted(service.describeRestart(serverStorage{Identity: "second", hasChecksums: true})))
}
