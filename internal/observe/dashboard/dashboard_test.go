package dashboard

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/change"
	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/dev/hosttest"
	"lagproof.dev/lagproof/internal/observe/status"
)

func TestHandlerNeedsTheTokenAndOnlyReads(t *testing.T) {
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a"})
	env := cluster.Environments["a-0"]
	handler := NewHandler(cluster.Config, env.Client, env.Topology, "secret")
	for request, expectedStatus := range map[string]int{
		"GET /":                                     http.StatusUnauthorized,
		"GET /api/overview":                         http.StatusUnauthorized,
		"GET /secret2/":                             http.StatusUnauthorized,
		"GET /secret/":                              http.StatusOK,
		"POST /secret/api/overview":                 http.StatusMethodNotAllowed,
		"GET /secret/api/history?window=-1s":        http.StatusBadRequest,
		"GET /secret/api/history?window=1s":         http.StatusBadGateway,
		"GET /secret/api/incidents/x/1.1?primary=a": http.StatusBadRequest,
	} {
		method, target, _ := strings.Cut(request, " ")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(method, target, nil))
		require.Equal(t, expectedStatus, response.Code, request)
	}
}

func TestPageReceivesTheHistoryOfACoordinator(t *testing.T) {
	cluster := hosttest.NewCluster(t, hosttest.Site{Name: "a"})
	cluster.Config.Nodes[0].Roles = append(cluster.Config.Nodes[0].Roles, config.RoleCoordinator)
	env := cluster.Environments["a-0"]
	service, err := New(env)
	require.NoError(t, err)
	sampleTime := time.Unix(1000, 0)
	service.recordSample(&status.Cluster{}, sampleTime)

	response := httptest.NewRecorder()
	NewHandler(cluster.Config, env.Client, env.Topology, "secret").
		ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/secret/api/history?window=1m", nil))
	var points []Point
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &points), response.Body.String())
	require.Len(t, points, 1)
	require.True(t, sampleTime.Equal(points[0].Time))
}

func TestHistoryIsBoundedAndKeepsPeaks(t *testing.T) {
	var points history
	for minute := range 2000 {
		points = points.addPoint(Point{
			Time: time.Unix(int64(minute)*60, 0), LagSeconds: map[string]float64{"a": float64(minute % 1002)},
		})
	}
	require.Len(t, points, 24*60+1)
	require.Len(t, points.selectPoints(5*time.Minute), 6)
	selected := points.selectPoints(historyDuration)
	require.LessOrEqual(t, len(selected), maxPlotPointCount)
	require.True(t, slices.ContainsFunc(selected, func(point Point) bool { return point.LagSeconds["a"] == 1001 }))
}

func TestHistoryHasThePeaksOfEveryNodeAndMarksUnsampledIntervals(t *testing.T) {
	// Both nodes are paused from second 200 to 260. The first, which knows more sites, also misses the peak.
	var paused, isolated history
	for second := range int64(300) {
		if second >= 200 && second < 260 {
			continue
		}
		lag := 9.0
		if second < 100 || second >= 130 {
			lag = 0
			paused = append(paused, Point{Time: time.Unix(second, 0), LagSeconds: map[string]float64{"a": 0, "b": 0}})
		}
		isolated = append(isolated, Point{Time: time.Unix(second, 5e8), LagSeconds: map[string]float64{"a": lag}})
	}
	merged := mergeHistories([]history{isolated, paused})
	var gapSeconds []int64
	for _, point := range merged {
		second := point.Time.Unix()
		if len(point.LagSeconds) == 0 {
			gapSeconds = append(gapSeconds, second)
		} else if second < 99 {
			require.Contains(t, point.LagSeconds, "b", "second %d", second)
		}
	}
	require.True(t, slices.ContainsFunc(merged, func(point Point) bool { return point.LagSeconds["a"] == 9 }))
	require.Len(t, gapSeconds, 1)
	require.InDelta(t, 230, gapSeconds[0], 29)
}

func TestLongHistoryWithUnevenSamplesHasNoGap(t *testing.T) {
	var points history
	for elapsed := time.Duration(0); elapsed < historyDuration; elapsed += viewedSampleInterval {
		if elapsed > historyDuration/2 || elapsed%idleSampleInterval == 0 {
			points = append(points, Point{Time: time.Unix(0, 0).Add(elapsed), Position: 1})
		}
	}
	for _, point := range mergeHistories([]history{points.selectPoints(historyDuration)}) {
		require.NotZero(t, point.Position, point.Time)
	}
}

func TestOverviewHasNoEstimateAtZeroPercent(t *testing.T) {
	configuration := hosttest.NewCluster(t, hosttest.Site{Name: "a"}).Config
	for completedBytes, expectedSeconds := range map[int64]int{9: 0, 10: 60} {
		progress := &status.Progress{CompletedBytes: completedBytes, TotalBytes: 1000, RemainingSeconds: 60}
		overview := buildOverview(configuration, &status.Cluster{
			Sites:  []status.Site{{Name: "a"}},
			Shards: []status.Shard{{Copies: []status.Copy{{Site: "a", State: status.StateCopying, CopyProgress: progress}}}},
		}, time.Now())
		require.InDelta(t, expectedSeconds, overview.Loads["a"].RemainingSeconds, 0.1)
		require.InDelta(t, expectedSeconds, overview.Cluster.Shards[0].Copies[0].CopyProgress.RemainingSeconds, 0.1)
	}
}

func TestUnknownLagAndAnIsolatedObserverExportNoSeries(t *testing.T) {
	env := hosttest.NewCluster(t, hosttest.Site{Name: "a"}).Environments["a-0"]
	service, err := New(env)
	require.NoError(t, err)
	shards := []status.Shard{{Name: "s", Copies: []status.Copy{
		{Site: "a", State: status.StateStreaming, Position: new(change.Position(1)), IsLagSecondsKnown: true},
		{Site: "b", State: status.StateUnreachable},
	}}}
	for hasQuorum, expectedCount := range map[bool]int{true: 1, false: 0} {
		service.recordSample(&status.Cluster{HasQuorum: hasQuorum, Shards: shards}, time.Now())
		seriesCount, err := testutil.GatherAndCount(env.Metrics, "lagproof_cluster_lag_seconds")
		require.NoError(t, err)
		require.Equal(t, expectedCount, seriesCount)
	}
}

func TestSingleCopyExportsNoVerifiedAge(t *testing.T) {
	env := hosttest.NewCluster(t, hosttest.Site{Name: "a"}).Environments["a-0"]
	service, err := New(env)
	require.NoError(t, err)
	for expectedCount, copies := range [][]status.Copy{{{Site: "a"}}, {{Site: "a"}, {Site: "b"}}} {
		service.recordSample(
			&status.Cluster{HasQuorum: true, Shards: []status.Shard{{Name: "s", VerifiedPosition: 1, Copies: copies}}},
			time.Now(),
		)
		seriesCount, err := testutil.GatherAndCount(env.Metrics, "lagproof_cluster_verified_age_seconds")
		require.NoError(t, err)
		require.Equal(t, expectedCount, seriesCount)
	}
}

func TestAlertRules(t *testing.T) {
	for _, arguments := range []string{
		"check rules ../../../deploy/alerts.yml", "test rules ../../../deploy/alerts_test.yml",
	} {
		output, err := exec.CommandContext(t.Context(), "promtool", strings.Fields(arguments)...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
}

func TestPointHasNoPositionWithoutTheLog(t *testing.T) {
	for generation, expected := range []change.Position{0, 7} {
		cluster := &status.Cluster{Shards: []status.Shard{{Generation: uint64(generation), Position: 7}}}
		require.Equal(t, expected, newPoint(cluster, time.Now()).Position)
	}
}
