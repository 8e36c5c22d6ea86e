package estimate

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// linkEndpoint returns the bytes per second that the agent receives from its shard's agent at the given site.
	linkEndpoint rpc.Endpoint[string, int64] = "/estimate/link"
	// randomBytesEndpoint streams maxMessageCount incompressible messages.
	randomBytesEndpoint rpc.StreamEndpoint[rpc.Empty] = "/estimate/random-bytes"

	messageSize     = 8 << 10
	maxMessageCount = 4096
	// streamCount lifts the limit of one TCP window, as the striping of the log does. A striped stream would not count
	// the bytes that wait for an earlier chunk.
	streamCount = 4
	linkTimeout = 2 * time.Second
)

func sendRandomBytes(_ context.Context, _ rpc.Empty, send func([]byte) error) error {
	message := make([]byte, messageSize)
	_, err := rand.Read(message)
	for count := 0; count < maxMessageCount && err == nil; count++ {
		err = send(message)
	}
	return err
}

func (s sampler) measureLink(ctx context.Context, site string) (int64, error) {
	sender, _ := s.env.Config.FindAgent(s.env.Node.Shard, site)
	ctx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	var mutex sync.Mutex
	var arrivalTimes []time.Time
	var streams errgroup.Group
	startTime := time.Now()
	for range streamCount {
		streams.Go(func() error {
			return randomBytesEndpoint.Receive(ctx, s.env.Client, sender, rpc.Empty{}, func([]byte) error {
				mutex.Lock()
				defer mutex.Unlock()
				arrivalTimes = append(arrivalTimes, time.Now())
				return nil
			})
		})
	}
	if err := streams.Wait(); err != nil && (ctx.Err() == nil || len(arrivalTimes) == 0) {
		return 0, err
	}
	return computeLinkRate(startTime, time.Since(startTime), arrivalTimes), nil
}

// computeLinkRate returns the higher of the rates over duration and over its second half. The first half includes the
// handshakes and TCP's slow start, but on a slow link the second can fall between two bursts.
func computeLinkRate(startTime time.Time, duration time.Duration, arrivalTimes []time.Time) int64 {
	earlyCount, _ := slices.BinarySearchFunc(arrivalTimes, startTime.Add(duration/2), time.Time.Compare)
	messageCount := max(len(arrivalTimes), 2*(len(arrivalTimes)-earlyCount))
	return int64(float64(messageCount*messageSize) / duration.Seconds())
}
