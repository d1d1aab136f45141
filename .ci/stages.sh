# shellcheck shell=bash
# The stages of CI. Each runs in a process of its own, from the repository's root.

# shellcheck disable=SC2034  # .ci/run reads both lists
untimed_stages=(lint build build_releases build_asan build_tsan build_planted fuzz model
  case_tools)
# shellcheck disable=SC2034
timed_stages=(planted asan tsan upgrade prometheus chrony pages install kubernetes xdp cases demo
  example)
threaded_parts=(agent_daemon cli clock judge lab_run ledger monitor os reader server_daemon xdp)
tools=$PWD/build-ci/tools

# variant NAME FLAGS CMAKE_OPTION...: configures build-ci/NAME. Clang serves as a second compiler.
# It finds deprecated calls inside libstdc++ 12, which are not ours to mend.
variant() {
  cmake -S . -B "build-ci/$1" -G Ninja -DCMAKE_BUILD_TYPE=None -DCMAKE_C_COMPILER=clang-19 \
    -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS="$2 -Wno-deprecated-declarations" "${@:3}"
}

# sanitized NAME CTEST_OPTION...: a report from any process fails the stage, even from a daemon
# whose death a test would take in its stride.
sanitized() {
  local reports=$PWD/build-ci/$1/reports status=0
  rm -rf "$reports"
  mkdir "$reports"
  export {ASAN,UBSAN,TSAN}_OPTIONS="log_path=$reports/report:print_stacktrace=1"
  ctest --test-dir "build-ci/$1" --output-on-failure --no-tests=error --timeout 900 \
    --parallel $(((CMAKE_BUILD_PARALLEL_LEVEL + 3) / 4)) "${@:2}" || status=1
  find "$reports" -type f -exec head -n 60 {} + | (! grep '') && return $status
}

stage_lint() { .ci/lint; }

stage_build() { cmake --build build; }

stage_build_asan() {
  variant asan '-O1 -gline-tables-only' -DSPANCLOCK_SANITIZE=address,undefined
  cmake --build build-ci/asan
}

stage_asan() { sanitized asan; }

stage_build_tsan() {
  variant tsan '-O1 -gline-tables-only' -DSPANCLOCK_SANITIZE=thread
  cmake --build build-ci/tsan --target "${threaded_parts[@]/%/_test}"
}

stage_tsan() { sanitized tsan -L "^($(IFS='|' && echo "${threaded_parts[*]}"))\$"; }

stage_build_planted() { tests/planted/run.py build; }

stage_planted() { tests/planted/run.py catch; }

# build_release VERSION COMMIT: from the history.
build_release() {
  mkdir -p "build-ci/$1/source"
  git archive "$2" | tar -xC "build-ci/$1/source"
  cmake -S "build-ci/$1/source" -B "build-ci/$1/build" -G Ninja -DSPANCLOCK_TESTS=OFF
  cmake --build "build-ci/$1/build" --target spanclock{,-server,-agent} libspanclock.so
}

package_last_release() {
  build_release 0.3.0 fb7660a
  cmake --build build-ci/0.3.0/build
  cpack --config build-ci/0.3.0/build/package/spanclock.cpack -B build-ci/0.3.0/build
}

stage_build_releases() {
  build_release 0.1.0 919d50c
  build_release 0.2.0 55b98ad
  package_last_release
}

stage_upgrade() {
  export PYTHONPATH=tests/monitor:tests/support
  tests/upgrade/restart.py build-ci/0.1.0/build build
  tests/upgrade/rolling.py build-ci/0.2.0/build build 1
  tests/upgrade/rolling.py build-ci/0.3.0/build build 2
}

stage_fuzz() { SEED=1 tests/fuzz/run 10; }

stage_model() { spec/check; }

# unpack PACKAGE: into $tools. Installing would start Prometheus, or let chronyd set the clock.
unpack() {
  mkdir -p "$tools"
  [[ -d $tools/usr/share/doc/$1 ]] ||
    (cd "$tools" && apt-get download "$1" && dpkg-deb -x "$1"_*.deb .)
}

# from_conda NAME PACKAGE...: into $tools/NAME, for what Debian lacks.
from_conda() { [[ -d $tools/$1/bin ]] || micromamba create -y -q -p "$tools/$1" -c conda-forge "${@:2}"; }

get_kubernetes() {
  from_conda kubernetes kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4 etcd
}

stage_prometheus() {
  unpack prometheus
  tests/monitor/check_prometheus.py "$tools/usr/bin/promtool" build/bin
}

stage_chrony() {
  unpack chrony
  export CHRONYD=$tools/usr/sbin/chronyd
  build/tests/feeds_test --gtest_also_run_disabled_tests --gtest_filter='*Chrony*'
  build/tests/utc_test --gtest_also_run_disabled_tests --gtest_filter='*FromChronyd'
}

stage_case_tools() {
  unpack chrony
  unpack prometheus
  get_kubernetes
  from_conda jdk21 openjdk=21
}

stage_cases() { as_root tests/cases/run; }

stage_pages() {
  tests/monitor/check_page.py build/bin
  PYTHONPATH=tests/monitor tests/html/check_report.py build/bin
}

stage_install() { tests/install/run; }

stage_kubernetes() {
  get_kubernetes
  as_root tests/kubernetes/check_chart.py "$tools/kubernetes/bin" build/bin
}

# These tests skip themselves without privileges, which here must not pass for success.
stage_xdp() { as_root build/tests/xdp_test | tee build-ci/xdp.txt && ! grep SKIPPED build-ci/xdp.txt; }

stage_demo() { ./dev demo; }

stage_example() { ./dev example; }
