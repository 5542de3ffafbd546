# shellcheck shell=bash
# Sourced by the scripts that run Python: makes the virtual environment and the protobuf modules, and enters this folder.
POSTERN_BIN=$(realpath -m "${POSTERN_BIN:-$(dirname "${BASH_SOURCE[0]}")/../target/debug}")
# The tests read `recv` through pipes.
export POSTERN_BIN POSTERN_CONFIRM=printed
cd "$(dirname "${BASH_SOURCE[0]}")" || exit

for program in postern postern-fleet; do
  if [ ! -x "$POSTERN_BIN/$program" ]; then
    echo "There is no $POSTERN_BIN/$program. Run \`cargo build\`, or set POSTERN_BIN to the programs' folder." >&2
    exit 2
  fi
done

# Scripts that run side by side share them.
(
  flock 9
  if ! cmp -s requirements.txt .venv/requirements.txt; then
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
    rm -rf .venv/generated
    cp requirements.txt .venv/
  fi
  mkdir -p .venv/generated
  if ! cmp -s <(cat ../crates/wire/proto/*.proto) .venv/generated/source; then
    .venv/bin/python -m grpc_tools.protoc --proto_path=../crates/wire/proto \
      --python_out=.venv/generated --pyi_out=.venv/generated device.proto signed.proto
    cat ../crates/wire/proto/*.proto >.venv/generated/source
  fi
) 9<requirements.txt
export PATH="$PWD/.venv/bin:$PATH" PYTHONPATH="$PWD/.venv/generated"
