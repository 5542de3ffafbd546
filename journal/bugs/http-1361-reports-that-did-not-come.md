# http-1361: 14 reports did not come in one overloaded run

**Open.** Seen once in eight runs of `bench/gateway/reports`, and not explained. See [the figures](../gateway-rate.md#at-full-size). It is not known whether relays had accepted them.
