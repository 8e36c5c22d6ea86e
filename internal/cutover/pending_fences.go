package cutover

import (
	"context"
	"errors"

	"lagproof.dev/lagproof/internal/config"
	"lagproof.dev/lagproof/internal/schema/install"
)

// installFences returns once every table of the sources has its fence. It must follow the drain of the sessions with
// long transactions, which are why a fence is pending.
func (e *executor) installFences(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	sources := e.environment.Config.SelectNodes(config.RoleAgent, "", e.state.PrimarySite)
	for _, result := range install.FencesEndpoint.CallAll(ctx, e.environment.Client, sources, e.request.MaxPause) {
		err = errors.Join(err, result.Err)
	}
	return err
}
