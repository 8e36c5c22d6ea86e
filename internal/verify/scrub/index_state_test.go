package scrub

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnIndexBuiltOnTheCurrentStorageIsEvidence(t *testing.T) {
	now := time.Now()
	defineIndex := func(name string, fileNode uint32) indexDefinition {
		return indexDefinition{indexFile: indexFile{OID: 1, FileNode: fileNode}, Name: name}
	}
	server := serverStorage{Identity: "server", ValidFrom: now.Add(-time.Hour)}
	var state indexState
	state.replaceIndexes([]indexDefinition{defineIndex("existing", 1)}, now.Add(-time.Minute))
	state.replaceIndexes([]indexDefinition{defineIndex("existing", 1), defineIndex("built", 2)}, now)

	conditions := state.listConditions(server, time.Hour)
	require.Len(t, conditions, 1)
	require.Equal(t, "the scrub has yet to check 1 index, such as existing", conditions[0].Message)
	require.Empty(t, conditions[0].Name)
	require.Contains(t, state.listConditions(server, time.Second)[0].Message, "2 indexes")
	require.Contains(
		t, state.listConditions(serverStorage{Identity: "restarted", ValidFrom: now}, time.Hour)[0].Message,
		"2 indexes",
	)

	state.Indexes[0].limitation, state.Indexes[1].IsDamaged = "of its type", true
	conditions = state.listConditions(server, time.Hour)
	require.Equal(t, "index:existing", conditions[0].Name)
	require.Empty(t, conditions[1].Name, "damage cannot be accepted")
}
