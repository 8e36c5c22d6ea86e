package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/pki"
)

// The idle timeout of a peer grows after each expiry, so that a link with a very long delay still
// connects, and falls back as soon as a response arrives quickly.
const (
	minIdleTimeout    = 5 * time.Second
	maxIdleTimeout    = 320 * time.Second
	idleTimeoutFactor = 8
)

// ErrIdleTimeout reports a call that received neither data nor a heartbeat for the idle timeout.
var ErrIdleTimeout = errors.New("idle timeout")

// DialFunc opens a network connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// NewDialer returns a DialFunc that replaces each address found in routes.
func NewDialer(routes map[string]string) DialFunc {
	dialer := net.Dialer{
		Timeout:         minIdleTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 2 * time.Second, Count: 5},
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if route, isRouted := routes[address]; isRouted {
			address = route
		}
		return dialer.DialContext(ctx, network, address)
	}
}

// Client calls any node. It is safe for concurrent use and reuses connections.
type Client struct {
	transport *http.Transport
	// idleTimeouts maps a node name to the time.Duration to wait for its next response.
	idleTimeouts sync.Map
}

// NewClient returns a client that presents identity and connects with dial.
func NewClient(identity *pki.Identity, dial DialFunc) *Client {
	return &Client{transport: &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     identity.NewClientTLS(),
		TLSHandshakeTimeout: maxIdleTimeout,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     5 * time.Minute,
		DisableCompression:  true,
	}}
}

// Close releases idle connections.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
}

// Call sends request to node and returns its response. Errors name the node.
func (e Endpoint[Request, Response]) Call(
	ctx context.Context, client *Client, node config.Node, request Request,
) (Response, error) {
	var response Response
	err := StreamEndpoint[Request](e).Receive(ctx, client, node, request, func(message []byte) error {
		return codec.Unmarshal(message, &response)
	})
	return response, err
}

// Receive sends request to node and passes each message to receive, which may retain it. It returns
// nil only if the handler did, and returns an error of receive unchanged.
func (e StreamEndpoint[Request]) Receive(
	ctx context.Context, client *Client, node config.Node, request Request, receive func(message []byte) error,
) error {
	body, err := codec.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode request for %s: %w", string(e), err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	response, err := client.sendRequest(ctx, cancel, node, string(e), body)
	if GetCode(err) != "" || errors.Is(err, ErrOtherProtocol) {
		return fmt.Errorf("node %s: %w", node.Name, err)
	} else if err != nil {
		return describeFailure(ctx, node, err)
	}
	defer func() { _ = response.body.Close() }()
	for {
		kind, payload, err := readFrame(response)
		switch {
		case err != nil:
			return describeFailure(ctx, node, err)
		case kind == frameData:
			if err := receive(payload); err != nil {
				return err
			}
		case kind == frameEnd, kind == frameError:
			// Reading to the end of the body returns the connection to the pool.
			_, _ = io.Copy(io.Discard, response)
			return decodeResult(node, kind, payload)
		}
	}
}

func (c *Client) sendRequest(
	ctx context.Context, cancel context.CancelCauseFunc, node config.Node, path string, body []byte,
) (*watchedReader, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+node.Address+getWirePath(path),
		bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(nodeHeader, node.Name)
	setProtocol(request.Header)
	// This unsent header lets the transport retry when a pooled connection turns out to be closed.
	request.Header["Idempotency-Key"] = nil

	storedTimeout, _ := c.idleTimeouts.LoadOrStore(node.Name, minIdleTimeout)
	timeout, startTime := storedTimeout.(time.Duration), time.Now()
	watchdog := time.AfterFunc(timeout, func() {
		c.idleTimeouts.Store(node.Name, min(idleTimeoutFactor*timeout, maxIdleTimeout))
		cancel(ErrIdleTimeout)
	})
	response, err := c.transport.RoundTrip(request)
	watchdog.Stop()
	if err != nil {
		return nil, err
	}
	if err := checkResponse(path, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	nextTimeout := min(minIdleTimeout+3*time.Since(startTime), maxIdleTimeout)
	c.idleTimeouts.Store(node.Name, nextTimeout)
	return &watchedReader{body: response.Body, watchdog: watchdog, timeout: nextTimeout}, nil
}

// watchedReader runs the watchdog only during a read, so a slow receiver is not taken for a dead link.
type watchedReader struct {
	body     io.ReadCloser
	watchdog *time.Timer
	timeout  time.Duration
}

func (r *watchedReader) Read(buffer []byte) (int, error) {
	r.watchdog.Reset(r.timeout)
	defer r.watchdog.Stop()
	return r.body.Read(buffer)
}

func decodeResult(node config.Node, kind frameKind, payload []byte) error {
	if kind == frameEnd {
		return nil
	}
	var handlerError Error
	if err := codec.Unmarshal(payload, &handlerError); err != nil {
		return fmt.Errorf("node %s: decode error frame: %w", node.Name, err)
	}
	return fmt.Errorf("node %s: %w", node.Name, &handlerError)
}

func describeFailure(ctx context.Context, node config.Node, err error) error {
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	switch {
	case errors.Is(err, ErrIdleTimeout) || errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("node %s at %s did not respond in time: %w", node.Name, node.Address, err)
	case ctx.Err() != nil:
		return fmt.Errorf("the call to node %s was cancelled: %w", node.Name, err)
	default:
		return fmt.Errorf("node %s at %s is unreachable: %w", node.Name, node.Address, err)
	}
}
