package socket

import "golang.org/x/sys/unix"

// HasHungUp reports whether the peer has closed the connection, without reading from it.
func (c *Conn) HasHungUp() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isOpen {
		return true
	}
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.descriptor), Events: unix.POLLRDHUP}}, 0)
	return readyCount > 0
}
