package schema

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

var (
	errPrimaryFenced = errors.New("the primary's fence is not open")
	errCopyPromoted  = errors.New("this copy has become the primary")
)

// fetchPrimaryAccess first offers a restored primary the later changes that this copy has received.
func (s *Service) fetchPrimaryAccess(ctx context.Context, connection *pgx.Conn) (access, error) {
	primary, err := callPrimary(ctx, s.environment, accessEndpoint, rpc.Empty{})
	if err != nil || primary.OpenEpoch == 0 || primary.RestoreID == s.accessResult.primary.RestoreID {
		return primary, err
	}
	received, err := loadReceivedAccess(ctx, connection)
	if err != nil || received.Record.Version <= primary.RestoredRecord.Version {
		return primary, err
	}
	if _, err := callPrimary(ctx, s.environment, restoreAccessEndpoint, received); err != nil {
		return primary, err
	}
	return callPrimary(ctx, s.environment, accessEndpoint, rpc.Empty{})
}

// synchronizeAccessLocked adopts the primary's roles and updates s.accessResult. Unless isForCutover, it runs no
// statement while neither copy has changed.
func (s *Service) synchronizeAccessLocked(ctx context.Context, connection *pgx.Conn, isForCutover bool) error {
	primary, err := s.fetchPrimaryAccess(ctx, connection)
	if err != nil {
		return err
	}
	last := s.accessResult
	state, _ := s.environment.Topology.Get()
	if primary.FormatVersion < accessFormatVersion || isForCutover && primary.IsClosed {
		// A cutover repeats the comparison behind the closed fence if a role has changed meanwhile.
		primary.OpenEpoch = state.Epoch
	} else if primary.OpenEpoch == 0 {
		// Roles cannot be fenced, so a former primary can have changes that belong to no epoch.
		if isForCutover || last.primary.OpenEpoch != state.Epoch {
			return errPrimaryFenced
		}
		return nil
	}
	local, err := loadAccess(ctx, connection)
	if err != nil ||
		!isForCutover && !last.shouldRetry && reflect.DeepEqual(primary, last.primary) &&
			reflect.DeepEqual(local, last.local) {
		return err
	}
	var result accessResult
	err = pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		if result, err = applyAccess(ctx, transaction, primary); err == nil && result.local.OpenEpoch != 0 {
			return errCopyPromoted
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(result.warnings) > 0 && !slices.Equal(result.warnings, last.warnings) {
		s.environment.Logger.Warn("roles or database settings differ from the primary's", "warnings", result.warnings)
	}
	s.accessResult = result
	return nil
}
