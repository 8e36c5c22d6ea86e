package gateway

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgproto3"

	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/gateway/scram"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/gateway/wire"
)

// Request codes of startup packets.
const (
	cancelRequestCode = 80877102
	tlsRequestCode    = 80877103
	gssRequestCode    = 80877104
)

// clientConnection is the socket of a client, and the steps of its handshake that need no server.
type clientConnection struct {
	socket socket.Conn
	// stream is socket, or the TLS connection on top of it.
	stream net.Conn
	// channelBinding belongs to the certificate of the TLS connection, or is nil.
	channelBinding []byte
	// Only the client's handler uses reader.
	reader      wire.Reader
	inputBuffer [clientBufferSize]byte
}

func (c *clientConnection) sendMessages(messages ...pgproto3.Message) error {
	_, err := c.stream.Write(wire.AppendMessages(nil, messages...))
	return err
}

func (c *clientConnection) isEncrypted() bool { return c.stream != net.Conn(&c.socket) }

func (c *clientConnection) isLoopback() bool { return getIPAddress(c.socket.RemoteAddr()).IsLoopback() }

func (c *clientConnection) describeClient(roleName string) upstream.Client {
	return upstream.Client{Role: roleName, Address: getIPAddress(c.socket.RemoteAddr()), IsEncrypted: c.isEncrypted()}
}

func getIPAddress(address net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(address.String())
	return parsed.Addr().Unmap().WithZone("")
}

// readStartupParameters handles encryption and cancel requests until the client sends its StartupMessage.
func (c *clientConnection) readStartupParameters(ctx context.Context, service *Service) (map[string]string, error) {
	source, err := c.acceptDirectTLS(service)
	if err != nil {
		return nil, err
	}
	for {
		code, body, err := wire.ReadStartupPacket(source)
		switch {
		case err != nil:
		case code == cancelRequestCode:
			service.handleCancelRequest(ctx, body)
			err = io.EOF
		case code == tlsRequestCode && !c.isEncrypted():
			_, err = c.stream.Write([]byte{'S'})
			source = c.startTLS(service, &c.socket)
		case code == gssRequestCode:
			_, err = c.stream.Write([]byte{'N'})
		case code>>16 == 3:
			return c.negotiateProtocol(code, body)
		default:
			err = protocol.NewFatalError(pgerrcode.FeatureNotSupported,
				"unsupported frontend protocol %d.%d: the gateway supports 3.0", code>>16, code&0xffff)
		}
		if err != nil {
			return nil, err
		}
	}
}

// negotiateProtocol decodes a StartupMessage, and declines later minor versions and protocol options.
func (c *clientConnection) negotiateProtocol(version uint32, body []byte) (map[string]string, error) {
	binary.BigEndian.PutUint32(body, pgproto3.ProtocolVersion30)
	var startup pgproto3.StartupMessage
	if err := startup.Decode(body); err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	response := &pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30}
	for name := range startup.Parameters {
		if strings.HasPrefix(name, "_pq_.") {
			response.UnrecognizedOptions = append(response.UnrecognizedOptions, name)
			delete(startup.Parameters, name)
		}
	}
	if version == pgproto3.ProtocolVersion30 && len(response.UnrecognizedOptions) == 0 {
		return startup.Parameters, nil
	}
	return startup.Parameters, c.sendMessages(response)
}

// acceptDirectTLS handles sslnegotiation=direct, and returns the stream that starts with the first startup packet.
func (c *clientConnection) acceptDirectTLS(service *Service) (io.Reader, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(c.stream, first); err != nil {
		return nil, err
	}
	source := io.MultiReader(bytes.NewReader(first), &c.socket)
	if first[0] != tlsHandshakeRecord {
		return source, nil
	}
	encrypted := c.startTLS(service, replayedConn{&c.socket, source})
	if err := encrypted.Handshake(); err != nil {
		return nil, err
	}
	if encrypted.ConnectionState().NegotiatedProtocol != alpnProtocol {
		return nil, protocol.NewFatalError(pgerrcode.ProtocolViolation,
			"received direct SSL connection request without ALPN protocol negotiation extension")
	}
	return encrypted, nil
}

// startTLS makes the connection continue with TLS over stream.
func (c *clientConnection) startTLS(service *Service, stream net.Conn) *tls.Conn {
	config := service.certificates.newTLSConfig(service.env.Logger)
	encrypted := tls.Server(stream, config)
	c.stream, c.channelBinding = encrypted, computeChannelBinding(config.Certificates[0].Leaf)
	return encrypted
}

// replayedConn is a connection whose first bytes were already read.
type replayedConn struct {
	net.Conn
	source io.Reader
}

func (c replayedConn) Read(buffer []byte) (int, error) { return c.source.Read(buffer) }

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

func (c *clientConnection) requestPassword(roleName string) (string, error) {
	if !c.isEncrypted() && !c.isLoopback() {
		return "", protocol.NewFatalError(pgerrcode.InvalidAuthorizationSpecification,
			"the gateway cannot use SCRAM for role %q and accepts its password only over TLS; "+
				"connect with sslmode=require",
			roleName)
	}
	var response pgproto3.PasswordMessage
	if err := c.exchangeMessages(&pgproto3.AuthenticationCleartextPassword{}, &response); err != nil {
		return "", err
	}
	if response.Password == "" {
		return "", newPasswordError(roleName)
	}
	return response.Password, nil
}

func (c *clientConnection) exchangeSCRAM(verifier scram.Verifier) (scram.Keys, error) {
	exchange := scram.Server{Verifier: verifier, ChannelBinding: c.channelBinding}
	var clientFirst pgproto3.SASLInitialResponse
	if err := c.exchangeMessages(
		&pgproto3.AuthenticationSASL{AuthMechanisms: exchange.ListMechanisms()}, &clientFirst,
	); err != nil {
		return scram.Keys{}, err
	}
	serverFirst, err := exchange.HandleFirst(clientFirst.AuthMechanism, string(clientFirst.Data))
	if err != nil {
		return scram.Keys{}, err
	}
	var clientFinal pgproto3.SASLResponse
	if err := c.exchangeMessages(
		&pgproto3.AuthenticationSASLContinue{Data: []byte(serverFirst)}, &clientFinal,
	); err != nil {
		return scram.Keys{}, err
	}
	serverFinal, keys, err := exchange.HandleFinal(string(clientFinal.Data))
	if err != nil {
		return scram.Keys{}, err
	}
	return keys, c.sendMessages(&pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)})
}

// exchangeMessages sends an authentication request and decodes the client's answer into response.
func (c *clientConnection) exchangeMessages(request, response pgproto3.Message) error {
	if err := c.sendMessages(request); err != nil {
		return err
	}
	frame, err := c.reader.ReadFrame()
	if err == nil && (frame.Type != wire.Password || response.Decode(frame.Body()) != nil) {
		err = protocol.NewMalformedError(frame.Type)
	}
	return err
}

func newPasswordError(roleName string) error {
	return protocol.NewFatalError(pgerrcode.InvalidPassword, "password authentication failed for user %q", roleName)
}
