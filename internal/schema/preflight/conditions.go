package preflight

import (
	"context"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/observable"
)

// readProfile reads no materialized view.
func readProfile(
	ctx context.Context, database postgres.Database, connection *pgx.Conn, options Options,
) (*observable.Profile, error) {
	reader, err := observable.NewReader(database, connection, options.Schema.Exclude)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	reader.AppliesHBARules = options.AppliesHBARules
	profile, err := reader.ReadProfile(ctx, func(string) bool { return false })
	return &profile, err
}

// AnnounceConditions returns a warning for each condition of one copy that can block a cutover until the operator
// accepts it. inspected is the report of that copy.
func AnnounceConditions(primary, inspected Report, isPrimary bool) (findings []Finding) {
	if primary.Profile == nil || inspected.Profile == nil {
		return nil
	}
	conditions := observable.PredictConditions(*primary.Profile, *inspected.Profile)
	if isPrimary {
		conditions = observable.ListPrimaryConditions(*primary.Profile)
	}
	for _, condition := range conditions {
		findings = append(findings, newWarning(condition.Name, "can block a cutover: "+condition.Message,
			"Before the cutover, "+condition.DescribeRemedy()))
	}
	return findings
}
