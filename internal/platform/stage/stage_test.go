package stage

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/dev/pgtest"
	"lagproof.dev/lagproof/internal/pg/postgres"
)

func TestWorkersAccountTheirTimeIncludingTheCurrentActivity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := NewRecorder()
		ctx, worker := StartSiteWorker(WithRecorder(t.Context(), recorder), Transfer, "west")
		time.Sleep(time.Second)
		worker.Set(Sending)
		restore := Enter(ctx, WaitPacing)
		time.Sleep(2 * time.Second)
		restore()
		time.Sleep(3 * time.Second)
		expected := map[Account]time.Duration{
			{Stage: Transfer, Site: "west", Activity: Computing}:  time.Second,
			{Stage: Transfer, Site: "west", Activity: WaitPacing}: 2 * time.Second,
			{Stage: Transfer, Site: "west", Activity: Sending}:    3 * time.Second,
		}
		require.Equal(t, expected, recorder.GetTotals())

		worker.Stop()
		time.Sleep(time.Second)
		worker.Stop()
		require.Equal(t, expected, recorder.GetTotals())
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(recorder)
		families, err := registry.Gather()
		require.NoError(t, err)
		require.Equal(t, "lagproof_stage_seconds_total", families[0].GetName())
		require.Len(t, families[0].GetMetric(), len(expected))
	})
}

func TestWorkerIsNilWithoutRecorder(t *testing.T) {
	ctx, worker := StartWorker(t.Context(), Apply)
	require.Nil(t, worker)
	Enter(ctx, Disk)()
	worker.Stop()
}

func TestOnlyActiveTrackedBackendsAreSampled(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	standby := server.StartStandby(t)
	database, recorder := postgres.Database{DSN: server.GetFailoverDSN(standby)}, NewRecorder()
	ctx, cancel := context.WithCancel(WithRecorder(t.Context(), recorder))
	defer cancel()
	go func() { _ = recorder.SampleBackends(ctx, database, slog.New(slog.DiscardHandler)) }()
	connect := func(stage Name) *pgx.Conn {
		connection, err := postgres.Connect(ctx, recorder.TrackBackends(database, stage), "test")
		require.NoError(t, err)
		return connection
	}
	_, err := pgtest.Connect(t, server.DSN()).Exec(ctx, "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	idle, blocked := connect(Repair), connect(IndexBuild)
	go func() { _, _ = blocked.Exec(ctx, "SELECT pg_advisory_lock(1)") }()
	addresses, err := postgres.ListAddresses(postgres.Database{DSN: standby.DSN()})
	require.NoError(t, err)
	sleeping, err := postgres.ConnectToStandby(ctx, recorder.TrackBackends(database, Scrub), addresses[0], "test")
	require.NoError(t, err)
	go func() { _, _ = sleeping.Exec(ctx, "SELECT pg_sleep(60)") }()

	require.Eventually(t, func() bool {
		totals := recorder.GetTotals()
		return totals[Account{Stage: IndexBuild, Activity: WaitLock, IsBackend: true, WaitEvent: "Lock:advisory"}] > 0 &&
			totals[Account{Stage: Scrub, Activity: WaitOther, IsBackend: true, WaitEvent: "Timeout:PgSleep"}] > 0
	}, time.Minute, 10*time.Millisecond)
	for account := range recorder.GetTotals() {
		require.NotEqual(t, Repair, account.Stage)
	}
	require.Len(t, recorder.listBackends()[""], 2)
	postgres.Close(idle)
	require.Len(t, recorder.listBackends()[""], 1)
}

func TestWaitEventsAreClassified(t *testing.T) {
	for waitEvent, expected := range map[string]Activity{
		":": Computing, "IO:DataFileRead": Disk, "LWLock:WALWrite": Disk, "Lock:relation": WaitLock,
		"Client:ClientWrite": Sending, "Client:WalSenderWriteData": Sending, "IPC:SyncRep": WaitStandby,
		"Client:ClientRead": WaitInput, "Client:WalSenderWaitForWAL": WaitInput, "LWLock:BufferMapping": WaitOther,
	} {
		waitEventType, name, _ := strings.Cut(waitEvent, ":")
		require.Equal(t, expected, classifyWaitEvent(waitEventType, name), waitEvent)
	}
}

func BenchmarkSet(b *testing.B) {
	_, worker := StartWorker(WithRecorder(b.Context(), NewRecorder()), Apply)
	for index := 0; b.Loop(); index++ {
		worker.Set(Activity(index & 1))
	}
}

func BenchmarkStartAndStopWorker(b *testing.B) {
	ctx := WithRecorder(b.Context(), NewRecorder())
	for b.Loop() {
		_, worker := StartWorker(ctx, Apply)
		worker.Stop()
	}
}
