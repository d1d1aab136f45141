# shellcheck shell=bash
# The Debian 12 packages that each kind of work needs, and how to get the missing ones.

declare -A packages=(
  [build]="g++ cmake ninja-build pkgconf libsodium-dev libfmt-dev libexpected-dev libcli11-dev
           libtomlplusplus-dev nlohmann-json3-dev libmicrohttpd-dev libsimdjson-dev
           zlib1g-dev clang libbpf-dev libxdp-dev"
  [test]="ethtool iproute2 libgtest-dev libgmock-dev libbenchmark-dev librapidcheck-dev libcpp-httplib-dev python3
          python3-dev python3-pip python3-setuptools python3-wheel golang-go cargo
          openjdk-17-jdk-headless"
  [lint]="git clang-format-19 clang-tidy-22 libclang-rt-22-dev shellcheck flake8 mypy
          golang-go rustfmt"
  [java]="openjdk-17-jdk-headless"
  [package]="dpkg-dev file postgresql-server-dev-15 cargo python3-dev python3-pip python3-setuptools
             python3-wheel"
  [ledger]="postgresql-15 postgresql-server-dev-15 python3-psycopg"
  [ci]="ccache clang-19 llvm-19 libclang-rt-19-dev spin python3-z3 systemd chromium lintian
        bubblewrap iproute2 openssl nftables patchelf strace python3-numpy python3-yaml
        qemu-system-x86"
)

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# need GROUP...: installs those packages of the groups that are missing.
need() {
  local group package missing=()
  for group; do
    for package in ${packages[$group]}; do
      [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
        missing+=("$package")
    done
  done
  ((${#missing[@]} > 0)) || return 0
  if ! command -v apt-get >/dev/null; then
    echo "Without apt-get, install the equivalents of these yourself: ${missing[*]}" >&2
    return 0
  fi
  echo "Installing ${missing[*]}"
  as_root apt-get update -qq
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}"
}
