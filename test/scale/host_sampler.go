package main

import (
	"context"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"lagproof.dev/lagproof/internal/dev/pgserver"
	"lagproof.dev/lagproof/internal/pg/postgres"
	"lagproof.dev/lagproof/internal/platform/host"
)

const (
	waitEventInterval = 200 * time.Millisecond
	waitEventsSQL     = `SELECT ARRAY(SELECT coalesce(wait_event, 'CPU') FROM pg_stat_get_activity(NULL)
		WHERE state = 'active' AND usesysid = to_regrole('` + applicationRole + `'))`
)

// hostSampler records what explains a client's latency: the use of the processors, and PostgreSQL's wait events.
type hostSampler struct {
	mutex      sync.Mutex
	waitEvents map[string]map[string]int
}

// pollDatabase calls query after each interval until ctx ends, and reconnects after an error.
func pollDatabase(ctx context.Context, dsn string, interval time.Duration, query func(*pgx.Conn) error) {
	for host.Sleep(ctx, interval) == nil {
		connection, err := pgx.Connect(ctx, dsn)
		if err != nil {
			continue
		}
		for err == nil {
			err = query(connection)
			if err == nil {
				err = host.Sleep(ctx, interval)
			}
		}
		postgres.Close(connection)
	}
}

func (s *hostSampler) sampleWaitEvents(ctx context.Context, shard string, server *pgserver.Server) {
	pollDatabase(ctx, server.GetDSN(pgserver.MaintenanceDatabase), waitEventInterval, func(connection *pgx.Conn) error {
		var events []string
		err := connection.QueryRow(ctx, waitEventsSQL).Scan(&events)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, event := range events {
			if s.waitEvents[shard] == nil {
				s.waitEvents[shard] = map[string]int{}
			}
			s.waitEvents[shard][event]++
		}
		return err
	})
}

func (s *hostSampler) recordSamples(ctx context.Context, p *plan, hostNames []string) error {
	hostName, counters := hostNames[0], newCounterSampler(p, hostNames)
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	previous, err := files.Stat()
	for ticks := time.Tick(time.Second); err == nil && ctx.Err() == nil; {
		<-ticks
		var current procfs.Stat
		current, err = files.Stat()
		sample := newHostSample(hostName, previous.CPUTotal, current.CPUTotal)
		previous = current
		counters.addGrowth(ctx, files, &sample)
		s.mutex.Lock()
		sample.WaitEvents, s.waitEvents = s.waitEvents, map[string]map[string]int{}
		s.mutex.Unlock()
		// A full disk must not end the host's servers.
		if err := p.appendRecord(fmt.Sprintf(hostFileTemplate, hostName), sample); err != nil {
			log.Print(err)
		}
	}
	return err
}

func newHostSample(hostName string, before, after procfs.CPUStat) hostSample {
	getBusySeconds := func(stat procfs.CPUStat) float64 {
		return stat.User + stat.Nice + stat.System + stat.IRQ + stat.SoftIRQ
	}
	busy := getBusySeconds(after) - getBusySeconds(before)
	ioWait, steal := after.Iowait-before.Iowait, after.Steal-before.Steal
	scale := 100 / max(0.01, busy+ioWait+steal+after.Idle-before.Idle)
	return hostSample{
		Time: time.Now().Truncate(time.Millisecond), Host: hostName,
		BusyPercent: int(busy * scale), IOWaitPercent: int(ioWait * scale), StealPercent: int(steal * scale),
	}
}
