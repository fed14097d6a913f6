#!/bin/sh
# Usage: install_debian_source.sh PACKAGE
# Unpacks the distribution's source package, with its patches, into .tools/source/PACKAGE.
# It needs no root access, and leaves the system's package sources and lists untouched.
set -eu

package=$1
source_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools/source"
[ ! -d "$source_directory/$package" ] || exit 0
if ! command -v apt-get >/dev/null; then
    echo "Without apt-get, unpack the source of $package into $source_directory/$package" >&2
    exit 0
fi

mkdir -p "$source_directory"
download_directory=$(mktemp -d "$source_directory/download.XXXXXX")
trap 'rm -rf "$download_directory"' EXIT
cd "$download_directory"
mkdir -p lists/partial sources

# Each configured source of binary packages becomes one of source packages.
for path in /etc/apt/sources.list /etc/apt/sources.list.d/*.list /etc/apt/sources.list.d/*.sources; do
    [ ! -f "$path" ] || sed -e '/^deb-src /d' -e 's/^deb /deb-src /' \
        -e 's/^Types:.*/Types: deb-src/' "$path" >"sources/${path##*/}"
done

run_apt() {
    apt-get -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" \
        -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$PWD/sources" \
        -o "APT::Sandbox::User=$(id -un)" -o Debug::NoLocking=true "$@"
}

# One unreachable third-party source fails the update, but not the download.
run_apt update || true
run_apt source --download-only "$package"
# apt-get has verified the files against the archive's signed index.
dpkg-source --no-check --extract ./*.dsc unpacked >/dev/null
mv unpacked "$source_directory/$package"
