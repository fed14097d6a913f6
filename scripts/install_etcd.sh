#!/bin/sh
# Puts etcd and etcdctl into .tools/bin. It needs no root access and starts no service.
# Sources, in order: PATH, Debian's or Ubuntu's packages, conda-forge. The first with etcd 3.4 or
# 3.5 is used; fedpace itself checks the patch number.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"
mkdir -p "$tools_directory/bin"

is_supported() {
    # etcd 3.4 prints no version on arm64 without the variable.
    ETCD_UNSUPPORTED_ARCH=arm64 "$1" --version | grep -q '^etcd Version: 3\.[45]\.'
}

link_from_path() {
    etcd_path=$(command -v etcd) && etcdctl_path=$(command -v etcdctl) &&
        is_supported "$etcd_path" &&
        ln -sf "$etcd_path" "$etcdctl_path" "$tools_directory/bin/"
}

# Private package lists leave the system's own untouched.
run_apt() {
    apt-get -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" \
        -o "APT::Sandbox::User=$(id -un)" -o Debug::NoLocking=true "$@"
}

unpack_debian_packages() (
    command -v apt-get >/dev/null || return 1
    download_directory=$(mktemp -d) || return 1
    trap 'rm -rf "$download_directory"' EXIT
    cd "$download_directory" && mkdir -p lists/partial || return 1
    # One unreachable third-party source fails the update, but not the download.
    run_apt update || true
    run_apt download etcd-server etcd-client || return 1
    for package in ./*.deb; do
        dpkg-deb --extract "$package" root || return 1
    done
    is_supported root/usr/bin/etcd || return 1
    mv -f root/usr/bin/etcd root/usr/bin/etcdctl "$tools_directory/bin/"
)

if [ ! -x "$tools_directory/bin/etcd" ] || [ ! -x "$tools_directory/bin/etcdctl" ]; then
    link_from_path || unpack_debian_packages ||
        "$(dirname "$0")/install_conda_package.sh" etcd etcd etcdctl || {
        echo "error: cannot install etcd. Put etcd and etcdctl (3.4 or 3.5) on PATH," \
            "and run this again." >&2
        exit 1
    }
fi
"$tools_directory/bin/etcd" --version | sed -n 1p
