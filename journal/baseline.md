# The baseline

Commit `0f77213` is the first in which a sealed bundle crossed a real cluster and the stolen phone was refused. Later
measurements are compared with it.

Its tree has neither benchmark, so later drivers time its `postern` program. An envelope's horizon has changed its meaning
since, and the baseline's parser refuses the new form, so both benchmarks take the drivers of `4f137d5`, device library included.
The baseline's own driver dates handovers late, so its reports on P2 and P4 cannot be judged: with 20 s of lag it called both broken.

```sh
git worktree add ../baseline 0f77213
git worktree add ../driver 4f137d5
cargo build --release --manifest-path ../baseline/Cargo.toml -p postern
cargo build --release --manifest-path ../driver/Cargo.toml -p postern-fleet -p postern-peers
cp ../driver/target/release/postern-fleet ../baseline/target/release/
bench/harrowgate --threads 48 --history /dev/shm --programs ../baseline/target/release
../driver/target/release/postern-peers --sides postern --trials large,reconnect --supply 2200000 --program ../baseline/target/release/postern
```

[The figures of 0.1.0](figures-of-0.1.0.md) have its figures beside that release's.
