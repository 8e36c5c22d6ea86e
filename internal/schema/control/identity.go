package control

import "lagproof.dev/lagproof/internal/pg/postgres"

// BuildIdentitySQL returns the statement that records which copy of which migration a database is.
func BuildIdentitySQL(identity postgres.Identity) string {
	return "CREATE TABLE IF NOT EXISTS lagproof.identity AS SELECT " + postgres.QuoteLiteral(string(identity)) +
		"::text AS copy;\n"
}
