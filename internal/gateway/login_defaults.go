package gateway

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/upstream"
)

// A session keeps the defaults of its login, whatever ALTER ROLE and ALTER DATABASE do later. If another connection for
// it logs in with other defaults, the gateway logs in again with the session's values as startup parameters, which RESET
// and DISCARD ALL also return to.

// defaultsError reports that no connection can have the defaults of a session's login.
type defaultsError struct{ moveBlocker string }

func newDefaultsError(cause error) error {
	return defaultsError{"role or database defaults that a new server connection cannot have (" + cause.Error() + ")"}
}

func (e defaultsError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the error that ends the session.
func (e defaultsError) Unwrap() error {
	return protocol.NewFatalError(pgerrcode.AdminShutdown, "terminating connection because this session has %s", e.moveBlocker)
}

// logInWithDefaults returns a connection with the defaults of origin, unless that is nil.
func (r *route) logInWithDefaults(
	ctx context.Context, login upstream.Login, origin *upstream.Origin,
) (*upstream.Connection, error) {
	requirement := upstream.Requirement{IsDurable: r.isPrimary()}
	// Before its first release a route serves no client, and that release checks the epoch.
	if r.hasOpened() {
		requirement.Epoch = r.epoch
	}
	// Each further attempt has at least one more parameter.
	for hasOverrides := false; ; hasOverrides = true {
		connection, err := r.copy.Connect(ctx, login, requirement)
		refusal, isRefusal := errors.AsType[*upstream.LoginError](err)
		if hasOverrides && isRefusal && !refusal.IsTransient() && !refusal.IsOverLimit() {
			return nil, newDefaultsError(refusal)
		} else if err != nil || origin == nil {
			return connection, err
		}
		overrides, err := origin.FindOverrides(connection.Origin)
		parameterCount := len(login.Parameters)
		for name, value := range overrides {
			if _, isGiven := login.Parameters[name]; !isGiven {
				login.Parameters[name] = value
			}
		}
		if err == nil && len(login.Parameters) == parameterCount {
			return connection, nil
		}
		connection.Close()
		if err != nil {
			return nil, newDefaultsError(err)
		}
	}
}
