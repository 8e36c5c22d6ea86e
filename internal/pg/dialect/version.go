// Package dialect holds the differences between PostgreSQL 15, for which lagproof's SQL is written, and the older
// supported versions.
package dialect

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Version is a major version of PostgreSQL.
type Version int

// The supported versions. Adapt changes nothing from Native on.
const (
	Oldest Version = 13
	Native Version = 15
	Newest Version = 18
)

// ParseVersion returns the major version in a value of server_version, such as "14.2 (Debian 14.2-1)" or "18beta1".
// It returns Newest for a text that begins with no number.
func ParseVersion(serverVersion string) Version {
	number, err := strconv.Atoi(strings.TrimSuffix(serverVersion, strings.TrimLeft(serverVersion, "0123456789")))
	if err != nil {
		return Newest
	}
	return Version(number)
}

// GetVersion returns the version that the server of connection reported at the login.
func GetVersion(connection *pgconn.PgConn) Version {
	return ParseVersion(connection.ParameterStatus("server_version"))
}

// HasSessionTimeouts reports whether idle_session_timeout and client_connection_check_interval exist.
func (v Version) HasSessionTimeouts() bool { return v >= 14 }

// HasRowFilters reports whether a publication can have a WHERE clause.
func (v Version) HasRowFilters() bool { return v >= 15 }

// CanScanTupleRanges reports whether an inequality on ctid reads only the pages of its range.
func (v Version) CanScanTupleRanges() bool { return v >= 14 }

// GetImageCompressionFlags returns the bits of a WAL record's bimg_info that mark a compressed page image.
// pageMagic is the xlp_magic of the record's page, which grows with the version.
func GetImageCompressionFlags(pageMagic uint16) uint8 {
	const pageMagicOf15 = 0xD110
	if pageMagic < pageMagicOf15 {
		return 0x02
	}
	return 0x1C
}

// IsStandby reports whether the server of connection is in recovery. It needs a round trip only on version 13.
func IsStandby(ctx context.Context, connection *pgconn.PgConn) (bool, error) {
	if reported := connection.ParameterStatus("in_hot_standby"); reported != "" {
		return reported == "on", nil
	}
	results, err := connection.Exec(ctx, "SELECT pg_catalog.pg_is_in_recovery()").ReadAll()
	if err != nil {
		return false, fmt.Errorf("call pg_is_in_recovery: %w", err)
	}
	return string(results[0].Rows[0][0]) == "t", nil
}
