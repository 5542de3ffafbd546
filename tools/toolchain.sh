# shellcheck shell=bash
# Sourced by the scripts that build for other machines. It installs what they need and lack.

# They are Debian's.
install_packages() {
  dpkg -s "$@" >/dev/null 2>&1 && return
  echo "Installing $*" >&2
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get -o DPkg::Lock::Timeout=600 install -y -qq --no-install-recommends "$@" >/dev/null
}

# For `cargo -Zbuild-std`. Call it in a subshell, since it may put another copy of Rust first on the PATH.
use_rust_source() {
  if [[ -d $(rustc --print sysroot)/lib/rustlib/src/rust ]]; then
    :
  elif command -v micromamba >/dev/null; then
    local version rust
    version=$(rustc --version | cut -d' ' -f2)
    rust=${XDG_CACHE_HOME:-$HOME/.cache}/postern/rust-$version
    [[ -d $rust/lib/rustlib/src/rust ]] ||
      micromamba create -y -q -p "$rust" -c conda-forge "rust=$version" "rust-src=$version"
    PATH=$rust/bin:$PATH
  else
    rustup component add rust-src
  fi
  export RUSTC_BOOTSTRAP=1
}
