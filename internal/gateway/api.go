package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// PrepareEndpoint opens server connections at the target site, so that the cutover does not wait for them.
	// It fails with rpc.CodeRefused if the gateway or a connected client cannot log in to the target.
	PrepareEndpoint rpc.Endpoint[PrepareRequest, PrepareResponse] = "/gateway/prepare"
	// DrainEndpoint holds the new transactions of the sessions that would delay the hold, until that or the decision, and
	// returns when their open ones have finished. It fails with rpc.CodeRefused if they do not.
	DrainEndpoint rpc.Endpoint[DrainRequest, rpc.Empty] = "/gateway/drain"
	// HoldEndpoint holds new transactions on every shard and returns when the open ones have finished.
	// It fails with rpc.CodeRefused if some are still open after the timeout.
	HoldEndpoint rpc.Endpoint[HoldRequest, rpc.Empty] = "/gateway/hold"
	// MoveChannelsEndpoint follows the hold, and must return before the commit. It makes the connections to the target listen
	// on their sessions' channels.
	MoveChannelsEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/gateway/move-channels"
	// ReplayStatesEndpoint starts to update those connections, which the first transaction of each would otherwise do. That
	// loads the source, so it follows the source's vote.
	ReplayStatesEndpoint rpc.Endpoint[rpc.Empty, rpc.Empty] = "/gateway/replay-states"
	// MeasureReleaseEndpoint takes an attempt, and returns once the transactions that its hold queued have ended.
	MeasureReleaseEndpoint rpc.Endpoint[uint64, []Release] = "/gateway/measure-release"
	// InspectEndpoint asks each session for state that cannot move, and returns the resulting status.
	InspectEndpoint rpc.Endpoint[InspectRequest, Status] = "/gateway/inspect"
)

// InspectRequest selects the cutover whose effect on the sessions is reported.
type InspectRequest struct {
	// TargetSite, unless empty, is asked whether it accepts the sessions' settings.
	TargetSite string `json:"target_site,omitempty"`
}

// PrepareRequest announces a cutover attempt.
type PrepareRequest struct {
	Attempt    uint64 `json:"attempt"`
	TargetSite string `json:"target_site"`
	// MaxPause, if positive, makes the call fail with rpc.CodeRefused if a transaction has already been
	// open for longer, unless a drain would wait for it. A hold would probably stall every client and then fail.
	MaxPause time.Duration `json:"max_pause"`
	// IsDryRun is set if no attempt follows.
	IsDryRun bool `json:"is_dry_run,omitempty"`
}

// PrepareResponse tells the driver what else precedes the hold.
type PrepareResponse struct {
	// NeedsDrain is false if the gateway knows of no transaction that a drain would treat specially.
	NeedsDrain bool `json:"needs_drain,omitempty"`
}

// DrainRequest starts or continues the first stage of the hold of Attempt.
type DrainRequest struct {
	Attempt  uint64        `json:"attempt"`
	MaxPause time.Duration `json:"max_pause"`
	// PrecedesHold adds the sessions that have blocked an earlier hold to those that run long transactions.
	PrecedesHold bool `json:"precedes_hold"`
}

// HoldRequest starts a hold. The hold ends when the topology shows Attempt decided, or holdGracePeriod
// after Timeout. Each shard then resumes as soon as the fence of its primary accepts the current epoch.
type HoldRequest struct {
	Attempt uint64        `json:"attempt"`
	Timeout time.Duration `json:"timeout"`
}

// Release describes the end of a hold on a shard that had queued transactions.
type Release struct {
	Shard string `json:"shard"`
	// Pause lasted from the hold to the release, and Backlog until the queued transactions had ended.
	Pause   time.Duration `json:"pause"`
	Backlog time.Duration `json:"backlog"`
}

// Status is the state of one gateway.
type Status struct {
	ClientCount int           `json:"client_count"`
	IsDraining  bool          `json:"is_draining"`
	Shards      []ShardStatus `json:"shards"`
}

// ShardStatus describes a gateway's route to the primary of one shard.
type ShardStatus struct {
	Name  string `json:"name"`
	Site  string `json:"site"`
	Epoch uint64 `json:"epoch"`
	// IsHeld is true while new transactions wait for a cutover decision or for the fence.
	IsHeld       bool `json:"is_held"`
	ActiveCount  int  `json:"active_count"`
	WaitingCount int  `json:"waiting_count"`
	// UnmovableCount is the number of sessions that a cutover would end. UnmovableSessions lists the first of them.
	UnmovableCount    int                `json:"pinned_count"`
	UnmovableSessions []UnmovableSession `json:"unmovable_sessions,omitempty"`
	// CustomSettings lists the custom settings whose values follow a session to the new primary.
	CustomSettings []string `json:"custom_settings,omitempty"`
	// ServerProcessIDs are the pg_stat_activity.pid values of this gateway's connections to the primary.
	ServerProcessIDs []uint32 `json:"server_process_ids,omitempty"`
	// LongRunningProcessIDs are those of the sessions that run long transactions, which a cutover drains first.
	LongRunningProcessIDs []uint32 `json:"long_running_process_ids,omitempty"`
	LastError             string   `json:"last_error,omitempty"`
}

// UnmovableSession is a session with state that a cutover cannot move.
type UnmovableSession struct {
	// ProcessID is the pg_stat_activity.pid of its server connection.
	ProcessID       uint32   `json:"process_id"`
	Role            string   `json:"role"`
	ApplicationName string   `json:"application_name,omitempty"`
	ClientAddress   string   `json:"client_address"`
	MoveBlockers    []string `json:"obstacles"`
}

// DescribeSessions returns a line for each listed session that a cutover would end, and one for the custom settings.
func DescribeSessions(statuses []Status) (lines []string) {
	var settingNames []string
	for _, status := range statuses {
		for _, served := range status.Shards {
			settingNames = append(settingNames, served.CustomSettings...)
			for _, listed := range served.UnmovableSessions {
				lines = append(lines, fmt.Sprintf("a cutover will end the session of role %q, application %q, "+
					"from %s (%s, server process %d): it has %s",
					listed.Role, listed.ApplicationName, listed.ClientAddress, served.Name, listed.ProcessID,
					strings.Join(listed.MoveBlockers, ", ")))
			}
			if unlistedCount := served.UnmovableCount - len(served.UnmovableSessions); unlistedCount > 0 {
				lines = append(lines, fmt.Sprintf("a cutover will end %d further sessions of %s",
					unlistedCount, served.Name))
			}
		}
	}
	slices.Sort(settingNames)
	if len(settingNames) > 0 {
		lines = append(lines, "a cutover will move these custom settings; add any other to gateway.custom_settings: "+
			strings.Join(slices.Compact(settingNames), ", "))
	}
	return lines
}
