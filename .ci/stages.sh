# shellcheck shell=bash
# The commands of CI's stages. .ci/plan.py says when each runs, and has those made of many checks.

last_release=0.7.0
last_releases_commit=84bd8348
tools=$PWD/build-ci/tools

# variant NAME FLAGS CMAKE_OPTION...: configures build-ci/NAME. Clang serves as a second compiler.
# It finds deprecated calls inside libstdc++ 12, which are not ours to mend.
variant() {
  cmake -S . -B "build-ci/$1" -G Ninja -DCMAKE_BUILD_TYPE=None -DCMAKE_C_COMPILER=clang-19 \
    -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS="$2 -Wno-deprecated-declarations" \
    -DSPANCLOCK_PRECOMPILE=ON -DCMAKE_CXX_COMPILER_LAUNCHER= "${@:3}"
}

# A new build/ first gets what a user's does, which is no tests. It compiles each source by itself,
# and the other builds are unity builds.
stage_build() {
  local options=(-S . -B build -G Ninja --log-level=WARNING -DSPANCLOCK_JAVA=ON
    -DCMAKE_COMPILE_WARNING_AS_ERROR=ON) status=0
  if [[ ! -e build/build.ninja ]]; then
    cmake "${options[@]}" -DSPANCLOCK_TESTS=OFF && ./dev build java || status=1
  fi
  cmake "${options[@]}" -DSPANCLOCK_TESTS=ON
  cmake --build build -- -k 0  # it goes on after an error, so that all else can still be tested
  return $status
}

stage_build_asan() {
  variant asan '-O1 -gline-tables-only' -DSPANCLOCK_SANITIZE=address,undefined
  .ci/unity.py build-ci/asan
}

# stage_build_ubsan TARGET...
stage_build_ubsan() {
  variant ubsan '-O2 -gline-tables-only' -DSPANCLOCK_SANITIZE=undefined
  .ci/unity.py build-ci/ubsan "$@"
}

# stage_build_tsan TARGET...
stage_build_tsan() {
  variant tsan '-O1 -gline-tables-only' -DSPANCLOCK_SANITIZE=thread
  .ci/unity.py build-ci/tsan "$@"
}

# stage_build_fuzz TARGET...
stage_build_fuzz() {
  variant fuzz '-O1 -gline-tables-only' -DSPANCLOCK_SANITIZE=fuzzer-no-link,address,undefined
  .ci/unity.py build-ci/fuzz "$@"
}

stage_build_planted() { tests/planted/run.py build; }

# build_release VERSION COMMIT: its package is made last, so with it the rest is there too.
build_release() {
  local folder=build-ci/$1
  compgen -G "$folder/build/spanclock_$1_*.deb" && return
  mkdir -p "$folder/source"
  git archive "$2" | tar -xC "$folder/source"
  cmake -S "$folder/source" -B "$folder/build" -G Ninja -DSPANCLOCK_TESTS=OFF
  .ci/unity.py "$folder/build"
  cpack --config "$folder/build/package/spanclock.cpack" -B "$folder/build"
}

stage_build_releases() {
  build_release 0.4.0 2d9f6db
  build_release 0.6.0 a6e6e6e2
  build_release $last_release $last_releases_commit
}

# stage_upgrade SCRIPT ARGUMENT...
stage_upgrade() { PYTHONPATH=tests/monitor:tests/support "tests/upgrade/$1.py" "${@:2}"; }

# unpack PACKAGE: into $tools. Installing would start Prometheus, or let chronyd set the clock.
unpack() {
  mkdir -p "$tools"
  [[ -d $tools/usr/share/doc/$1 ]] ||
    (cd "$tools" && apt-get download "$1" && dpkg-deb -x "$1"_*.deb .)
}

# from_conda NAME PACKAGE...: into $tools/NAME, for what Debian lacks.
from_conda() { [[ -d $tools/$1/bin ]] || micromamba create -y -q -p "$tools/$1" -c conda-forge "${@:2}"; }

# guest_machine: the parts of the cases' emulated machine, under one root. Installing the kernel
# would make this machine boot it.
guest_machine() {
  local tools=$tools/guest part kernel
  for kernel in 6.1:linux-image-cloud-amd64 6.12:linux-image-6.12-cloud-amd64; do
    compgen -G "$tools/boot/vmlinuz-${kernel%:*}.*" >/dev/null ||
      unpack "$(apt-cache depends "${kernel#*:}" | awk '/Depends:/ { print $2; exit }')"
  done
  unpack busybox-static
  for part in bin/qemu-system-x86_64 share/qemu share/seabios; do
    mkdir -p "$tools/usr/${part%/*}" && ln -sfn "/usr/$part" "$tools/usr/$part"
  done
}

stage_case_tools() {
  guest_machine
  unpack runsc
  unpack chrony
  unpack prometheus
  from_conda kubernetes kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4 etcd
  from_conda jdk21 openjdk=21
  from_conda old-postgres postgresql=15.11
  from_conda python312 python=3.12 pip setuptools wheel
  from_conda python39 python=3.9
}

stage_prometheus() { tests/monitor/check_prometheus.py "$tools/usr/bin/promtool" build/bin; }

stage_chrony() {
  export CHRONYD=$tools/usr/sbin/chronyd
  build/tests/feeds_test --gtest_also_run_disabled_tests --gtest_filter='*Chrony*'
  build/tests/utc_test --gtest_also_run_disabled_tests --gtest_filter='*FromChronyd'
}

stage_pages() {
  tests/monitor/check_page.py build/bin
  PYTHONPATH=tests/monitor tests/html/check_report.py build/bin
}

stage_install() { tests/install/run; }

stage_kubernetes() { as_root tests/kubernetes/check_chart.py "$tools/kubernetes/bin" build/bin; }

# These tests skip themselves without privileges, which here must not pass for success.
stage_xdp() { as_root build/tests/xdp_test | tee build-ci/xdp.txt && ! grep SKIPPED build-ci/xdp.txt; }

stage_demo() { ./dev demo; }

stage_example() { ./dev example; }
