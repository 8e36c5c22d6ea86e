package node

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lagproof.dev/lagproof/internal/platform/host"
)

// registerMonitoring adds metrics, health checks and profiles to the admin API. The returned handler
// omits the profiles, which need a client certificate.
func registerMonitoring(environment *host.Environment, services *serviceSet, health *host.Health) http.Handler {
	environment.Metrics.MustRegister(environment.Stages, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	for pattern, handler := range map[string]http.Handler{
		"GET /metrics": promhttp.HandlerFor(environment.Metrics, promhttp.HandlerOpts{}),
		"GET /healthz": newCheckHandler(health.CheckOperations),
		"GET /readyz":  newCheckHandler(services.checkReady),
	} {
		mux.Handle(pattern, handler)
		environment.Server.HandleHTTP(pattern, handler)
	}
	environment.Server.HandleHTTP("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	environment.Server.HandleHTTP("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	return mux
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

func (s *serviceSet) checkReady() error {
	if state, _ := s.environment.Topology.Get(); state.Revision == 0 {
		return errors.New("the node has not received the topology from the coordinator")
	}
	for _, check := range s.readinessChecks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}
