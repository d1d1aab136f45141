// Get adds Spanclock to the present Go module, with the C library built in. It does what pip and
// cargo leave to a build script, which Go has none of. It writes third_party/spanclock, and names
// that in go.mod.
//
//	go run spanclock.example/spanclock.git/bindings/go/get@latest
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strings"
)

const (
	repository = "spanclock.example/spanclock.git"
	module     = repository + "/bindings/go"
)

// A version with no tag ends in its commit. The rest of it differs from module to module.
var pseudoVersion = regexp.MustCompile(`.*\d{14}-([0-9a-f]{12})$`)

func run(program string, arguments ...string) (string, error) {
	command := exec.Command(program, arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s%v: %w", output, command, err)
	}
	return strings.TrimSpace(string(output)), nil
}

// download gives the module's folder in Go's cache.
func download(path, version string) (string, error) {
	var found struct{ Dir string }
	text, err := run("go", "mod", "download", "-json", path+"@"+version)
	if err == nil {
		err = json.Unmarshal([]byte(text), &found)
	}
	return found.Dir, err
}

func get() error {
	own, known := debug.ReadBuildInfo()
	if len(os.Args) > 1 || !known || !strings.HasPrefix(own.Main.Version, "v") {
		return errors.New("usage: go run " + module + "/get@VERSION")
	}
	version := own.Main.Version
	goMod, err := run("go", "env", "GOMOD")
	if err != nil {
		return err
	}
	if filepath.Base(goMod) != "go.mod" {
		return errors.New("there is no go.mod here; run `go mod init` first")
	}
	build, err := os.MkdirTemp("", "spanclock")
	if err != nil {
		return err
	}
	defer os.RemoveAll(build)
	if err := os.Chdir(build); err != nil { // or else the downloads would go into the user's go.sum
		return err
	}
	source, err := download(module, version)
	if err != nil {
		return err
	}
	root, err := download(repository, pseudoVersion.ReplaceAllString(version, "$1"))
	if err != nil {
		return err
	}

	const place = "./third_party/spanclock"
	fmt.Fprintln(os.Stderr, "Building libspanclock into", place)
	for _, step := range [][]string{
		{"bash", root + "/packaging/build_library", build},
		{"bash", root + "/packaging/go_module", source, build, filepath.Join(filepath.Dir(goMod), place)},
		{"go", "mod", "edit", "-require", module + "@" + version, "-replace", module + "=" + place, goMod},
	} {
		if _, err := run(step[0], step[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func main() {
	if err := get(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
