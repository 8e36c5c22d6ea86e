package gateway

import (
	"context"
	"errors"
	"strings"
	"unique"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/upstream"
)

// authenticateClient uses SCRAM if the role's verifier is readable. Otherwise only a login to the server
// can check the client's password, so the client must send it. It returns the connection of a real login.
func (s *session) authenticateClient(roleName, parameters string) (*server, error) {
	credentials := upstream.Credentials{Role: roleName}
	var role upstream.Role
	err := s.retryWhileUnavailable(func(current *route) (err error) {
		role, err = current.copy.LookUpRole(s.ctx, roleName)
		return err
	})
	if err != nil {
		return nil, err
	}
	if !role.CanLogIn {
		role.Verifier = new(scram.NewMockVerifier(
			string(s.service.env.Identity.DeriveKey("gateway mock salt")), roleName,
		))
	}
	if role.Verifier != nil {
		credentials.IsMigrationRole = s.endpoint.shard.isTrueAtEverySite(func(siteCopy *upstream.Copy) bool {
			return siteCopy.GetRole() == roleName
		})
		credentials.Keys, err = s.exchangeSCRAM(*role.Verifier)
		if errors.Is(err, scram.ErrAuthentication) {
			return nil, newPasswordError(roleName)
		} else if err != nil {
			return nil, err
		}
		credentials.IsVerified = true
		opened, err := s.logInToServer(credentials, parameters)
		// Only the server's request shows that the rule for the gateway's address has the method password.
		if refusal := protocol.FindError(err); refusal == nil || !strings.HasSuffix(refusal.Message, upstream.CleartextRequired) {
			return opened, err
		}
	} else if s.isLoopback() && s.endpoint.shard.isTrueAtEverySite((*upstream.Copy).IsOnLoopback) {
		// This client could connect to a server that trusts loopback connections without the gateway.
		trusted := upstream.Credentials{Role: roleName, IsVerified: true}
		if opened, err := s.logInToServer(trusted, parameters); err == nil {
			return opened, nil
		}
	}
	if credentials.Password, err = s.requestPassword(roleName); err != nil {
		return nil, err
	}
	return s.logInToServer(credentials, parameters)
}

// checkAccess refuses a client whose address could not log in to the server of current directly. The server itself
// sees only the gateway's address.
func (s *session) checkAccess(ctx context.Context, current *route, roleName string) error {
	client := s.describeClient(roleName)
	if client.Address == getIPAddress(s.socket.LocalAddr()) {
		// The client is on the gateway's host, so the login applies the rules for its address.
		return nil
	}
	if len(s.service.settings.AllowedNetworks) > 0 {
		if s.service.settings.IsAllowed(client.Address) {
			return nil
		}
		return protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification, "host %q is not in gateway.allowed_networks",
			client.Address)
	}
	err := current.copy.CheckAccess(ctx, client)
	if errors.Is(err, upstream.ErrRulesUnreadable) {
		return protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification,
			"the gateway cannot tell whether pg_hba.conf admits host %q, because %v; set gateway.allowed_networks",
			client.Address, err)
	}
	return err
}

func (s *shard) isTrueAtEverySite(condition func(*upstream.Copy) bool) bool {
	for _, siteCopy := range s.copies {
		if !condition(siteCopy) {
			return false
		}
	}
	return true
}

// logInToServer opens a new server connection in both modes, because only a login applies the server's current rules.
func (s *session) logInToServer(credentials upstream.Credentials, parameters string) (opened *server, err error) {
	err = s.retryWhileUnavailable(func(current *route) (err error) {
		if err = current.waitUntilOpened(s.ctx); err == nil && s.endpoint.kind == readEndpoint {
			_, err = s.waitUntilReadable(current)
		}
		if err == nil {
			opened, err = s.openFirstServer(current, unique.Make(profile{credentials: credentials, parameters: parameters}))
		}
		return err
	})
	return opened, err
}
