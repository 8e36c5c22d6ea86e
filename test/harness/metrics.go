package harness

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	clientmodel "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/platform/pki"
)

// ScrapeMetrics returns the metrics of node by name.
func ScrapeMetrics(t testing.TB, configuration *config.Config, node config.Node) map[string]*clientmodel.MetricFamily {
	identity, err := pki.Load(configuration.SecretsDirectory, pki.OperatorName)
	require.NoError(t, err)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: identity.NewClientTLS(), DisableKeepAlives: true}}
	response, err := client.Get("https://" + node.Address + "/metrics")
	require.NoError(t, err)
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()), node.Name)
	return families
}

// ReadCounter returns the value of a node's counter that has no labels.
func (c *Cluster) ReadCounter(nodeName, counterName string) float64 {
	configuration, err := config.Load(c.ConfigPath)
	require.NoError(c.t, err)
	index := slices.IndexFunc(configuration.Nodes, func(node config.Node) bool { return node.Name == nodeName })
	series := ScrapeMetrics(c.t, configuration, configuration.Nodes[index])[counterName].GetMetric()
	require.Len(c.t, series, 1, counterName)
	return series[0].GetCounter().GetValue()
}
