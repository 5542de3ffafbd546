"""Real Postern networks on loopback, and the faults that the scenes play on them."""
