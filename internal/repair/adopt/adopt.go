// Package adopt makes a replica of a database that already holds the application's schema and rows.
//
// One transaction fences the database, gives it the copy's identity and compares its schema. The copy then starts in a
// resync, which hashes its rows, moves those that differ, and ends at the first match. No row is trusted before that.
// A physical standby of the primary is promoted first, at a position from which the log continues it.
//
// It has inherited the primary's fence, so it refuses writes from its promotion on. The adoption rolls back its
// inherited prepared transactions and drops its unfinished indexes; the log supplies whichever of these the primary
// completes.
package adopt

import (
	"context"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/changelog"
	"lagproof.dev/lagproof/internal/pg/dialect"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/schema/adoption"
	"lagproof.dev/lagproof/internal/schema/preflight"
	"lagproof.dev/lagproof/internal/verify/hasher"
)

// Endpoint adopts the database of a target's agent. It changes nothing if that is empty, already the agent's copy or on
// a standby, or if the response has an error finding.
const Endpoint rpc.Endpoint[Request, Response] = "/adopt"

const (
	component = "adopt"
	// beginSQL bounds the wait for another client of the database. It exceeds the 15 s for which an inherited fence delays a writer.
	beginSQL = "BEGIN; SET LOCAL lock_timeout = '20s'"
	// terminateSessionsSQL ends the connections that nodes opened before the database had its contents or its identity.
	terminateSessionsSQL = `
		SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
		WHERE datname = current_database() AND usename = current_user AND pid <> pg_backend_pid()
			AND starts_with(application_name, $1)`
)

// Request is the request of Endpoint.
type Request struct {
	// IsDryRun rolls the adoption back.
	IsDryRun bool `json:"is_dry_run"`
}

// Response is the response of Endpoint.
type Response struct {
	Findings []preflight.Finding `json:"findings"`
	// Remnants are the warnings that remain to be acted on after the adoption.
	Remnants []preflight.Finding `json:"remnants"`
	// IsAdopted is true if the database was adopted, or in a dry run would be.
	IsAdopted bool `json:"is_adopted"`
	// ForkPosition is the position from which the copy applies the log, or 0 if it starts at the head.
	ForkPosition change.Position `json:"fork_position"`
}

type adopter struct {
	env       *host.Environment
	logClient *changelog.Client
	hasher    *hasher.Service
	mutex     sync.Mutex
}

// RegisterEndpoints lets an agent adopt its database, and answer the probes of other agents.
func RegisterEndpoints(env *host.Environment, logClient *changelog.Client, hasherService *hasher.Service) {
	handlers := &adopter{env: env, logClient: logClient, hasher: hasherService}
	Endpoint.Handle(env.Server, handlers.adoptDatabase)
	StandbyEndpoint.Handle(env.Server, handlers.handleStandby)
	probeEndpoint.Handle(env.Server, handlers.answerProbe)
}

// getDatabase returns the node's database without the check of its identity, which a copy inherits.
func (a *adopter) getDatabase() postgres.Database {
	return postgres.Database{DSN: a.env.GetDatabase().DSN}
}

func (a *adopter) adoptDatabase(ctx context.Context, request Request) (response Response, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if standby, err := a.connectToSeedStandby(ctx); err != nil {
		return response, err
	} else if standby != nil {
		defer postgres.Close(standby)
		response.Findings, _, err = a.inspectStandby(ctx, standby)
		return response, err
	}
	conn, err := postgres.Connect(ctx, a.getDatabase(), component)
	if err != nil {
		return response, rpc.Errorf(rpc.CodeUnavailable, "%v", err)
	}
	defer postgres.Close(conn)
	identity, err := postgres.ReadIdentity(ctx, conn.PgConn())
	if err != nil || identity == a.env.GetOwnCopyIdentity() {
		return response, err
	}
	if isEmpty, err := preflight.IsEmpty(ctx, conn); err != nil || isEmpty && identity == "" {
		return response, err
	}
	primary, findings, err := a.probeOtherCopies(ctx, conn, identity)
	if err != nil || len(findings) > 0 {
		return Response{Findings: findings}, err
	}
	own, err := readServer(ctx, conn)
	if err != nil {
		return response, err
	}
	seed := adoption.Seed{IsPhysical: own.Origin == primary.Origin}
	var isUnwritten bool
	if seed.IsPhysical {
		if isUnwritten, err = a.isUnwrittenClone(ctx, conn, identity); err != nil {
			return response, err
		}
	}
	var preparedNames []string
	switch err := conn.QueryRow(ctx, preparedQuery).Scan(&preparedNames); {
	case err != nil:
		return response, err
	case !isUnwritten && len(preparedNames) > 0:
		return Response{Findings: describePreparedTransactions(preparedNames)}, nil
	case isUnwritten && request.IsDryRun:
		// Its schema is the primary's at the fork, and its unfinished work would block the comparison.
		return Response{IsAdopted: true}, nil
	case isUnwritten:
		if err := discardUnfinishedWork(ctx, conn, preparedNames); err != nil {
			return response, err
		}
	}
	if identity != "" && !request.IsDryRun {
		if seed.Start, err = a.findStart(ctx, conn, seed.IsPhysical); err != nil {
			return response, err
		}
	}
	if response.Findings, err = a.installCopy(ctx, conn, seed, request.IsDryRun); err != nil {
		return response, err
	}
	response.Remnants = describeRemnants(own, primary)
	response.IsAdopted, response.ForkPosition = !preflight.HasError(response.Findings), seed.Start.AppliedPosition
	if response.IsAdopted && !request.IsDryRun {
		a.env.Logger.Info("adopted the database", "is_physical", seed.IsPhysical, "fork_position", response.ForkPosition)
	}
	return response, nil
}

// installCopy needs the connection that probeOtherCopies has shown to reach no other copy.
func (a *adopter) installCopy(
	ctx context.Context,
	conn *pgx.Conn,
	seed adoption.Seed,
	isDryRun bool,
) ([]preflight.Finding, error) {
	transaction, err := conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginSQL})
	if err != nil {
		return nil, err
	}
	defer func() { _ = transaction.Rollback(ctx) }()
	findings, err := adoption.Adopt(ctx, a.env, transaction, seed)
	if err != nil || isDryRun || preflight.HasError(findings) {
		return findings, err
	}
	if _, err := transaction.Exec(ctx, terminateSessionsSQL, dialect.Adapter, postgres.ApplicationNamePrefix); err != nil {
		return nil, fmt.Errorf("end the nodes' earlier connections: %w", err)
	}
	if err := adoption.DropInheritedSlots(ctx, transaction); err != nil {
		return nil, err
	}
	// An index that the agent has kept describes the database that this one replaces.
	if err := a.hasher.DiscardIndex(); err != nil {
		return nil, err
	}
	return findings, transaction.Commit(ctx)
}
