package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// mockKubectl has three outdated pods, which become ready once all are replaced. It refuses every eviction.
const mockKubectl = `#!/bin/sh
cd "$(dirname "$0")"
case "$1 $2" in
"get pod/"*)
  revision=old readiness=False
  [ -e "${2#pod/}" ] && revision=new
  [ -e lace-0 ] && [ -e lace-1 ] && [ -e lace-2 ] && readiness=True
  echo "uid $revision $readiness" ;;
"delete pod/"*) touch "${2#pod/}" ;;
"create "*) exit 1 ;;
*) echo new ;;
esac
`

func TestRollOutStopsAllPodsOnlyOnRequest(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "kubectl"), []byte(mockKubectl), 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "sleep"), []byte("#!/bin/sh\n"), 0o700))
	runRollOut := func(timeoutSeconds string, arguments ...string) error {
		command := exec.CommandContext(t.Context(), "kubernetes/roll-out", arguments...)
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "TIMEOUT_SECONDS="+timeoutSeconds)
		return command.Run()
	}
	if runRollOut("2") == nil {
		t.Fatal("roll-out has replaced pods against their disruption budget")
	}
	requireNoError(t, runRollOut("60", "--stop-all"))
}
