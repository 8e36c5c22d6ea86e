// Package loopback reserves TCP ports on the loopback interface for servers that stop and restart.
//
// Ports come from outside the kernel's ephemeral range, so that no outgoing connection takes the port of a
// stopped server. The reservation is a UDP socket with the same port number: it excludes every other
// process that uses this package, leaves the TCP port free, and ends with its process.
package loopback

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// Host is the address on which ports are reserved.
const Host = "127.0.0.1"

const (
	firstPort = 10000
	lastPort  = 65535
)

// Port is a reserved TCP port. The caller keeps it reachable for as long as the reservation must last.
type Port struct {
	Number      int
	reservation net.PacketConn
}

// ReservePort reserves a TCP port on which nothing listens.
func ReservePort(ctx context.Context) (*Port, error) { return reserveFrom(ctx, firstPort) }

// ReserveConfiguredPort is ReservePort for a port that a configuration file keeps after the reservation has ended.
// Such ports are odd and all others even, so ReservePort never takes one while its server is stopped.
func ReserveConfiguredPort(ctx context.Context) (*Port, error) { return reserveFrom(ctx, firstPort+1) }

func reserveFrom(ctx context.Context, lowestPort int) (*Port, error) {
	candidates, err := listCandidates(lowestPort)
	if err != nil {
		return nil, err
	}
	for _, number := range candidates {
		port := &Port{Number: number}
		if err = port.reserve(ctx); err == nil {
			return port, nil
		}
	}
	return nil, fmt.Errorf("no free port from %d to %d on %s: %w", firstPort, lastPort, Host, err)
}

// listCandidates returns every second port from lowestPort, rotated randomly, but those of the ephemeral range last.
func listCandidates(lowestPort int) ([]int, error) {
	var firstEphemeral, lastEphemeral int
	content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err == nil {
		_, err = fmt.Sscan(string(content), &firstEphemeral, &lastEphemeral)
	}
	if err != nil {
		return nil, fmt.Errorf("read the ephemeral port range: %w", err)
	}
	var preferred, ephemeral []int
	for number := lowestPort; number <= lastPort; number += 2 {
		if number < firstEphemeral || number > lastEphemeral {
			preferred = append(preferred, number)
		} else {
			ephemeral = append(ephemeral, number)
		}
	}
	start := rand.IntN(len(preferred) + 1)
	return slices.Concat(preferred[start:], preferred[:start], ephemeral), nil
}

func (p *Port) reserve(ctx context.Context) error {
	var config net.ListenConfig
	reservation, err := config.ListenPacket(ctx, "udp", p.Address())
	if err != nil {
		return err
	}
	p.reservation = reservation
	if err := checkBind(p.Number); err != nil {
		p.Release()
		return err
	}
	return nil
}

// checkBind reports whether a server could bind the TCP port. It does not listen, because a child process
// forked meanwhile would keep the listener open until its exec.
func checkBind(number int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: number, Addr: netip.MustParseAddr(Host).As4()}),
		syscall.Close(socket),
	)
}

// Address returns "host:port".
func (p *Port) Address() string {
	return net.JoinHostPort(Host, strconv.Itoa(p.Number))
}

// Release ends the reservation.
func (p *Port) Release() {
	_ = p.reservation.Close()
}
