package coalesce_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"lagproof.dev/lagproof/internal/gateway/coalesce"
)

func TestRequestsDuringAQueryShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group coalesce.Group[int, []int]
		release, results := make(chan struct{}), make(chan []int, 3)
		canceledContext, cancel := context.WithCancel(t.Context())
		for request, ctx := range []context.Context{t.Context(), canceledContext, t.Context()} {
			go func() {
				result, _ := group.Run(ctx, request, func(ctx context.Context, requests []int) ([]int, error) {
					<-release
					if ctx.Err() != nil {
						return nil, ctx.Err()
					}
					return requests, nil
				})
				results <- result
			}()
			synctest.Wait()
		}
		cancel()
		require.Nil(t, <-results)
		release <- struct{}{}
		require.Equal(t, []int{0}, <-results)
		release <- struct{}{}
		require.Equal(t, []int{1, 2}, <-results)
	})
}
