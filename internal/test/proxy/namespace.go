package proxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// namespaceVariable is set, to its ID, in a process that EnterNamespace has executed again.
	namespaceVariable = "LACE_TEST_NAMESPACE_PROCESS"
	deviceName        = "links"
	// deviceQueueLength keeps a stall of the router from adding losses of its own.
	deviceQueueLength = 32_000
)

// EnterNamespace executes the program again in a new network namespace, unless it runs in one from an earlier call. So
// the router's device is the only one there besides the loopback device, and disappears with the process. It needs root.
func EnterNamespace() error {
	marker := fmt.Sprint(os.Getpid())
	if os.Getenv(namespaceVariable) == marker {
		return configureDevice("lo", nil)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The namespace is that of one thread, until the program is replaced.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	return errors.Join(os.Setenv(namespaceVariable, marker), unix.Exec(executable, os.Args, os.Environ()))
}

// openDevice returns the queues of a TUN device that receives the packets for the links' addresses.
func openDevice(queueCount int) (queues []*os.File, err error) {
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) != 1 {
		return nil, errors.Join(err, fmt.Errorf("the network namespace has %d interfaces, expected 1", len(interfaces)))
	}
	for range queueCount {
		queue, err := openQueue()
		if err != nil {
			return nil, fmt.Errorf("create the device %s: %w", deviceName, err)
		}
		queues = append(queues, queue)
	}
	return queues, errors.Join(
		configureDevice(deviceName, setRouterAddress),
		// The nodes listen on loopback addresses.
		os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0),
	)
}

func openQueue() (*os.File, error) {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), deviceName), nil
}

func setRouterAddress(socket int, request *unix.Ifreq) error {
	request.SetUint32(deviceQueueLength)
	return errors.Join(
		unix.IoctlIfreq(socket, unix.SIOCSIFTXQLEN, request),
		request.SetInet4Addr(localAddress.AsSlice()),
		unix.IoctlIfreq(socket, unix.SIOCSIFADDR, request),
		request.SetInet4Addr(
			binary.BigEndian.AppendUint32(nil, netmask),
		),
		unix.IoctlIfreq(socket, unix.SIOCSIFNETMASK, request),
	)
}

// configureDevice calls prepare, unless it is nil, and brings the device up.
func configureDevice(name string, prepare func(socket int, request *unix.Ifreq) error) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	request, err := unix.NewIfreq(name)
	if err == nil && prepare != nil {
		err = prepare(socket, request)
	}
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
