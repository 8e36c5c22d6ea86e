package postgres

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// primaryHistory records when this process last found a primary at each host. Without it, every connection
// after a failover would first wait for connect_timeout at a lost host that sends no reset.
var primaryHistory = hostHistory{addressesByHost: map[string][]string{}, primaryTimes: map[string]time.Time{}}

type hostHistory struct {
	mutex           sync.Mutex
	addressesByHost map[string][]string
	// primaryTimes is keyed by IP address and port.
	primaryTimes map[string]time.Time
}

// lookupHost is a pgconn.LookupFunc.
func (h *hostHistory) lookupHost(ctx context.Context, host string) ([]string, error) {
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addressesByHost[host] = slices.Clone(addresses)
	return addresses, err
}

// validatePrimary is a pgconn.ValidateConnectFunc.
func (h *hostHistory) validatePrimary(ctx context.Context, connection *pgconn.PgConn) error {
	if err := pgconn.ValidateConnectTargetSessionAttrsPrimary(ctx, connection); err != nil {
		return err
	}
	if err := deposedServers.checkNotDeposed(ctx, connection); err != nil {
		return err
	}
	h.recordPrimary(connection.Conn().RemoteAddr().String())
	return nil
}

func (h *hostHistory) recordPrimary(address string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.primaryTimes[address] = time.Now()
}

// sortHosts moves the most recent primary among the hosts of config to the front.
func (h *hostHistory) sortHosts(config *pgconn.Config) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	getPrimaryTime := func(host *pgconn.FallbackConfig) (latest time.Time) {
		for _, address := range h.addressesByHost[host.Host] {
			primaryTime := h.primaryTimes[net.JoinHostPort(address, strconv.Itoa(int(host.Port)))]
			if primaryTime.After(latest) {
				latest = primaryTime
			}
		}
		return latest
	}
	hosts := listHosts(config)
	// With sslmode=prefer a host has two entries, whose order must not change.
	slices.SortStableFunc(hosts, func(a, b *pgconn.FallbackConfig) int {
		return getPrimaryTime(b).Compare(getPrimaryTime(a))
	})
	setHosts(config, hosts)
}
