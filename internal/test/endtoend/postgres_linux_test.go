package endtoend

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// nobodyID runs the server for root, which PostgreSQL refuses.
const nobodyID = 65534

// postgresServer is a new database cluster on loopback.
type postgresServer struct {
	t                          *testing.T
	programs, connectionString string
}

func startPostgres(t *testing.T) *postgresServer {
	debianPaths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb") // Debian keeps it off PATH.
	s := &postgresServer{t: t, programs: filepath.Dir(testtool.FindProgram(t, append(debianPaths, "initdb")...))}
	// The parent of t.TempDir is closed to other users.
	directory := testnetwork.Must(os.MkdirTemp("", "lace-postgres"))
	t.Cleanup(func() { requireNoError(t, os.RemoveAll(directory)) })
	runtime.LockOSThread() // Pdeathsig follows the thread that has started the server.
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
	if os.Geteuid() == 0 {
		attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		requireNoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(s.programs, name), append(arguments, "-D", directory)...)
		command.Dir, command.SysProcAttr = directory, attributes
		return command
	}
	if output, err := newCommand(
		"initdb",
		"--username=test",
		"--auth=trust",
		"--no-sync",
		"--no-locale",
		"-EUTF8",
	).CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	host, port, _ := net.SplitHostPort(testnetwork.Must(devnet.FindFreeAddresses(1))[0])
	server := newCommand("postgres", "-h", host, "-p", port, "-k", "", "-F")
	server.Stderr = t.Output()
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGQUIT)
		_ = server.Wait()
	})
	s.connectionString = fmt.Sprintf("host=%s port=%s user=test dbname=postgres", host, port)
	s.waitForRows("SELECT 1", "1")
	return s
}

// waitForRows repeats a statement until its rows, with "|" between the columns, are the expected ones.
func (s *postgresServer) waitForRows(statement string, expected ...string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		output, err := exec.Command(
			filepath.Join(s.programs, "psql"),
			"-XAt",
			"-c",
			statement,
			s.connectionString,
		).CombinedOutput()
		if rows := strings.TrimSpace(string(output)); err != nil || rows != strings.Join(expected, "\n") {
			return fmt.Errorf("%s returns %q, expected %q", statement, rows, expected)
		}
		return nil
	})
}
