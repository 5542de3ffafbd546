# custody-970: an accept beside a slow link takes over a second (open)

**Found by** the simulator's scene `busy-slow-middle-link`, whose 96 seeds all passed at `7bed0906`.

**How it showed.** At `48be8f0d`, seed 56 has an accept of 1,104 ms, for a bound of 1,000. Over all 1.26 million accepts the p99 was 386 ms.

**Open,** and not traced. Every change of logic gives each seed another course, so it may be a tail that 0.6.0 has too, or a regression. Playing some hundred further seeds on both builds would tell.

**Tests.** That seed keeps its bound, and is expected to fail. The other 95 must pass. A later change may move the failure to another seed, or end it here without mending anything.
