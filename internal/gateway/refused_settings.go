package gateway

import (
	"context"
	"net/url"
	"sync"
	"unique"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/gateway/protocol"
)

// trialLogin selects the connection on which a session's settings are tried.
type trialLogin struct {
	profile
	// hasPrivilegedValue keeps the RESET ALL of another session from removing that value.
	hasPrivilegedValue bool
}

// findRefusedSettings tries the settings of the sessions of e at site, and returns a move blocker for each session whose
// settings that site refuses. It omits the sessions that it cannot try.
func (e *endpoint) findRefusedSettings(ctx context.Context, site string) map[*session]string {
	var mutex sync.Mutex
	groups, moveBlockers := map[trialLogin]map[string][]*session{}, map[*session]string{}
	_ = e.forEachSession(ctx, func(waitContext context.Context, client *session) error {
		if current := client.readSettings(waitContext); current.sql != "" {
			login, sql := trialLogin{client.profile.Value(), current.hasPrivilegedValue}, current.formatReplacement()
			parameters, _ := url.ParseQuery(login.parameters)
			parameters.Del(applicationNameSetting)
			login.parameters = parameters.Encode()
			mutex.Lock()
			defer mutex.Unlock()
			if groups[login] == nil {
				groups[login] = map[string][]*session{}
			}
			groups[login][sql] = append(groups[login][sql], client)
		}
		return nil
	})
	target := newRoute(e.shard, site, e.route.Load().epoch+1)
	defer target.discard()
	var tasks errgroup.Group
	tasks.SetLimit(maxPooledLogins)
	for login, group := range groups {
		tasks.Go(func() error {
			opened, err := target.openServer(ctx, unique.Make(login.profile), nil, nil)
			if err != nil {
				return err
			}
			defer opened.Close()
			var batches [][]byte
			var clients [][]*session
			for sql, owners := range group {
				batches, clients = append(batches, protocol.FormatQuery(sql)), append(clients, owners)
			}
			replies, err := opened.exchange(ctx, batches...)
			mutex.Lock()
			defer mutex.Unlock()
			for index, received := range replies {
				for _, client := range clients[index] {
					if received.Err != nil {
						moveBlockers[client] = describeRefusedSetting(site, received.Err)
					}
				}
			}
			return err
		})
	}
	_ = tasks.Wait()
	return moveBlockers
}

func describeRefusedSetting(site string, failure *protocol.Error) string {
	return "a setting that site " + site + " refuses (" + failure.Message + ")"
}

// readSettings returns the zero value if the session has assigned nothing or stays busy.
func (s *session) readSettings(waitContext context.Context) (current settings) {
	var query settingNames
	s.runLocked(func() {
		if s.isPooled {
			current = s.settings
		} else if s.observations.hasChangedSettings {
			query = s.listSettingNamesLocked(nil)
		}
	})
	if query.names != nil {
		_ = s.claimServer(waitContext, func(attached *server) error {
			rows, err := attached.queryRows(s.ctx, query.buildQuery())
			current = s.parseSettings(rows, query, attached.route)
			return err
		})
	}
	return current
}
