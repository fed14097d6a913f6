#!/bin/sh
# Installs what the tests marked `external` need. Debian's packages need root access or sudo.
set -eu

debian_packages="gcc libc6-dev gcc-arm-none-eabi libssl-dev curl chromium dataset-fashion-mnist"

if ! command -v apt-get >/dev/null; then
    echo "Without apt-get, install the equivalents of these yourself: $debian_packages" >&2
else
    missing_packages=""
    for package in $debian_packages; do
        dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null |
            grep -qx installed || missing_packages="$missing_packages $package"
    done
    if [ -n "$missing_packages" ]; then
        echo "Installing$missing_packages"
        run_as_root="env"
        [ "$(id -u)" = 0 ] || run_as_root="sudo env"
        $run_as_root apt-get -qq update || true
        # shellcheck disable=SC2086
        $run_as_root DEBIAN_FRONTEND=noninteractive \
            apt-get -qq install --no-install-recommends $missing_packages >/dev/null
    fi
fi

"$(dirname "$0")/install_conda_package.sh" garage garage
