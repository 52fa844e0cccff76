package packaging

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
)

// arbitraryID is the user and group of the pods. No password file has it, as under OpenShift.
const arbitraryID = 1_000_740_000

type container struct {
	Args         []string
	VolumeMounts []volumeMount `yaml:"volumeMounts"`
}

type volumeMount struct {
	Name      string
	MountPath string `yaml:"mountPath"`
}

// manifest has the fields that the test needs of a ConfigMap and a StatefulSet.
type manifest struct {
	Data map[string]string
	Spec struct {
		PodManagementPolicy string                `yaml:"podManagementPolicy"`
		UpdateStrategy      struct{ Type string } `yaml:"updateStrategy"`
		Template            struct {
			Spec struct {
				Containers     []container
				InitContainers []container `yaml:"initContainers"`
			}
		}
	}
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func readManifest(t *testing.T, path string) (parsed manifest) {
	requireNoError(t, yaml.Unmarshal([]byte(readFile(t, filepath.Join("kubernetes", path))), &parsed))
	return parsed
}

// createVolume lays out files as the kubelet does for a volume with fsGroup: root owns them, and each name is a link
// into a hidden directory.
func createVolume(t *testing.T, path string, files map[string]string) {
	requireNoError(t, os.MkdirAll(path, 0o755), os.Chown(path, 0, arbitraryID))
	if files == nil {
		requireNoError(t, os.Chmod(path, 0o770|os.ModeSetgid), os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
		return
	}
	requireNoError(t, os.Mkdir(filepath.Join(path, "..data"), 0o755))
	for name, content := range files {
		target := filepath.Join(path, "..data", name)
		requireNoError(t, os.WriteFile(target, []byte(content), 0o440), os.Chown(target, 0, arbitraryID))
		requireNoError(t, os.Symlink(filepath.Join("..data", name), filepath.Join(path, name)))
	}
}

func formatPort(address string) string { return address[strings.LastIndex(address, ":"):] }

// listVolumeFiles returns the files of a pod's volumes by volume name. The pods share the host's network, so each
// port of the configuration becomes one of the devnet's.
func listVolumeFiles(t *testing.T, nodes []*config.Config, siblings []string, index int) map[string]map[string]string {
	own := nodes[index]
	var replacements []string
	for i, address := range siblings {
		name := fmt.Sprintf("lace-%d.lace", i)
		replacements = append(replacements, name+":7403", name+formatPort(address))
	}
	replacements = append(replacements, ":7403", siblings[index])
	replacements = append(replacements, ":7400", own.Mesh.Listen, ":7401", own.API.Listen, ":7402", own.Monitoring.Listen)
	volumes := map[string]map[string]string{"config": {}, "amendments": {}, "signing": {}, "node": {
		"genesis.json": readFile(t, own.Genesis), "tokens.toml": readFile(t, own.API.Tokens),
		"api.crt": readFile(t, own.API.Certificate), "api.key": readFile(t, own.API.Key),
		fmt.Sprintf("mesh-%d.crt", index): readFile(t, own.Mesh.Certificate),
		fmt.Sprintf("mesh-%d.key", index): readFile(t, own.Mesh.Key),
	}}
	for name, text := range readManifest(t, "base/configuration.yaml").Data {
		volumes["config"][name] = strings.NewReplacer(replacements...).Replace(text)
	}
	paths, err := filepath.Glob(filepath.Join(own.Signing.KeyDirectory, "*"))
	requireNoError(t, err)
	for _, path := range paths {
		volumes["signing"][filepath.Base(path)] = readFile(t, path)
	}
	return volumes
}

// newContainerCommand confines a process to root, in which it can write only to the data volume.
func newContainerCommand(t *testing.T, root, podName string, described container) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "/usr/bin/lace")
	for _, argument := range described.Args {
		command.Args = append(command.Args, strings.ReplaceAll(argument, "$(POD_NAME)", podName))
	}
	command.Dir, command.Env, command.Stderr = "/", []string{}, t.Output()
	identity := &syscall.Credential{Uid: arbitraryID, Gid: arbitraryID}
	command.SysProcAttr = &syscall.SysProcAttr{Chroot: root, Credential: identity}
	return command
}

func TestConfigurationHasAmendmentsAndASiblingPort(t *testing.T) {
	const directory = "/etc/lace/amendments"
	for name, text := range readManifest(t, "base/configuration.yaml").Data {
		path := filepath.Join(t.TempDir(), name)
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		settings, err := config.Load(path)
		requireNoError(t, err)
		if !slices.Contains(settings.Amendments, directory) {
			t.Errorf("amendments of %s are %q, expected %s", name, settings.Amendments, directory)
		}
		if settings.Mesh.SiblingListen == "" {
			t.Errorf("%s lacks mesh.sibling_listen, so the port for other members serves content", name)
		}
	}
	for _, path := range []string{"base/statefulset.yaml", "first-start/bootstrap.yaml"} {
		pod := readManifest(t, path).Spec.Template.Spec
		for _, described := range slices.Concat(pod.Containers, pod.InitContainers) {
			if !slices.Contains(described.VolumeMounts, volumeMount{"amendments", directory}) {
				t.Errorf("%s mounts %v, expected also %s", path, described.VolumeMounts, directory)
			}
		}
	}
}

func TestStatefulSetRunsFromTheImageRoot(t *testing.T) {
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("changing the root directory and the user needs root")
	}
	image := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "./build-image-root", image).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if notices := readFile(t, image+"/usr/share/doc/lace/THIRD_PARTY_NOTICES"); !strings.Contains(notices, "etcd") {
		t.Error("the notices omit the Raft library")
	}
	statefulSet := readManifest(t, "base/statefulset.yaml").Spec
	if statefulSet.PodManagementPolicy != "Parallel" {
		t.Fatal("the first pod would wait for siblings that never start")
	}
	if strategy := statefulSet.UpdateStrategy.Type; strategy != "OnDelete" {
		t.Errorf("update strategy is %q, expected OnDelete: a rolling update ignores the disruption budget", strategy)
	}
	bootstrap := readManifest(t, "first-start/bootstrap.yaml").Spec.Template.Spec.InitContainers[0]
	node := statefulSet.Template.Spec.Containers[0]

	network, err := devnet.Create(t.TempDir(), devnet.Options{Organizations: devnet.ListOrganizations(1)})
	requireNoError(t, err)
	organization := network.Organizations[0]
	var nodes []*config.Config
	for _, described := range organization.Nodes {
		settings, err := config.Load(described.Config)
		requireNoError(t, err)
		nodes = append(nodes, settings)
	}
	siblings, err := devnet.FindFreeAddresses(len(nodes))
	requireNoError(t, err)
	for index := range nodes {
		root, podName := t.TempDir(), fmt.Sprint("lace-", index)
		requireNoError(t, os.Chmod(root, 0o755), os.CopyFS(root, os.DirFS(image)))
		volumes := listVolumeFiles(t, nodes, siblings, index)
		for _, mount := range node.VolumeMounts {
			createVolume(t, root+mount.MountPath, volumes[mount.Name])
		}
		hosts := "127.0.0.1 lace-0.lace lace-1.lace lace-2.lace\n"
		requireNoError(t, os.WriteFile(root+"/etc/hosts", []byte(hosts), 0o644))
		check := container{Args: append([]string{"config", "check"}, node.Args[1:]...)}
		requireNoError(t, newContainerCommand(t, root, podName, check).Run())
		requireNoError(t, newContainerCommand(t, root, podName, bootstrap).Run())
		process := newContainerCommand(t, root, podName, node)
		requireNoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
	}
	for _, arguments := range [][]string{{"status", "--wait", "1m"}, {"append", "-"}} {
		arguments = append(arguments, "--profile", organization.Profile)
		if cli.Run(t.Context(), arguments, strings.NewReader("payload"), t.Output(), t.Output()) != 0 {
			t.Fatalf("lace %s failed", arguments[0])
		}
	}
}
