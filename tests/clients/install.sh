#!/bin/bash
# Installs the clients that these tests run. rsyslog is only unpacked, so that it does not become the system's logger.
set -eu
cd "$(dirname "$0")"
if command -v npm >/dev/null && [ ! node_modules/.package-lock.json -nt package-lock.json ]; then
  npm ci --no-audit --no-fund --ignore-scripts
fi

rsyslog_directory=../../build/clients/rsyslog
[ -x "$rsyslog_directory/usr/sbin/rsyslogd" ] && exit 0
mkdir -p "$rsyslog_directory"
cd "$rsyslog_directory"
apt-get -o APT::Sandbox::User="$(id -un)" download rsyslog-elasticsearch libestr0 libfastjson4 liblognorm5 rsyslog
for package in ./*.deb; do dpkg-deb -x "$package" .; done
