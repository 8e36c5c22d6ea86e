package backfill

import (
	"cmp"

	"lagproof.dev/lagproof/internal/platform/host"
	"lagproof.dev/lagproof/internal/platform/throttle"
)

// controls applies the operator's pause and copy rate.
type controls struct {
	env     *host.Environment
	limiter *throttle.Limiter
}

func newControls(env *host.Environment) *controls {
	c := &controls{env: env}
	c.limiter = throttle.NewLimiter(c.getRate)
	return c
}

// getRate returns the permitted bytes per second, or 0 if there is no limit.
func (c *controls) getRate() int64 {
	state, _ := c.env.Topology.Get()
	return cmp.Or(state.Controls.CopyRate, int64(c.env.Config.Copy.Rate))
}

func (c *controls) isPaused() bool {
	state, _ := c.env.Topology.Get()
	return state.Controls.IsPaused
}
