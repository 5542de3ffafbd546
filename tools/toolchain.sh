# shellcheck shell=bash
# Sourced by the scripts that build and test. It installs what they need and lack.

cache=${XDG_CACHE_HOME:-$HOME/.cache}/postern

# Builds run side by side, and installers cannot.
one_at_a_time() {
  mkdir -p "$cache"
  (flock 9 && "$@" 9>&-) 9>"$cache/installing"
}

# They are Debian's.
install_packages() {
  dpkg -s "$@" >/dev/null 2>&1 && return
  echo "Installing $*" >&2
  local as_root=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
  one_at_a_time "${as_root[@]}" apt-get update -qq
  one_at_a_time "${as_root[@]}" apt-get -o DPkg::Lock::Timeout=600 install -y -qq --no-install-recommends "$@" >/dev/null
}

install_rust() {
  [[ -d $1/lib/rustlib/src/rust ]] || micromamba create -y -q -p "$1" -c conda-forge "rust=$2" "rust-src=$2"
}

# For `cargo -Zbuild-std`. Call it in a subshell, since it may put another copy of Rust first on the PATH.
use_rust_source() {
  if [[ -d $(rustc --print sysroot)/lib/rustlib/src/rust ]]; then
    :
  elif command -v micromamba >/dev/null; then
    local version rust
    version=$(rustc --version | cut -d' ' -f2)
    rust=$cache/rust-$version
    one_at_a_time install_rust "$rust" "$version"
    PATH=$rust/bin:$PATH
  else
    one_at_a_time rustup component add rust-src
  fi
  export RUSTC_BOOTSTRAP=1
}

# A push service that some scenes use. Without micromamba, it has to be on the PATH.
use_ntfy() {
  local ntfy=$cache/ntfy-2.21.0
  PATH=$PATH:$ntfy/bin
  command -v ntfy >/dev/null || ! command -v micromamba >/dev/null ||
    one_at_a_time micromamba create -q -y -p "$ntfy" -c conda-forge "ntfy=${ntfy##*-}"
}
