package servermonitor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"lagproof.dev/lagproof/internal/pg/postgres"
)

// maxStandbySlotAge is far longer than the interval at which Patroni or PostgreSQL advances a standby's slot.
const maxStandbySlotAge = 5 * time.Minute

// dropUnsynchronizedSlotsSQL drops the slots that a former primary kept when it became a standby. Each stops the
// synchronization of every slot to that server. The columns exist from PostgreSQL 17 on.
const dropUnsynchronizedSlotsSQL = `
	SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots AS slot
	WHERE slot_name = ANY ($1) AND NOT active AND pg_is_in_recovery() AND current_setting('sync_replication_slots', true) = 'on'
		AND to_jsonb(slot) @> '{"synced": false}'`

// standbyChecker holds, for each slot of a standby, when it was first seen at its current location.
type standbyChecker struct {
	firstSeenTimes map[standbySlot]time.Time
}

type standbySlot struct{ address, name, confirmedLSN string }

// checkHosts visits each server of a connection string that lists several, and describes the stale slots.
func (c *standbyChecker) checkHosts(ctx context.Context, service *Service) (staleSlots []string, err error) {
	configs, err := splitByHost(service.environment.GetDatabase())
	if len(configs) < 2 {
		return nil, err
	}
	firstSeenTimes := map[standbySlot]time.Time{}
	for address, config := range configs {
		slots, hostError := cleanUpStandby(ctx, service, address, config)
		// An unreachable standby is no fault of this check.
		if _, isUnreachable := errors.AsType[*pgconn.ConnectError](hostError); !isUnreachable {
			err = errors.Join(err, hostError)
		}
		for _, slot := range slots {
			firstSeenTime, isKnown := c.firstSeenTimes[slot]
			if !isKnown {
				firstSeenTime = time.Now()
			}
			firstSeenTimes[slot] = firstSeenTime
			if time.Since(firstSeenTime) > maxStandbySlotAge {
				staleSlots = append(staleSlots, fmt.Sprintf("slot %s on standby %s does not advance, "+
					"and retains WAL there; "+
					"synchronize it, or drop it with pg_drop_replication_slot", slot.name, address))
			}
		}
	}
	c.firstSeenTimes = firstSeenTimes
	return staleSlots, err
}

// splitByHost returns a configuration for each address of database that also accepts a standby.
func splitByHost(database postgres.Database) (map[string]*pgx.ConnConfig, error) {
	config, err := postgres.ParseConfig(database, component)
	if err != nil {
		return nil, err
	}
	configs := map[string]*pgx.ConnConfig{}
	for _, single := range postgres.SplitByHost(config) {
		configs[net.JoinHostPort(single.Host, strconv.Itoa(int(single.Port)))] = single
	}
	return configs, nil
}

// cleanUpStandby returns the copy's slots that remain on the server, or none if it is not a standby.
func cleanUpStandby(
	ctx context.Context, service *Service, address string, config *pgx.ConnConfig,
) ([]standbySlot, error) {
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer postgres.Close(connection)
	tag, err := connection.Exec(ctx, dropUnsynchronizedSlotsSQL, service.slotNames)
	if err != nil {
		return nil, fmt.Errorf("drop the unsynchronized slots of standby %s: %w", address, err)
	}
	if tag.RowsAffected() > 0 {
		service.environment.Logger.Info(
			"dropped the stale slot of a former primary, which stopped slot synchronization", "standby", address,
		)
	}
	rows, _ := connection.Query(ctx, `
		SELECT slot_name, confirmed_flush_lsn::text FROM pg_replication_slots
		WHERE slot_name = ANY ($1) AND pg_is_in_recovery() AND confirmed_flush_lsn IS NOT NULL`, service.slotNames)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (standbySlot, error) {
		slot := standbySlot{address: address}
		err := row.Scan(&slot.name, &slot.confirmedLSN)
		return slot, err
	})
}
