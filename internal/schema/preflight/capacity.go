package preflight

import (
	_ "embed"
	"fmt"

	"lagproof.dev/lagproof/internal/config"
)

//go:embed sql/capacity.sql
var capacitySQL string

const (
	// serviceConnectionCount bounds the connections of an agent and its log stores that no configuration key sizes.
	serviceConnectionCount = 18
	// largeObjectConnectionCount applies to a shard with large objects.
	largeObjectConnectionCount = 6
	// gatewayConnectionCount is a gateway's monitor, its poll of the standby and the two connections of its catalog lease.
	gatewayConnectionCount = 4
	// slotsPerCopy is the log's slot and the hasher's. Parallel decoding uses up to parallelSlotsPerCopy.
	slotsPerCopy         = 2
	parallelSlotsPerCopy = 7
)

// Capacity holds the limits of a copy's server and their current use.
type Capacity struct {
	// ServerID is equal for the databases of one server.
	ServerID string `json:"server_id"`
	// ConnectionCount is max_connections without the reserved ones.
	ConnectionCount int `json:"connection_count"`
	// The client counts omit lagproof's own sessions.
	ServerClientCount   int `json:"server_client_count"`
	DatabaseClientCount int `json:"database_client_count"`
	// The limits are nil if there is none. RoleConnectionLimit is that of lagproof's role.
	RoleConnectionLimit     *int `json:"role_connection_limit"`
	DatabaseConnectionLimit *int `json:"database_connection_limit"`
	// The own counts are what lagproof already uses in this database.
	FreeSlotCount   int `json:"free_slot_count"`
	OwnSlotCount    int `json:"own_slot_count"`
	FreeSenderCount int `json:"free_sender_count"`
	OwnSenderCount  int `json:"own_sender_count"`
}

// Copy is one inspected database of a migration.
type Copy struct {
	Shard     string
	IsPrimary bool
	Facts     Facts
}

// demand is what copies need of their server.
type demand struct {
	copyCount, ownConnectionCount int
	// addedClientCount is the number of the application's connections that a cutover brings.
	addedClientCount int
	// slotCount and senderCount are those that the copies already have.
	slotCount, senderCount int
}

// CheckCapacity returns, for each of copies, the limits that are too low for all the copies on its server.
func CheckCapacity(copies []Copy, configuration *config.Config) [][]Finding {
	demands := make([]demand, len(copies))
	totals := map[string]demand{}
	for index, inspected := range copies {
		own := computeDemand(inspected, copies, configuration)
		serverID := inspected.Facts.Capacity.ServerID
		total := totals[serverID]
		demands[index], totals[serverID] = own, demand{
			total.copyCount + 1, total.ownConnectionCount + own.ownConnectionCount,
			total.addedClientCount + own.addedClientCount,
			total.slotCount + own.slotCount, total.senderCount + own.senderCount,
		}
	}
	findings := make([][]Finding, len(copies))
	for index, inspected := range copies {
		capacity := inspected.Facts.Capacity
		if capacity.ServerID == "" {
			continue
		}
		total := totals[capacity.ServerID]
		findings[index] = append(capacity.checkConnections(demands[index], total, configuration.Gateway),
			capacity.checkSlots(total)...)
		if inspected.Facts.IsInstalled {
			// An error would keep lagproof run from resuming the migration.
			for findingIndex := range findings[index] {
				findings[index][findingIndex].Severity = SeverityWarning
			}
		}
	}
	return findings
}

func computeDemand(inspected Copy, copies []Copy, configuration *config.Config) demand {
	var replicaCount, sessionCount, objectConnectionCount int
	for _, other := range copies {
		if other.Shard == inspected.Shard && other.IsPrimary {
			sessionCount = other.Facts.Capacity.DatabaseClientCount
			if other.Facts.LargeObjects.Count > 0 {
				objectConnectionCount = largeObjectConnectionCount
			}
		} else if other.Shard == inspected.Shard {
			replicaCount++
		}
	}
	gatewayCount := len(configuration.SelectNodes(config.RoleGateway, "", ""))
	// Each copy can become a replica, and the primary serves the initial copy of all others at once.
	workerCount := max(configuration.Apply.GetRequiredConnections(), configuration.Copy.Workers, configuration.Schema.IndexWorkers)
	result := demand{
		slotCount: inspected.Facts.Capacity.OwnSlotCount, senderCount: inspected.Facts.Capacity.OwnSenderCount,
	}
	switch {
	case inspected.IsPrimary:
		workerCount = max(workerCount, replicaCount*(configuration.Copy.Workers+1))
	case configuration.Gateway.PoolMode == config.PoolModeTransaction:
		result.addedClientCount = gatewayCount * configuration.Gateway.PoolSize
	default:
		result.addedClientCount = sessionCount
	}
	if !inspected.IsPrimary {
		// The initial copy loads, applies and builds indexes at once, but before the clients connect.
		copyCount := configuration.Apply.GetRequiredConnections() + configuration.Copy.Workers + configuration.Schema.IndexWorkers
		workerCount = max(workerCount, copyCount-result.addedClientCount)
	}
	result.ownConnectionCount = serviceConnectionCount + gatewayCount*gatewayConnectionCount + configuration.Scrub.Workers +
		workerCount + objectConnectionCount
	return result
}

func (c Capacity) checkConnections(own, total demand, gateway config.Gateway) (findings []Finding) {
	remedy := "Raise it, or lower copy.workers, apply.connections and scrub.workers. "
	if gateway.PoolMode == config.PoolModeTransaction {
		remedy += "With gateway.pool_mode: transaction, each gateway opens up to gateway.pool_size connections."
	} else {
		remedy += "With gateway.pool_mode: session, each client has its own connection; " +
			"transaction shares gateway.pool_size of them."
	}
	checkLimit := func(object string, limit *int, ownCount, clientCount int) {
		if limit != nil && ownCount+clientCount > *limit {
			findings = append(findings, newError(object, fmt.Sprintf("allows %d connections, but %d are needed: "+
				"up to %d for lagproof and %d for clients",
				*limit, ownCount+clientCount, ownCount, clientCount), remedy))
		}
	}
	checkLimit("max_connections", &c.ConnectionCount, total.ownConnectionCount,
		c.ServerClientCount+total.addedClientCount)
	// Superusers are exempt from this limit, but their sessions count toward it.
	checkLimit("the database's CONNECTION LIMIT", c.DatabaseConnectionLimit, own.ownConnectionCount,
		c.DatabaseClientCount+own.addedClientCount)
	checkLimit("the CONNECTION LIMIT of lagproof's role", c.RoleConnectionLimit, total.ownConnectionCount, 0)
	return findings
}

func (c Capacity) checkSlots(total demand) (findings []Finding) {
	const remedy = "Raise it and restart the server."
	checkLimit := func(setting string, availableCount int) {
		problem := fmt.Sprintf(
			"leaves %d free for lagproof, which needs %d for each of its %d databases on this server", availableCount,
			slotsPerCopy, total.copyCount,
		)
		if availableCount < slotsPerCopy*total.copyCount {
			findings = append(findings, newError(setting, problem, remedy))
		} else if availableCount < parallelSlotsPerCopy*total.copyCount {
			findings = append(findings, newWarning(setting,
				fmt.Sprintf("%s; with fewer than %d each, capture is slower or costs the server more",
					problem, parallelSlotsPerCopy),
				remedy))
		}
	}
	checkLimit("max_replication_slots", c.FreeSlotCount+total.slotCount)
	checkLimit("max_wal_senders", c.FreeSenderCount+total.senderCount)
	return findings
}
