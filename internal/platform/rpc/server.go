package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"lagproof.dev/lagproof/internal/platform/codec"
	"lagproof.dev/lagproof/internal/platform/pki"
)

const (
	heartbeatInterval = time.Second
	// nodeHeader names the node that the caller intends to reach, which guards against a wrong address or route.
	nodeHeader = "Lagproof-Node"
)

// Server dispatches calls to the handlers of one node.
type Server struct {
	identity *pki.Identity
	mux      *http.ServeMux
}

// NewServer returns a server without handlers.
func NewServer(identity *pki.Identity) *Server {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /", refuseUnknownPath)
	return &Server{identity: identity, mux: mux}
}

// HandleHTTP registers a plain HTTP handler for callers that hold a certificate of the migration.
func (s *Server) HandleHTTP(pattern string, handler http.Handler) {
	s.mux.Handle(pattern, handler)
}

// Serve accepts connections until ctx ends, which also cancels every running handler.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return ServeHTTP(ctx, tls.NewListener(listener, s.identity.NewServerTLS()), s.identity.RefuseRevoked(s.mux))
}

// ServeHTTP serves handler on listener until ctx ends.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: maxIdleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Handle registers handler. Its context ends when the caller disconnects.
func (e Endpoint[Request, Response]) Handle(server *Server, handler func(context.Context, Request) (Response, error)) {
	registerHandler(server, string(e), func(ctx context.Context, request Request, writer *frameWriter) error {
		response, err := handler(ctx, request)
		if err != nil {
			return err
		}
		payload, err := codec.Marshal(response)
		if err != nil {
			return err
		}
		return writer.writeFrame(frameData, payload, false)
	})
}

// Handle registers handler. Each send transmits one message at once, blocks while the caller is
// not reading, does not retain message and is safe for concurrent use.
func (e StreamEndpoint[Request]) Handle(
	server *Server, handler func(ctx context.Context, request Request, send func(message []byte) error) error,
) {
	registerHandler(server, string(e), func(ctx context.Context, request Request, writer *frameWriter) error {
		return handler(ctx, request, func(message []byte) error { return writer.writeFrame(frameData, message, true) })
	})
}

func registerHandler[Request any](
	server *Server, path string, handler func(context.Context, Request, *frameWriter) error,
) {
	serveCall := func(httpRequest *http.Request, writer *frameWriter) (err error) {
		defer convertPanic(path, &err)
		if name := httpRequest.Header.Get(nodeHeader); name != server.identity.Name {
			return Errorf(CodeUnavailable, "the address of node %q leads to node %q", name, server.identity.Name)
		}
		body, err := io.ReadAll(httpRequest.Body)
		if err != nil {
			return err
		}
		var request Request
		if err := codec.Unmarshal(body, &request); err != nil {
			return Errorf(CodeInvalid, "decode request for %s: %v", path, err)
		}
		go sendHeartbeats(httpRequest.Context(), writer)
		return handler(httpRequest.Context(), request, writer)
	}
	server.HandleHTTP("POST "+getWirePath(path), http.HandlerFunc(func(response http.ResponseWriter, httpRequest *http.Request) {
		writer := &frameWriter{response: response}
		kind, payload := encodeResult(serveCall(httpRequest, writer))
		// A caller that misses the last frame reports a truncated response.
		_ = writer.writeFrame(kind, payload, false)
	}))
}

// encodeResult returns the last frame of a response whose handler returned err.
func encodeResult(err error) (frameKind, []byte) {
	if err == nil {
		return frameEnd, nil
	}
	payload, _ := codec.Marshal(Error{Code: cmp.Or(GetCode(err), CodeInternal), Message: err.Error()})
	return frameError, payload
}

// convertPanic reports a handler's panic in the log and to the caller; net/http would only close the connection.
func convertPanic(path string, err *error) {
	if value := recover(); value != nil {
		slog.Error("handler panic", "path", path, "panic", value, "stack", string(debug.Stack()))
		*err = Errorf(CodeInternal, "panic in handler %s: %v", path, value)
	}
}

func sendHeartbeats(ctx context.Context, writer *frameWriter) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if writer.writeFrame(frameHeartbeat, nil, true) != nil {
				return
			}
		}
	}
}
