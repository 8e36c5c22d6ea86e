package estimate

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"lagproof.dev/lagproof/internal/platform/rpc"
)

const (
	// linkEndpoint returns the bytes per second that the agent receives from its shard's agent at the given site.
	linkEndpoint rpc.Endpoint[string, int64] = "/estimate/link"
	// randomBytesEndpoint streams maxMessageCount incompressible messages.
	randomBytesEndpoint rpc.StreamEndpoint[rpc.Empty] = "/estimate/random-bytes"

	messageSize     = 16 << 10
	maxMessageCount = 8192
	linkTimeout     = 2 * time.Second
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
	var arrivalTimes []time.Time
	err := randomBytesEndpoint.ReceiveStriped(ctx, s.env.Client, sender, rpc.Empty{}, func([]byte) error {
		arrivalTimes = append(arrivalTimes, time.Now())
		return nil
	})
	// The first half includes TCP's slow start.
	arrivalTimes = arrivalTimes[len(arrivalTimes)/2:]
	if len(arrivalTimes) < 2 || err != nil && !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return 0, err
	}
	lastIndex := len(arrivalTimes) - 1
	return int64(float64(lastIndex*messageSize) / arrivalTimes[lastIndex].Sub(arrivalTimes[0]).Seconds()), nil
}
