# shellcheck shell=bash
# What the scripts share. Source it; it moves to the root of the checkout.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# One job for each core, but no more than the memory allows at 1.5 GB a compiler. MESHTIME_JOBS overrides it.
jobs=${MESHTIME_JOBS:-$(awk -v cores="$(nproc)" '/^MemAvailable/ {
  fit = int($2 / 1500000); print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo)}

# What outlasts a checkout.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/meshtime

# install_packages LIST...: installs those Debian packages of the lists that are missing.
install_packages() {
  local package missing=() as_root=()
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian, so nothing is installed. The build needs the equivalents of: $*" >&2
    return
  fi
  while read -r package; do
    dpkg-query -W -f '${Status}\n' "$package" 2>/dev/null | grep -q 'ok installed' || missing+=("$package")
  done < <(sed -E 's/[[:space:]]*(#.*)?$//; /^$/d' "$@" | sort -u)
  ((${#missing[@]})) || return 0
  if ((EUID != 0)); then
    if ! command -v sudo >/dev/null; then
      echo "Packages are missing and there is no sudo. As root, run: apt-get install ${missing[*]}" >&2
      exit 2
    fi
    as_root=(sudo)
  fi
  echo "Installing ${missing[*]}"
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}" >/dev/null
}

# unpack_servers LIST: puts these packages' programs on the PATH. Installing them would start their services.
unpack_servers() {
  local package
  mkdir -p "$cache/servers"
  while read -r package; do
    if [[ -x $cache/servers/usr/bin/$package ]] || ! command -v dpkg-deb >/dev/null; then continue; fi
    (cd "$cache/servers" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$package" &&
      dpkg-deb -x "$package"_*.deb . && rm "$package"_*.deb)
  done <"$1"
  export PATH=$cache/servers/usr/bin:$PATH
}

# Paths are made relative, so that checkouts in different folders share what they have compiled.
compiler_cache="-DCMAKE_CXX_COMPILER_LAUNCHER=env;CCACHE_BASEDIR=$PWD;CCACHE_NOHASHDIR=1;ccache"

# Prepares build/. One that is already set up keeps its settings. Scripts that run side by side take turns.
configure() {
  local options=()
  if [[ ! -f build/CMakeCache.txt ]]; then
    options=(-G Ninja -DCMAKE_BUILD_TYPE=Release)
    if command -v ccache >/dev/null; then options+=("$compiler_cache"); fi
  fi
  mkdir -p build
  flock build cmake -S . -B build --log-level=WARNING "${options[@]}" >/dev/null
}

# build TARGET...
build() {
  configure
  flock build cmake --build build -j "$jobs" --target "$@"
}
