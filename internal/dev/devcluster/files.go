package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// Entries of a cluster's directory.
const (
	ConfigFileName = "lagproof.yaml"
	// LogDirectoryName holds NODE.log for each node, and one log for each PostgreSQL server.
	LogDirectoryName = "logs"

	endpointsFileName    = "endpoints.json"
	secretsDirectoryName = "secrets"
	dataDirectoryName    = "data"
	lockFileName         = "supervisor.lock"
	supervisorFileName   = "supervisor.json"
)

// clusterEntries must not exist before a cluster is created, and are removed if its creation fails.
var clusterEntries = []string{ConfigFileName, endpointsFileName, secretsDirectoryName, dataDirectoryName}

// Endpoints is the content of endpoints.json.
type Endpoints struct {
	Shards []ShardEndpoints `json:"shards"`
}

// ShardEndpoints holds the superuser connection strings of one shard.
type ShardEndpoints struct {
	Name string `json:"name"`
	// Gateway reaches the current primary through the gateway of SourceSite.
	Gateway string                   `json:"gateway"`
	Copies  map[string]CopyEndpoints `json:"copies"`
}

// CopyEndpoints describes one shard at one site.
type CopyEndpoints struct {
	// DSN connects directly to the copy, also after a failover.
	DSN  string `json:"dsn"`
	Node string `json:"node"`
	// DataDirectory is that of the copy's PostgreSQL server. A failover changes it.
	DataDirectory string `json:"data_directory"`
	// Gateway reaches the current primary through this site's gateway, and ReadGateway this copy.
	Gateway     string `json:"gateway"`
	ReadGateway string `json:"read_gateway"`
}

// ReadEndpoints reads the endpoints of the cluster in directory.
func ReadEndpoints(directory string) (Endpoints, error) {
	var endpoints Endpoints
	content, err := os.ReadFile(filepath.Join(directory, endpointsFileName))
	if err == nil {
		err = json.Unmarshal(content, &endpoints)
	}
	if err != nil {
		return endpoints, fmt.Errorf("no local cluster in %s: %w", directory, err)
	}
	return endpoints, nil
}

// GetLogPath returns the log file of a node of the cluster in directory.
func GetLogPath(directory, name string) string {
	return filepath.Join(directory, LogDirectoryName, name+".log")
}

// GetNodeDirectory returns the data directory of a node's lagproof process.
func GetNodeDirectory(directory, name string) string {
	return filepath.Join(directory, dataDirectoryName, name)
}
