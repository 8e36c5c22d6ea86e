package rpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/pki"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	echoEndpoint  = rpc.Endpoint[string, string]("/test/echo")
	countEndpoint = rpc.StreamEndpoint[int]("/test/count")
)

func startPair(t *testing.T) (caller, callee *host.Environment) {
	t.Parallel()
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a"}, hosttest.Site{Name: "b"})
	caller, callee = cluster.Environments["a-0"], cluster.Environments["b-0"]
	echoEndpoint.Handle(callee.Server, func(_ context.Context, text string) (string, error) {
		switch text {
		case "refuse":
			return "", rpc.Errorf(rpc.CodeRefused, "precondition failed")
		case "panic":
			panic("invariant violated")
		}
		return text, nil
	})
	return caller, callee
}

func TestCallPreservesInvalidUTF8(t *testing.T) {
	caller, callee := startPair(t)
	response, err := echoEndpoint.Call(t.Context(), caller.Client, callee.Node, "key \xff")
	require.NoError(t, err)
	require.Equal(t, "key \xff", response)
}

func TestCallReturnsHandlerErrorWithCodeAndNode(t *testing.T) {
	caller, callee := startPair(t)
	_, err := echoEndpoint.Call(t.Context(), caller.Client, callee.Node, "refuse")
	require.EqualError(t, err, "node b-0: precondition failed")
	require.Equal(t, rpc.CodeRefused, rpc.GetCode(err))

	_, err = echoEndpoint.Call(t.Context(), caller.Client, callee.Node, "panic")
	require.ErrorContains(t, err, "invariant violated")
}

func TestCallRefusesAddressOfAnotherNode(t *testing.T) {
	caller, callee := startPair(t)
	misconfiguredNode := callee.Node
	misconfiguredNode.Name = "c-0"
	_, err := echoEndpoint.Call(t.Context(), caller.Client, misconfiguredNode, "text")
	require.ErrorContains(t, err, `the address of node "c-0" leads to node "b-0"`)
}

func TestServerRequiresCertificateOfItsOwnMigration(t *testing.T) {
	caller, callee := startPair(t)
	otherMigration := hosttest.NewCluster(t, hosttest.Site{Name: "a"}).Environments["a-0"]
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
		"https://"+callee.Node.Address+string(echoEndpoint), nil)
	require.NoError(t, err)

	tlsConfig := caller.Identity.NewClientTLS()
	tlsConfig.Certificates = nil
	_, err = (&http.Transport{TLSClientConfig: tlsConfig}).RoundTrip(request) //nolint:bodyclose // The handshake fails.
	require.Error(t, err)

	tlsConfig = caller.Identity.NewClientTLS()
	tlsConfig.Certificates = otherMigration.Identity.NewClientTLS().Certificates
	_, err = (&http.Transport{TLSClientConfig: tlsConfig}).RoundTrip(request) //nolint:bodyclose // The handshake fails.
	require.Error(t, err)
}

func TestStreamDeliversMessagesBeforeItsError(t *testing.T) {
	caller, callee := startPair(t)
	countEndpoint.Handle(callee.Server, func(_ context.Context, count int, send func([]byte) error) error {
		for index := range count {
			if err := send([]byte{byte(index)}); err != nil {
				return err
			}
		}
		return errors.New("segment is corrupt")
	})
	var received []byte
	err := countEndpoint.Receive(t.Context(), caller.Client, callee.Node, 3, func(message []byte) error {
		received = append(received, message...)
		return nil
	})
	require.ErrorContains(t, err, "segment is corrupt")
	require.Equal(t, []byte{0, 1, 2}, received)
}

func TestTruncatedStreamIsAnError(t *testing.T) {
	caller, callee := startPair(t)
	countEndpoint.Handle(callee.Server, func(ctx context.Context, _ int, send func([]byte) error) error {
		err := send([]byte{1})
		<-ctx.Done()
		return err
	})
	connections := make(chan net.Conn, 1)
	client := rpc.NewClient(caller.Identity, func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := caller.Dial(ctx, network, address)
		connections <- connection
		return connection, err
	})
	err := countEndpoint.Receive(t.Context(), client, callee.Node, 0, func([]byte) error {
		return (<-connections).Close()
	})
	require.ErrorContains(t, err, "node b-0")
}

func TestSilentLinkFailsAtIdleTimeout(t *testing.T) {
	caller, callee := startPair(t)
	client := rpc.NewClient(caller.Identity, func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		t.Cleanup(func() { _ = remote.Close() })
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		return local, nil
	})
	_, err := echoEndpoint.Call(t.Context(), client, callee.Node, "text")
	require.ErrorIs(t, err, rpc.ErrIdleTimeout)
}

func TestCallOfUnknownEndpointIsUnsupported(t *testing.T) {
	caller, callee := startPair(t)
	_, err := rpc.Endpoint[string, string]("/test/later").Call(t.Context(), caller.Client, callee.Node, "text")
	require.Equal(t, rpc.CodeUnsupported, rpc.GetCode(err))
	require.ErrorContains(t, err, "node b-0: it does not serve /test/later")
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	caller, callee := startPair(t)
	const endpoint = rpc.StreamEndpoint[int]("/test/endless")
	endpoint.Handle(callee.Server, func(ctx context.Context, _ int, send func([]byte) error) error {
		err := send([]byte("row"))
		<-ctx.Done()
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := endpoint.Receive(ctx, caller.Client, callee.Node, 0, func([]byte) error {
		require.NoError(t, os.Remove(caller.Identity.CertificateFile))
		require.NoError(t, pki.Generate(caller.Config.SecretsDirectory, caller.Config.Nodes))
		return nil
	})
	require.Error(t, err)
	require.NoError(t, ctx.Err())
}

func TestReissuedCertificateRevokesTheOldOne(t *testing.T) {
	caller, callee := startPair(t)
	callWithFreshClient := func() error {
		identity, err := pki.Load(caller.Config.SecretsDirectory, caller.Node.Name)
		require.NoError(t, err)
		client := rpc.NewClient(identity, caller.Dial)
		defer client.Close()
		_, err = echoEndpoint.Call(t.Context(), client, callee.Node, "text")
		return err
	}
	reissue := func(identity *pki.Identity) {
		require.NoError(t, os.Remove(identity.CertificateFile))
		require.NoError(t, pki.Generate(caller.Config.SecretsDirectory, caller.Config.Nodes))
	}
	_, err := echoEndpoint.Call(t.Context(), caller.Client, callee.Node, "text")
	require.NoError(t, err)

	reissue(caller.Identity)
	_, err = echoEndpoint.Call(t.Context(), caller.Client, callee.Node, "text")
	require.ErrorContains(t, err, "the certificate of a-0 was revoked", "the open connection is refused too")
	require.NoError(t, callWithFreshClient())

	reissue(callee.Identity)
	require.ErrorContains(t, callWithFreshClient(), "the certificate of b-0 was revoked")
}
