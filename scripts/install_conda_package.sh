#!/bin/sh
# Usage: install_conda_package.sh PACKAGE PROGRAM...
# Installs a conda-forge package under .tools/, and links its programs into .tools/bin.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"
package=$1
shift
[ ! -x "$tools_directory/bin/$1" ] || exit 0

installer=$(command -v micromamba || command -v mamba || command -v conda) || {
    echo "error: installing $package needs micromamba, mamba or conda on PATH" >&2
    exit 1
}
prefix="$tools_directory/conda/$package"
"$installer" create --quiet --yes --prefix "$prefix" --override-channels -c conda-forge "$package"
mkdir -p "$tools_directory/bin"
for program in "$@"; do
    ln -sf "$prefix/bin/$program" "$tools_directory/bin/"
done
