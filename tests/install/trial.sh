#!/usr/bin/env bash
# Follows docs/install.md: installs meshtime, brings up six devices in network namespaces, and stamps and
# verifies an event as a user other than root.
#
#   trial.sh package BUILD_FOLDER    makes the .deb from a finished build, and installs it with dpkg
#   trial.sh source GIT_URL          clones, builds and runs `cmake --install`
#
# It runs in namespaces of its own, on overlays of /etc, /usr and /var, so the host keeps no file, user,
# interface or process. Exits with 77 where it may not make them.
set -euo pipefail

readonly devices=(1 2 3 4 5 6) work=/run/trial

skip() {
  echo "skipped: $1"
  exit 77
}

isolate() {
  local folder
  mount -t tmpfs -o mode=755 tmpfs /run || skip "cannot mount a tmpfs"
  mount -t tmpfs tmpfs /dev/shm
  for folder in etc usr var; do
    mkdir -p "/run/overlay/$folder"/{upper,work}
    mount -t overlay overlay "/$folder" \
      -o "lowerdir=/$folder,upperdir=/run/overlay/$folder/upper,workdir=/run/overlay/$folder/work" ||
      skip "cannot mount an overlay on /$folder"
  done
  # Nothing of a real installation may show through.
  rm -rf /etc/meshtime /var/lib/meshtime
  ip link add name switch type bridge mcast_snooping 0 || skip "cannot make a bridge"
  ip link set dev switch up
  mkdir "$work"
}

install_package() {
  cpack --config "$1/CPackConfig.cmake" -B "$work/package"
  dpkg -i "$work"/package/meshtime_*.deb
  unit=/usr/lib/systemd/system/meshtimed.service
}

install_source() {
  git clone --quiet "$1" "$work/checkout"
  (
    cd "$work/checkout"
    cmake -S . -B build -G Ninja -DMESHTIME_TESTS=OFF
    cmake --build build --target product
    cmake --install build
  )
  /usr/local/share/meshtime/setup-host
  rm -rf "$work/checkout"
  unit=/usr/local/lib/systemd/system/meshtimed.service
}

as() {
  setpriv --reuid "$1" --regid "$1" --init-groups --reset-env "${@:2}"
}

# The first device uses the installed folder, so that clients find it with no option.
folder_of() {
  if (($1 == 1)); then echo /var/lib/meshtime; else echo "/var/lib/meshtime-$1"; fi
}

# Prints the row of `join` that is named.
visit() {
  install -d -m 0750 -o meshtime -g meshtime "$(folder_of "$1")"
  meshtime --device "$(folder_of "$1")" join --authority "$authority" | sed -n "s/^$2 *: //p"
  start_device "$1"
}

provision() {
  local n
  authority=$(as crew meshtime roster init --mine mine | sed -n 's/^Created the authority //p')
  printf 'key,name,role\n%s,device-1,gateway\n' "$(visit 1 Key)" >devices.csv
  for n in 2 3 4 5; do echo "$(visit "$n" Key),device-$n" >>devices.csv; done
  as crew meshtime roster enrol --mine mine --csv devices.csv
  as crew meshtime roster seal --mine mine
  meshtime roster install mine/roster
  meshtime join --wait
  as crew meshtime roster admit --mine mine "$(visit 6 Fingerprint)" --name device-6 --timeout-s 240
  for n in "${devices[@]}"; do meshtime --device "$(folder_of "$n")" join --wait; done
}

start_device() {
  local config=/etc/meshtime/device-$1.toml
  ip netns add "device-$1"
  ip link add name "port-$1" type veth peer name eth0 netns "device-$1"
  ip link set dev "port-$1" master switch up
  ip -n "device-$1" address add "192.0.2.$1/24" dev eth0
  ip -n "device-$1" link set dev eth0 up
  sed -e 's/^# interfaces/interfaces/' -e "s|^folder = .*|folder = \"$(folder_of "$1")\"|" \
    /etc/meshtime/meshtimed.toml >"$config"
  # These overlays are in memory.
  (
    umask 0027
    exec ip netns exec "device-$1" setpriv --reuid meshtime --regid meshtime --init-groups --no-new-privs \
      --reset-env env MESHTIME_TRIAL=1 meshtimed --config "$config"
  ) >"$work/device-$1.log" 2>&1 &
}

use_mine() {
  local n flags
  for n in "${devices[@]}"; do
    as crew meshtime --device "$(folder_of "$n")" wait --within-us 20000 --timeout-s 240
  done
  echo "gas alarm, east level 3" >event.txt
  as crew meshtime stamp event.txt --out event.record
  as crew meshtime verify event.record --roster mine/roster --event event.txt
  if as crew meshtime verify event.record --roster mine/roster --event devices.csv; then
    echo "the record verified for another event" && exit 1
  fi
  if as crew cat /var/lib/meshtime/key; then echo "a client can read the private key" && exit 1; fi
  [[ $(as crew meshtime join 2>&1) == *"use sudo" && $(as crew meshtime roster install mine/roster 2>&1) == *"use sudo" ]]

  read -ra flags < <(as crew pkg-config --cflags --libs meshtime)
  as crew cc "${unit%/lib/*}/share/doc/meshtime/examples/now.c" "${flags[@]}" -o now
  as crew ./now

  as crew meshtime-verifier event.record --roster mine/roster --event event.txt
  as crew meshtime-verifier bundle --help
  as crew meshtime-mqtt --help
  as crew meshtime-lab layout "${unit%/lib/*}/share/meshtime/scenarios/one-tunnel.toml"
}

if (($# != 2)) || [[ $1 != package && $1 != source ]]; then
  echo "usage: $0 package BUILD_FOLDER | source GIT_URL" >&2
  exit 2
fi
if (($$ != 1)); then
  ((EUID == 0)) || skip "it needs root, to make namespaces"
  for tool in ip setpriv unshare dpkg useradd; do command -v "$tool" >/dev/null || skip "there is no $tool"; done
  private=(unshare --mount --net --pid --fork --kill-child --mount-proc)
  "${private[@]}" true || skip "cannot make namespaces"
  exec "${private[@]}" "$BASH" "$0" "$@"
fi

umask 0022
isolate
trap '(($? == 0)) || tail -n 20 "$work"/*.log' EXIT
"install_$1" "$2"
if command -v systemd-analyze >/dev/null; then
  complaints=$(systemd-analyze verify "$unit" 2>&1)
  if grep meshtimed <<<"$complaints"; then exit 1; fi
fi
python3 "$(dirname "$0")/check_manual.py" "${unit%/lib/*}"
useradd --create-home --home-dir "$work/crew" --user-group --groups meshtime crew
cd "$work/crew"
provision
use_mine
if [[ $1 == package ]]; then
  dpkg --purge meshtime
  [[ ! -e /usr/bin/meshtimed && ! -e /etc/meshtime/meshtimed.toml && -e /var/lib/meshtime/key ]]
fi
echo "six devices stamped and verified an event"
