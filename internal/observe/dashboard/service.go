// Package dashboard shows the status of the cluster as a read-only web page. The coordinator nodes also sample
// the status, for the page's plots and for Prometheus metrics.
package dashboard

import (
	"context"
	"time"

	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// A sample calls every node, so the short interval applies only while the page is open.
	idleSampleInterval   = 10 * time.Second
	viewedSampleInterval = time.Second
)

// historyEndpoint returns the history of the given duration, once there is a sample.
const historyEndpoint rpc.Endpoint[time.Duration, []Point] = "/dashboard/history"

// observation is the latest sample and the history that includes it.
type observation struct {
	cluster   *status.Cluster
	sampledAt time.Time
	history   history
}

// Service samples the status of the cluster. It runs on every coordinator node.
type Service struct {
	env    *host.Environment
	latest host.Watched[observation]
	// viewed holds a value if a page has asked for the history since the last sample.
	viewed chan struct{}
}

// New registers the history endpoint and the cluster metrics.
func New(env *host.Environment) (*Service, error) {
	service := &Service{env: env, viewed: make(chan struct{}, 1)}
	historyEndpoint.Handle(env.Server, service.getHistory)
	return service, env.Metrics.Register(collector{service})
}

// Run samples until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	for host.Sleep(ctx, viewedSampleInterval) == nil {
		s.recordSample(status.Collect(ctx, s.env.Config, s.env.Client, s.env.Topology), time.Now())
		select {
		case <-s.viewed:
		case <-time.After(idleSampleInterval - viewedSampleInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *Service) recordSample(cluster *status.Cluster, now time.Time) {
	s.latest.Update(func(latest *observation) {
		*latest = observation{cluster, now, latest.history.addPoint(newPoint(cluster, now))}
	})
}

func (s *Service) getHistory(ctx context.Context, window time.Duration) ([]Point, error) {
	select {
	case s.viewed <- struct{}{}:
	default:
	}
	latest, err := s.latest.WaitUntil(ctx, func(latest observation) bool { return latest.cluster != nil })
	if err != nil {
		return nil, err
	}
	return latest.history.selectPoints(window), nil
}
