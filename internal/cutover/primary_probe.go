package cutover

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/schema/fence"
)

// canReachDatabase finds a primary whose nodes are down, and which clients may still be writing to. That includes a
// server that refuses only this login. It returns an error if this host's configuration prevents an answer.
func (o *Operator) canReachDatabase(ctx context.Context, shardName, site string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, changelog.SurvivorTimeout)
	defer cancel()
	shard, _ := o.Config.FindShard(shardName)
	connectionConfig, err := postgres.ParseConfig(postgres.Database{DSN: shard.Copies[site]}, "promote")
	if err != nil {
		return false, err
	}
	connection, err := pgx.ConnectConfig(ctx, connectionConfig)
	if err == nil {
		defer postgres.Close(connection)
		_, err = fence.Read(ctx, connection)
	} else if isCertificateError(err) || isRequiredTLSRefused(connectionConfig, err) {
		return false, err
	}
	code := postgres.GetSQLState(err)
	return err == nil || pgerrcode.IsInvalidAuthorizationSpecification(code) || code == pgerrcode.TooManyConnections ||
		code == pgerrcode.InsufficientPrivilege, nil
}

// isCertificateError reports whether either side has refused the TLS handshake. With sslmode=verify-ca, pgx returns
// the errors of package x509 unwrapped.
func isCertificateError(err error) bool {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && networkError.Op == "remote error" ||
		errors.As(err, new(*tls.CertificateVerificationError)) ||
		errors.As(err, new(x509.UnknownAuthorityError)) || errors.As(err, new(x509.CertificateInvalidError))
}

// isRequiredTLSRefused reports whether a server has answered that it has no TLS, and sslmode allows no login without it.
// pgx has no type for that error.
func isRequiredTLSRefused(connectionConfig *pgx.ConnConfig, err error) bool {
	return strings.Contains(err.Error(), "server refused TLS connection") && connectionConfig.TLSConfig != nil &&
		!slices.ContainsFunc(connectionConfig.Fallbacks, func(fallback *pgconn.FallbackConfig) bool {
			return fallback.TLSConfig == nil
		})
}
