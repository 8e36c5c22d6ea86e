package apply

// backgroundWrite runs one write of a session at a time, while the caller converts the next changes. The zero value is idle.
type backgroundWrite struct {
	result chan error // nil while idle
}

// startWrite calls write through startGoroutine, once the previous write has succeeded.
func (w *backgroundWrite) startWrite(startGoroutine func(func()), write func() error) error {
	if err := w.waitForWrite(); err != nil {
		return err
	}
	result := make(chan error, 1)
	w.result = result
	startGoroutine(func() { result <- write() })
	return nil
}

// waitForWrite makes the session available to the caller.
func (w *backgroundWrite) waitForWrite() error {
	result := w.result
	if w.result = nil; result == nil {
		return nil
	}
	return <-result
}
