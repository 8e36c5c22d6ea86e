package host

import "context"

// SendValue sends value to channel, or returns the error of ctx if that ends first.
func SendValue[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReceiveValue receives from channel, or returns the error of ctx if that ends first.
func ReceiveValue[T any](ctx context.Context, channel <-chan T) (value T, err error) {
	select {
	case value = <-channel:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
