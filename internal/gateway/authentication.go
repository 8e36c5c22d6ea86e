package gateway

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"strings"
	"unique"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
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

func (s *session) describeClient(roleName string) upstream.Client {
	return upstream.Client{Role: roleName, Address: getIPAddress(s.socket.RemoteAddr()), IsEncrypted: s.isEncrypted()}
}

func getIPAddress(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String())
	return parsed.Addr().Unmap().WithZone("")
}

func newPasswordError(roleName string) error {
	return protocol.NewFatalError(pgerrcode.InvalidPassword, "password authentication failed for user %q", roleName)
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

func (s *session) requestPassword(roleName string) (string, error) {
	if !s.isEncrypted() && !s.isLoopback() {
		return "", protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification,
			"the gateway cannot use SCRAM for role %q and accepts its password only over TLS; "+
				"connect with sslmode=require",
			roleName)
	}
	var response pgproto3.PasswordMessage
	if err := s.exchangeMessages(&pgproto3.AuthenticationCleartextPassword{}, &response); err != nil {
		return "", err
	}
	if response.Password == "" {
		return "", newPasswordError(roleName)
	}
	return response.Password, nil
}

func (s *session) exchangeSCRAM(verifier scram.Verifier) (scram.Keys, error) {
	exchange := scram.Server{Verifier: verifier, ChannelBinding: s.channelBinding}
	var clientFirst pgproto3.SASLInitialResponse
	if err := s.exchangeMessages(
		&pgproto3.AuthenticationSASL{AuthMechanisms: exchange.ListMechanisms()}, &clientFirst,
	); err != nil {
		return scram.Keys{}, err
	}
	serverFirst, err := exchange.HandleFirst(clientFirst.AuthMechanism, string(clientFirst.Data))
	if err != nil {
		return scram.Keys{}, err
	}
	var clientFinal pgproto3.SASLResponse
	if err := s.exchangeMessages(
		&pgproto3.AuthenticationSASLContinue{Data: []byte(serverFirst)}, &clientFinal,
	); err != nil {
		return scram.Keys{}, err
	}
	serverFinal, keys, err := exchange.HandleFinal(string(clientFinal.Data))
	if err != nil {
		return scram.Keys{}, err
	}
	return keys, s.sendMessages(&pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)})
}

// exchangeMessages sends an authentication request and decodes the client's answer into response.
func (s *session) exchangeMessages(request, response pgproto3.Message) error {
	if err := s.sendMessages(request); err != nil {
		return err
	}
	frame, err := s.reader.ReadFrame()
	if err == nil && (frame.Type != wire.Password || response.Decode(frame.Body()) != nil) {
		err = protocol.NewMalformedError(frame.Type)
	}
	return err
}

// computeChannelBinding returns the tls-server-end-point value of RFC 5929, or nil if the certificate's
// signature algorithm defines none.
func computeChannelBinding(certificate *x509.Certificate) []byte {
	var algorithm crypto.Hash
	switch certificate.SignatureAlgorithm {
	case x509.SHA256WithRSA, x509.SHA256WithRSAPSS, x509.ECDSAWithSHA256:
		algorithm = crypto.SHA256
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		algorithm = crypto.SHA384
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		algorithm = crypto.SHA512
	default:
		return nil
	}
	digest := algorithm.New()
	digest.Write(certificate.Raw)
	return digest.Sum(nil)
}
