package layout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsKeepTheDatabaseNamesThatAreUnique(t *testing.T) {
	configuration, err := NewConfig(Options{
		Sources: []string{"host=old dbname=billing", "host=old1 dbname=app", "host=old2 dbname=app", "host=old user=crm"},
		Targets: []string{"host=new dbname=a", "host=new dbname=b", "host=new dbname=c", "host=new dbname=d"},
	}, func() (int, error) { return 1, nil })
	require.NoError(t, err)
	var names []string
	for _, shard := range configuration.Shards {
		names = append(names, shard.Database)
	}
	require.Equal(t, []string{"billing", "shard1", "shard2", "crm"}, names)
}
