package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"lagproof.dev/lagproof/internal/gateway/pool"
	"lagproof.dev/lagproof/internal/gateway/socket"
	"lagproof.dev/lagproof/internal/gateway/sqlscan"
	"lagproof.dev/lagproof/internal/gateway/upstream"
	"lagproof.dev/lagproof/internal/schema/control"
)

const (
	// readOnlyEpoch is the stamp of read endpoints. No fence accepts it.
	readOnlyEpoch = 0
	// auxiliaryPoolSize is small because no request of that pool waits for a client.
	auxiliaryPoolSize = 2
)

// profile is everything that is fixed when a server connection opens. Sessions share a connection only
// if their profiles are equal.
type profile struct {
	credentials upstream.Credentials
	// parameters holds the client's startup parameters, URL-encoded so that the struct is comparable.
	parameters string
	// defaults is upstream.Origin.Defaults of the client's login. It keeps a new login from connections that predate
	// ALTER ROLE ... SET.
	defaults unique.Handle[string]
	// customSettingNames lists the custom settings that the session has defined. A backend cannot undefine them.
	customSettingNames string
}

type (
	profileKey = unique.Handle[profile]
	serverPool = pool.Pool[profileKey, *server]
)

// route is the set of server connections to one copy that carry one epoch.
type route struct {
	site  string
	epoch uint64
	// isReadOnly is true for a read endpoint, which needs no fence.
	isReadOnly bool
	copy       *upstream.Copy
	service    *Service

	// transactions admits each transaction. In session mode it holds no connections.
	transactions *serverPool
	// auxiliary admits every other purpose while transactions is full or paused.
	auxiliary *serverPool

	// opened is closed by the first release of the route, which has checked its epoch, and by close.
	opened   chan struct{}
	markOpen func()
	isClosed atomic.Bool
	// lifetime ends with discard.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// hasRecentHeartbeat limits the rate of requestHeartbeat.
	hasRecentHeartbeat atomic.Bool
	// catalogTime is how recent the types must be with which a session moves to this route.
	catalogTime atomic.Pointer[time.Time]
	fence       fenceWatch
	// hasLoggedUnshared limits the warning of readFingerprint to one.
	hasLoggedUnshared atomic.Bool

	mutex   sync.Mutex
	servers map[*server]bool
}

// newReadOnlyRoute returns the route of a read endpoint to the copy at site.
func newReadOnlyRoute(owner *shard, site string) *route {
	created := newRoute(owner, site, readOnlyEpoch)
	created.isReadOnly = true
	return created
}

func newRoute(owner *shard, site string, epoch uint64) *route {
	size, auxiliarySize := owner.service.settings.PoolSize, auxiliaryPoolSize
	if !owner.service.isPooled() {
		size, auxiliarySize = owner.service.settings.MaxClients, owner.service.settings.MaxClients
	}
	created := &route{
		site: site, epoch: epoch, copy: owner.copies[site], service: owner.service,
		transactions: pool.New[profileKey, *server](size), auxiliary: pool.New[profileKey, *server](auxiliarySize),
		opened: make(chan struct{}), servers: map[*server]bool{},
	}
	created.lifetime, created.endLifetime = context.WithCancel(context.Background())
	created.markOpen = sync.OnceFunc(func() {
		created.expireCatalog()
		close(created.opened)
	})
	created.expireCatalog()
	return created
}

func (r *route) expireCatalog() { r.catalogTime.Store(new(time.Now())) }

func (r *route) hasOpened() bool {
	select {
	case <-r.opened:
		return true
	default:
		return false
	}
}

// waitUntilOpened is for logins, which need no permit.
func (r *route) waitUntilOpened(ctx context.Context) error {
	select {
	case <-r.opened:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(r.service.settings.QueueTimeout):
		return errQueueTimeout
	}
	if r.isClosed.Load() {
		return pool.ErrClosed
	}
	return nil
}

func (r *route) hasDestination(site string, epoch uint64) bool {
	return r.site == site && r.epoch == epoch
}

// isPrimary is false for a read endpoint whose copy was last observed to be a replica.
func (r *route) isPrimary() bool {
	state := r.copy.GetProgress().State
	return !r.isReadOnly || state == control.StatePrimary || state == ""
}

func (r *route) listPools() []*serverPool { return []*serverPool{r.transactions, r.auxiliary} }

// setPaused holds or releases transactions. The auxiliary pool stays open after the first release.
func (r *route) setPaused(isPaused bool) {
	if !isPaused {
		r.markOpen()
		r.auxiliary.SetPaused(false)
	}
	r.transactions.SetPaused(isPaused)
}

func (r *route) expireRequests() {
	for _, connections := range r.listPools() {
		connections.ExpireRequests(time.Now().Add(-r.service.settings.QueueTimeout), errQueueTimeout)
	}
}

func (r *route) closeUnusedServers() {
	for _, connections := range r.listPools() {
		connections.CloseUnused()
	}
}

// close sends waiting sessions to the endpoint's current route. Open transactions continue.
func (r *route) close() {
	r.isClosed.Store(true)
	r.markOpen()
	for _, connections := range r.listPools() {
		connections.Close()
	}
}

// discard closes a route and its connections, also those with an open transaction.
func (r *route) discard() {
	r.close()
	r.endLifetime()
	for _, connection := range r.listServers() {
		connection.Close()
	}
}

func (r *route) listServers() []*server {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.servers))
}

// listProcessIDs returns those of the servers whose session satisfies isSelected, which runs under its mutex.
func (r *route) listProcessIDs(isSelected func(*session) bool) (processIDs []uint32) {
	for _, connection := range r.listServers() {
		if owner := connection.owner.Load(); owner != nil {
			owner.runLocked(func() {
				if isSelected(owner) {
					processIDs = append(processIDs, connection.Key.ProcessID)
				}
			})
		}
	}
	return processIDs
}

// openServer opens a connection that belongs to no pool and no session. It has the defaults of origin, or the current
// ones if that is nil. peer is its only client, or nil.
func (r *route) openServer(
	ctx context.Context, key profileKey, origin *upstream.Origin, peer *socket.Conn,
) (*server, error) {
	connection, err := r.logInWithDefaults(ctx, r.buildLogin(key.Value(), peer), origin)
	if err != nil {
		return nil, err
	}
	if origin == nil {
		login := key.Value()
		login.defaults = connection.Origin.Defaults
		key = unique.Make(login)
	}
	opened := &server{Connection: connection, route: r, profile: key, closed: make(chan struct{})}
	opened.poolKey.Store(key)
	r.mutex.Lock()
	r.servers[opened] = true
	r.mutex.Unlock()
	go func() {
		opened.relayResponses()
		r.removeServer(opened)
	}()
	if r.isReadOnly {
		if err := opened.runQueries(ctx, defineRequirementSQL); err != nil {
			opened.Close()
			return nil, err
		}
	}
	if r.service.isPooled() {
		if err := opened.readFingerprint(ctx); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

func (r *route) buildLogin(client profile, peer *socket.Conn) upstream.Login {
	login := upstream.Login{Credentials: client.credentials, Parameters: map[string]string{}, Peer: peer}
	parameters, _ := url.ParseQuery(client.parameters)
	for name := range parameters {
		login.Parameters[name] = parameters.Get(name)
	}
	// PostgreSQL applies options from left to right and then the other parameters, so the client's epoch wins.
	options := fmt.Sprintf("-c %s=%d ", sqlscan.EpochSetting, r.epoch)
	// PostgreSQL prepares SHOW only for a setting that exists.
	options += "-c " + sqlscan.WritePositionSetting + "=unknown "
	if r.isReadOnly {
		login.Parameters[sqlscan.DefaultReadOnlySetting] = "on"
	} else {
		options += "-c " + reportsWritesSetting + "=on "
	}
	login.Parameters["options"] = options + login.Parameters["options"]
	return login
}

func (r *route) removeServer(closed *server) {
	for _, connections := range r.listPools() {
		connections.RemoveIdle(closed)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.servers, closed)
}
