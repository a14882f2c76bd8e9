#!/bin/bash
# Installs the clients that these tests run. rsyslog and nginx are only unpacked, so that they do not become services.
set -eu
cd "$(dirname "$0")"
if command -v npm >/dev/null && [ ! node_modules/.package-lock.json -nt package-lock.json ]; then
  npm ci --no-audit --no-fund --ignore-scripts
fi

# Unpacks the packages from $3 on into build/clients/$1, unless that has the program $2.
unpack_packages() (
  directory=../../build/clients/$1
  [ -x "$directory/usr/sbin/$2" ] && exit 0
  mkdir -p "$directory"
  cd "$directory"
  apt-get -o APT::Sandbox::User="$(id -un)" download "${@:3}"
  for package in ./*.deb; do dpkg-deb -x "$package" .; done
)

unpack_packages rsyslog rsyslogd rsyslog-elasticsearch libestr0 libfastjson4 liblognorm5 rsyslog
unpack_packages nginx nginx nginx
