package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/verify"
	"lagproof.dev/lagproof/internal/verify/ledger"
)

const (
	maxIncidentCount = 50
	maxKeyCount      = 100
)

type incidentList struct {
	// Incidents holds the open incidents and then the repaired ones, newest first.
	Incidents []namedIncident `json:"incidents"`
	// OpenCount and TotalCount include the incidents beyond maxIncidentCount.
	OpenCount  int `json:"open_count"`
	TotalCount int `json:"total_count"`
	// SilentShards are the shards whose verifier did not answer.
	SilentShards []string `json:"silent_shards"`
}

type namedIncident struct {
	ledger.Incident
	// Name is the identifier that the command line uses.
	Name string `json:"name"`
}

// listIncidents asks the agents of the site in the parameter primary.
func (b *backend) listIncidents(request *http.Request) (incidentList, error) {
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	list := incidentList{Incidents: []namedIncident{}, SilentShards: []string{}}
	agents := b.config.SelectNodes(config.RoleAgent, "", request.FormValue("primary"))
	for _, result := range verify.IncidentsEndpoint.CallAll(ctx, b.client, agents, ledger.Filter{}) {
		if result.Err != nil {
			list.SilentShards = append(list.SilentShards, result.Node.Shard)
		}
		for _, incident := range result.Response {
			list.Incidents = append(list.Incidents, namedIncident{
				incident, result.Node.Shard + "/" + incident.ID.String(),
			})
			list.OpenCount += int(min(incident.OpenCount, 1))
		}
	}
	slices.SortFunc(list.Incidents, func(left, right namedIncident) int {
		return cmp.Or(cmp.Compare(min(right.OpenCount, 1), min(left.OpenCount, 1)),
			right.DetectedAt.Compare(left.DetectedAt))
	})
	list.TotalCount = len(list.Incidents)
	list.Incidents = list.Incidents[:min(list.TotalCount, maxIncidentCount)]
	return list, nil
}

func (b *backend) listKeys(request *http.Request) ([]ledger.Mismatch, error) {
	id, err := ledger.ParseID(request.PathValue("id"))
	if err != nil {
		return nil, rpc.Errorf(rpc.CodeInvalid, "%v", err)
	}
	agent, isFound := b.config.FindAgent(request.PathValue("shard"), request.FormValue("primary"))
	if !isFound {
		return nil, rpc.Errorf(rpc.CodeInvalid, "shard %q has no copy at site %q",
			request.PathValue("shard"), request.FormValue("primary"))
	}
	return verify.MismatchesEndpoint.Call(request.Context(), b.client, agent, ledger.Filter{
		IncidentID: id, Limit: maxKeyCount,
	})
}
