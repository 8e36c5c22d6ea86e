package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/gateway/protocol"
	"lagproof.dev/lagproof/internal/platform/host"
)

// Service is the gateway role of a node.
type Service struct {
	env      *host.Environment
	settings *config.Gateway
	// shards is in configuration order.
	shards       []*shard
	certificates *certificateStore
	metrics      *metrics

	isListening atomic.Bool
	isDraining  atomic.Bool

	mutex sync.Mutex
	// sessions is keyed by the secret of their cancel requests.
	sessions map[string]*session
}

// New returns the gateway of env.Node and registers its endpoints.
func New(env *host.Environment) (*Service, error) {
	service := &Service{env: env, settings: &env.Config.Gateway, sessions: map[string]*session{}}
	service.certificates = &certificateStore{
		certificateFile: cmp.Or(service.settings.CertificateFile, env.Identity.CertificateFile),
		keyFile:         cmp.Or(service.settings.KeyFile, env.Identity.KeyFile),
	}
	if _, err := service.certificates.reload(); err != nil {
		return nil, fmt.Errorf("load gateway.certificate_file and gateway.key_file: %w", err)
	}
	service.metrics = newMetrics(service)
	for _, shardConfig := range env.Config.Shards {
		created, err := newShard(service, shardConfig)
		if err != nil {
			return nil, err
		}
		service.shards = append(service.shards, created)
	}
	PrepareEndpoint.Handle(env.Server, service.handlePrepare)
	DrainEndpoint.Handle(env.Server, service.handleDrain)
	HoldEndpoint.Handle(env.Server, service.handleHold)
	MoveChannelsEndpoint.Handle(env.Server, service.handleMoveChannels)
	ReplayStatesEndpoint.Handle(env.Server, service.handleReplayStates)
	MeasureReleaseEndpoint.Handle(env.Server, service.measureRelease)
	primaryServerEndpoint.Handle(env.Server, service.handlePrimaryServer)
	InspectEndpoint.Handle(env.Server, service.handleInspect)
	return service, nil
}

func (s *Service) isPooled() bool { return s.settings.PoolMode == config.PoolModeTransaction }

// Run serves clients until ctx ends, and then lets open transactions finish for gateway.drain_timeout.
func (s *Service) Run(ctx context.Context) error {
	servingContext, cancelServing := context.WithCancelCause(context.WithoutCancel(ctx))
	stopServing := func() { cancelServing(errShuttingDown) }
	var shardTasks, clientTasks sync.WaitGroup
	defer shardTasks.Wait()
	defer stopServing()
	for _, served := range s.shards {
		shardTasks.Go(func() { served.run(servingContext) })
	}
	defer s.drainSessions(&clientTasks, stopServing)

	for kind, address := range map[endpointKind]string{
		primaryEndpoint: s.env.Node.GatewayAddress, readEndpoint: s.env.Node.ReadAddress,
	} {
		if address == "" {
			continue
		}
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", s.env.Node.GetListenAddress(address))
		if err != nil {
			return fmt.Errorf("listen for %s clients: %w", kind, err)
		}
		defer func() { _ = listener.Close() }()
		clientTasks.Go(func() { s.acceptClients(servingContext, listener, kind, &clientTasks) })
	}
	s.isListening.Store(true)
	<-ctx.Done()
	return nil
}

func (s *Service) acceptClients(
	ctx context.Context, listener net.Listener, kind endpointKind, clientTasks *sync.WaitGroup,
) {
	acceptContext, stopAccepting := context.WithCancel(ctx)
	defer stopAccepting()
	host.RunWithRetry(acceptContext, s.env.Logger, "accept gateway client", func(context.Context) error {
		socket, err := listener.Accept()
		if err == nil {
			clientTasks.Go(func() { s.serveClient(ctx, socket, kind) })
		} else if errors.Is(err, net.ErrClosed) {
			stopAccepting()
		}
		return err
	})
}

// drainSessions ends each session when it is idle, and calls abort after gateway.drain_timeout.
func (s *Service) drainSessions(clientTasks *sync.WaitGroup, abort func()) {
	s.isDraining.Store(true)
	defer time.AfterFunc(s.settings.DrainTimeout, abort).Stop()
	for _, client := range s.listSessions() {
		client.terminateIfIdle(errShuttingDown)
	}
	clientTasks.Wait()
}

// addSession gives client the secret of its cancel requests.
func (s *Service) addSession(client *session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining.Load() {
		return errShuttingDown
	}
	if len(s.sessions) >= s.settings.MaxClients {
		return protocol.NewFatalError(pgerrcode.TooManyConnections, "too many clients: gateway.max_clients is %d",
			s.settings.MaxClients)
	}
	secret := make([]byte, secretKeySize)
	for rand.Read(secret); s.sessions[string(secret)] != nil; {
		rand.Read(secret)
	}
	client.key.SecretKey, s.sessions[string(secret)] = secret, client
	return nil
}

func (s *Service) removeSession(client *session) {
	if client.endpoint != nil {
		client.endpoint.setLoggedIn(client, false)
		client.endpoint.recordEndedSession(client)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, string(client.key.SecretKey))
}

func (s *Service) findSession(secret []byte) *session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[string(secret)]
}

func (s *Service) listSessions() []*session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.sessions))
}

func (s *Service) countSessions() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.sessions)
}

// GetStatus returns the current state without I/O.
func (s *Service) GetStatus() Status {
	status := Status{ClientCount: s.countSessions(), IsDraining: s.isDraining.Load()}
	for _, served := range s.shards {
		status.Shards = append(status.Shards, served.primary.getStatus())
	}
	return status
}

// CheckReady returns an error if a load balancer should send new clients elsewhere: the gateway is not
// listening, is draining, or can reach no shard. A hold does not count, because every gateway holds.
func (s *Service) CheckReady() error {
	if !s.isListening.Load() || s.isDraining.Load() {
		return errors.New("the gateway does not accept clients")
	}
	var err error
	for _, served := range s.shards {
		if err = served.primary.route.Load().copy.GetLastError(); err == nil {
			break
		}
	}
	return err
}
