package dashboard

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/observe/status"
	"lagproof.dev/lagproof/internal/platform/rpc"
	"lagproof.dev/lagproof/internal/topology"
)

// callTimeout bounds each call to a node.
const callTimeout = 3 * time.Second

//go:embed assets
var assets embed.FS

// backend answers the page's requests through the admin API.
type backend struct {
	config    *config.Config
	client    *rpc.Client
	topology  topology.Store
	collector status.Collector
}

// NewHandler serves the page under /token/, and nothing to a request without that secret. client must hold
// a certificate of the migration.
func NewHandler(configuration *config.Config, client *rpc.Client, store topology.Store, token string) http.Handler {
	source := &backend{config: configuration, client: client, topology: store}
	files, _ := fs.Sub(assets, "assets")
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /api/overview", newJSONHandler(source.getOverview))
	mux.Handle("GET /api/history", newJSONHandler(source.getHistory))
	mux.Handle("GET /api/incidents", newJSONHandler(source.listIncidents))
	mux.Handle("GET /api/incidents/{shard}/{id}", newJSONHandler(source.listKeys))
	pages := http.StripPrefix("/"+token, mux)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		response.Header().Set("Referrer-Policy", "no-referrer")
		response.Header().Set("Cache-Control", "no-store")
		presented, _, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
		if !hasSlash || subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1 {
			http.Error(response, "open the exact address that lagproof dashboard printed", http.StatusUnauthorized)
			return
		}
		pages.ServeHTTP(response, request)
	})
}

func newJSONHandler[Result any](handle func(*http.Request) (Result, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		result, err := handle(request)
		switch {
		case rpc.GetCode(err) == rpc.CodeInvalid:
			http.Error(response, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(response, err.Error(), http.StatusBadGateway)
		default:
			response.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(response).Encode(result)
		}
	}
}

// getOverview asks the nodes in the same way as the status command, for each request anew.
func (b *backend) getOverview(request *http.Request) (Overview, error) {
	sampledAt := time.Now()
	cluster := b.collector.Collect(request.Context(), b.config, b.client, b.topology)
	if !cluster.HasAnsweringNode() {
		return Overview{}, errors.New("no node answers")
	}
	return buildOverview(b.config, cluster, sampledAt), nil
}

// getHistory merges the histories of the coordinator nodes that answer.
func (b *backend) getHistory(request *http.Request) ([]Point, error) {
	window, err := time.ParseDuration(request.FormValue("window"))
	if err != nil || window <= 0 {
		return nil, rpc.Errorf(rpc.CodeInvalid, "window is %q; expected a positive duration",
			request.FormValue("window"))
	}
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	coordinators := b.config.SelectNodes(config.RoleCoordinator, "", "")
	var histories []history
	for _, result := range historyEndpoint.CallAll(ctx, b.client, coordinators, window) {
		err = errors.Join(err, result.Err)
		if len(result.Response) > 0 {
			histories = append(histories, result.Response)
		}
	}
	if histories == nil {
		return nil, errors.Join(errors.New("no coordinator node answers"), err)
	}
	return mergeHistories(histories), nil
}
