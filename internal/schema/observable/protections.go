package observable

import (
	"context"
	"errors"

	"lagproof.dev/lagproof/internal/pg/hbafile"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/readiness"
)

// DataChecksumsConditionName names the condition of a replica without the primary's data checksums.
var DataChecksumsConditionName = readiness.FormatName(readiness.KindSetting, "data_checksums")

// LoginProblem says why a gateway cannot apply a server's pg_hba.conf. The zero value is no problem.
type LoginProblem struct {
	Message string `json:"message"`
	Remedy  string `json:"remedy"`
}

func readLoginProblem(ctx context.Context, querier postgres.Querier) (problem LoginProblem, err error) {
	file, err := hbafile.Read(ctx, querier)
	if errors.Is(err, hbafile.ErrUnreadable) {
		return LoginProblem{err.Error(), "set gateway.allowed_networks and restart the nodes, " +
			"or grant that role SELECT on pg_hba_file_rules and EXECUTE on pg_hba_file_rules() " +
			"under SET lagproof.bypass_fence = on"}, nil
	} else if err == nil {
		problem.Message, problem.Remedy = file.DescribeProblem()
	}
	return problem, err
}

// compareProtections returns what the primary's server gives the application and that of replica does not.
func compareProtections(primary, replica Profile) (conditions []readiness.Condition) {
	if primary.Server.HasDataChecksums && !replica.Server.HasDataChecksums {
		conditions = append(conditions, readiness.Condition{
			Kind: readiness.KindSetting, Name: DataChecksumsConditionName,
			Message: "setting data_checksums is off on this copy and on for the primary, " +
				"so storage damage would give wrong rows instead of an error",
			Remedy: "stop the server and run pg_checksums --enable",
		})
	}
	// If the primary has the same problem, every client is on a gateway's host.
	if problem := replica.LoginProblem; problem.Message != "" && problem != primary.LoginProblem {
		conditions = append(conditions, newCondition(readiness.KindGateway, "remote_logins",
			problem.Message+" on this copy, so the gateways would refuse every login from another host", problem.Remedy))
	}
	return conditions
}
