#!/bin/sh
# Usage: install_debian_packages.sh PACKAGE...
# Installs those that are missing, which needs root access or sudo.
set -eu

if ! command -v apt-get >/dev/null; then
    echo "Without apt-get, install the equivalents of these yourself: $*" >&2
    exit 0
fi
missing_packages=""
for package in "$@"; do
    dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null |
        grep -qx installed || missing_packages="$missing_packages $package"
done
[ -n "$missing_packages" ] || exit 0

echo "Installing$missing_packages"
run_as_root="env"
[ "$(id -u)" = 0 ] || run_as_root="sudo env"
# One unreachable third-party source fails the update, but not the installation.
$run_as_root apt-get -qq update || true
# shellcheck disable=SC2086
$run_as_root DEBIAN_FRONTEND=noninteractive \
    apt-get -qq install --no-install-recommends $missing_packages >/dev/null
